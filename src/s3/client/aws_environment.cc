#include "s3/client/aws_environment.h"

#include <absl/strings/match.h>
#include <aws/auth/credentials.h>
#include <aws/common/string.h>
#include <aws/crt/Api.h>
#include <aws/crt/io/Bootstrap.h>
#include <aws/crt/io/TlsOptions.h>
#include <aws/sdkutils/aws_profile.h>

#include <future>

#include "base/clock.h"
#include "base/errors.h"

namespace blobpool::s3 {
namespace {

namespace crt = Aws::Crt;

constexpr Duration kStopPollInterval = 20ms;
// The library has no timeout for a reply, so one stalled request would end all refreshes.
constexpr Duration kQueryTimeout = 10s;

std::string get_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return {};
}

// The library's state is never destroyed: a fetch may be pending when the process exits.
aws_allocator* get_allocator() {
  [[maybe_unused]] static const auto* const api = new crt::ApiHandle();
  return crt::ApiAllocator();
}

/// What the sources that use the network need. Costs threads, so it is created on first use.
struct Network {
  static Network& get_instance() {
    static auto* const instance = new Network();
    return *instance;
  }

  crt::Io::EventLoopGroup event_loops{1};
  crt::Io::DefaultHostResolver resolver{event_loops, /*maxHosts=*/8, /*maxTTL=*/30};
  crt::Io::ClientBootstrap bootstrap{event_loops, resolver};
  crt::Io::TlsContextOptions tls_options = crt::Io::TlsContextOptions::InitDefaultClient();
  crt::Io::TlsContext tls_context{tls_options, crt::Io::TlsMode::CLIENT};
};

/// Returns a property of the selected profile of the configuration file, or an empty string.
std::string read_profile_property(const char* name) {
  using String = std::unique_ptr<aws_string, decltype(&aws_string_destroy)>;
  aws_allocator* allocator = get_allocator();
  const String path(aws_get_config_file_path(allocator, nullptr), aws_string_destroy);
  const String profile_name(aws_get_profile_name(allocator, nullptr), aws_string_destroy);
  const String property_name(aws_string_new_from_c_str(allocator, name), aws_string_destroy);
  if (!path || !profile_name) return {};
  const std::unique_ptr<aws_profile_collection, decltype(&aws_profile_collection_release)> profiles(
      aws_profile_collection_new_from_file(allocator, path.get(), AWS_PST_CONFIG),
      aws_profile_collection_release);
  if (!profiles) return {};
  const auto* profile = aws_profile_collection_get_profile(profiles.get(), profile_name.get());
  if (profile == nullptr) return {};
  const auto* property = aws_profile_get_property(profile, property_name.get());
  return property == nullptr ? "" : aws_string_c_str(aws_profile_property_get_value(property));
}

template <typename Options>
aws_credentials_provider* create_provider(aws_credentials_provider* (*create)(aws_allocator*,
                                                                              const Options*)) {
  aws_allocator* allocator = get_allocator();
  Options options{};
  if constexpr (requires { options.bootstrap; }) {
    options.bootstrap = Network::get_instance().bootstrap.GetUnderlyingHandle();
  }
  if constexpr (requires { options.tls_ctx; }) {
    options.tls_ctx = Network::get_instance().tls_context.GetUnderlyingHandle();
  }
  return create(allocator, &options);
}

std::string copy_text(aws_byte_cursor cursor) { return {cursor.ptr, cursor.ptr + cursor.len}; }

Result<ExpiringCredentials> convert_reply(const aws_credentials* source, int error_code) {
  if (error_code != 0 || source == nullptr) {
    return make_error(ErrorCode::storage_unavailable, "{}", aws_error_str(error_code));
  }
  ExpiringCredentials converted{
      .credentials = {copy_text(aws_credentials_get_access_key_id(source)),
                      copy_text(aws_credentials_get_secret_access_key(source)),
                      copy_text(aws_credentials_get_session_token(source))}};
  const std::uint64_t expiry = aws_credentials_get_expiration_timepoint_seconds(source);
  if (expiry != UINT64_MAX) converted.expires_at = WallTime(std::chrono::seconds(expiry));
  return converted;
}

// The library's C++ wrapper is not used: it ignores the error of a query that cannot start.
struct Query {
  static void receive_reply(aws_credentials* credentials, int error_code, void* address) {
    const std::shared_ptr<Query> query = std::move(static_cast<Query*>(address)->self);
    query->promise.set_value(convert_reply(credentials, error_code));
  }

  std::shared_ptr<aws_credentials_provider> provider;
  std::promise<Result<ExpiringCredentials>> promise;
  /// Keeps the query alive until its reply, which can arrive after kQueryTimeout.
  std::shared_ptr<Query> self;
};

/// Takes ownership of `handle`, which is null if the source is not configured.
Result<ExpiringCredentials> query_provider(aws_credentials_provider* handle,
                                           const std::stop_token& stop_token) {
  if (handle == nullptr) return make_error(ErrorCode::not_found, "not configured");
  const auto query = std::make_shared<Query>();
  query->provider.reset(handle, aws_credentials_provider_release);
  query->self = query;
  auto future = query->promise.get_future();
  if (aws_credentials_provider_get_credentials(handle, Query::receive_reply, query.get()) != 0 &&
      query->self) {
    Query::receive_reply(nullptr, aws_last_error(), query.get());
  }
  const TimePoint deadline = get_boot_time() + kQueryTimeout;
  while (future.wait_for(kStopPollInterval) != std::future_status::ready) {
    if (get_boot_time() >= deadline) return make_error(ErrorCode::storage_unavailable, "timeout");
    if (stop_token.stop_requested()) return make_error(ErrorCode::storage_unavailable, "stopped");
  }
  return future.get();
}

struct CredentialSource {
  std::string_view name;
  bool is_enabled = true;
  /// A remote source can fail for a while.
  bool is_remote = true;
  std::function<aws_credentials_provider*()> create;
};

// The library's default chain is not used, because only an environment variable can keep it away
// from the instance metadata service.
std::vector<CredentialSource> list_credential_sources(bool uses_instance_metadata) {
  const auto bind = [](auto create) { return [create] { return create_provider(create); }; };
  const bool has_container_endpoint = !get_variable({"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
                                                     "AWS_CONTAINER_CREDENTIALS_FULL_URI"})
                                           .empty();
  const bool has_role = !read_profile_property("role_arn").empty();
  const bool has_sso = !read_profile_property("sso_account_id").empty();
  return {
      {"environment", true, false, bind(aws_credentials_provider_new_environment)},
      {"profile", true, has_role, bind(aws_credentials_provider_new_profile)},
      {"web_identity", true, true, bind(aws_credentials_provider_new_sts_web_identity)},
      {"credential_process", true, true, bind(aws_credentials_provider_new_process)},
      {"sso", has_sso, true, bind(aws_credentials_provider_new_sso)},
      {"container", has_container_endpoint, true,
       bind(aws_credentials_provider_new_ecs_from_environment)},
      {"instance_metadata", uses_instance_metadata && !has_container_endpoint, true,
       bind(aws_credentials_provider_new_imds)},
  };
}

}  // namespace

StoreOptions apply_aws_environment(StoreOptions options) {
  if (options.endpoint.empty()) {
    options.endpoint = get_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  }
  if (options.endpoint.empty()) options.endpoint = read_profile_property("endpoint_url");
  if (options.region.empty()) options.region = get_variable({"AWS_REGION", "AWS_DEFAULT_REGION"});
  if (options.region.empty()) options.region = read_profile_property("region");
  if (options.region.empty()) options.region = "us-east-1";
  return options;
}

bool is_instance_metadata_allowed(const StoreOptions& options) {
  const bool is_disabled =
      absl::EqualsIgnoreCase(get_variable({"AWS_EC2_METADATA_DISABLED"}), "true");
  return options.use_instance_metadata || (options.endpoint.empty() && !is_disabled);
}

Result<ExpiringCredentials> fetch_credentials(bool uses_instance_metadata,
                                              const std::stop_token& stop_token) {
  std::string failure;
  for (const CredentialSource& source : list_credential_sources(uses_instance_metadata)) {
    if (!source.is_enabled || stop_token.stop_requested()) continue;
    Result<ExpiringCredentials> result = query_provider(source.create(), stop_token);
    if (result) return result;
    // A later source has another identity, such as the machine's role instead of the pod's.
    if (source.is_remote && result.error().is_transient()) {
      failure = fmt::format("; source={} failed: {}", source.name, result.error().message);
      break;
    }
  }
  return make_error(
      failure.empty() ? ErrorCode::access_denied : ErrorCode::storage_unavailable,
      "no AWS credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or configure a profile "
      "or a role{}",
      failure);
}

}  // namespace blobpool::s3
