#include "s3/client/credential_source.h"

#include <aws/auth/credentials.h>
#include <aws/crt/Api.h>
#include <aws/crt/io/Bootstrap.h>
#include <aws/crt/io/TlsOptions.h>
#include <aws/sdkutils/aws_profile.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "s3/client/aws_environment.h"
#include "s3/client/aws_profiles.h"

namespace blobpool::s3 {
namespace {

namespace crt = Aws::Crt;

constexpr Duration kStopPollInterval = 20ms;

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
};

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
  /// Keeps the query alive until its reply, which can arrive after the timeout.
  std::shared_ptr<Query> self;
};

Result<ExpiringCredentials> query_provider(
    const std::shared_ptr<aws_credentials_provider>& provider, const std::stop_token& stop_token) {
  const auto query = std::make_shared<Query>();
  query->provider = provider;
  query->self = query;
  auto future = query->promise.get_future();
  // The library runs a credential_process inside this call.
  std::thread([query] {
    if (aws_credentials_provider_get_credentials(query->provider.get(), Query::receive_reply,
                                                 query.get()) != 0 &&
        query->self) {
      Query::receive_reply(nullptr, aws_last_error(), query.get());
    }
  }).detach();
  const TimePoint deadline = get_boot_time() + kCredentialQueryTimeout;
  while (future.wait_for(kStopPollInterval) != std::future_status::ready) {
    if (get_boot_time() >= deadline) return make_error(ErrorCode::storage_unavailable, "timeout");
    if (stop_token.stop_requested()) return make_error(ErrorCode::storage_unavailable, "stopped");
  }
  return future.get();
}

/// Creates the library's providers from the parsed profiles, so that it reads no file itself.
class SourceFactory {
 public:
  SourceFactory(const AwsProfiles& profiles, std::string region)
      : profile_name_(AwsProfiles::encode_name(profiles.get_selected_name())),
        region_(std::move(region)),
        ca_bundle_(profiles.get_ca_bundle()) {
    const std::string text = profiles.format_canonical_file(region_);
    const aws_byte_buf buffer = aws_byte_buf_from_array(text.data(), text.size());
    collection_.reset(
        aws_profile_collection_new_from_buffer(get_allocator(), &buffer, AWS_PST_CONFIG));
  }

  template <typename Options>
  Result<CredentialSource> create_source(
      std::string_view name,
      aws_credentials_provider* (*create_provider)(aws_allocator*, const Options*)) const {
    const aws_byte_cursor profile_name = aws_byte_cursor_from_c_str(profile_name_.c_str());
    Options options{};
    [[maybe_unused]] crt::Io::TlsContext tls_context;
    if constexpr (requires { options.bootstrap; }) {
      options.bootstrap = Network::get_instance().bootstrap.GetUnderlyingHandle();
    }
    if constexpr (requires { options.tls_ctx; }) {
      auto tls_options = crt::Io::TlsContextOptions::InitDefaultClient();
      if (!ca_bundle_.empty() &&
          !tls_options.OverrideDefaultTrustStore(nullptr, ca_bundle_.c_str())) {
        return make_error(ErrorCode::access_denied, "cannot load ca_bundle={:?}", ca_bundle_);
      }
      tls_context = {tls_options, crt::Io::TlsMode::CLIENT};
      options.tls_ctx = tls_context.GetUnderlyingHandle();
    }
    if constexpr (requires { options.region; }) {
      options.region = aws_byte_cursor_from_c_str(region_.c_str());
    }
    if constexpr (requires { options.profile_name_override; }) {
      options.profile_name_override = profile_name;
    } else if constexpr (requires { options.profile_to_use; }) {
      options.profile_to_use = profile_name;
    }
    if constexpr (requires { options.profile_collection_cached; }) {
      options.profile_collection_cached = collection_.get();
    } else if constexpr (requires { options.config_profile_collection_cached; }) {
      options.config_profile_collection_cached = collection_.get();
    } else if constexpr (requires { options.config_file_cached; }) {
      options.config_file_cached = collection_.get();
    }
    aws_credentials_provider* provider = create_provider(get_allocator(), &options);
    if (provider == nullptr) {
      return make_error(ErrorCode::access_denied, "the settings of source={} are incomplete: {}",
                        name, aws_error_str(aws_last_error()));
    }
    return CredentialSource{name, {provider, aws_credentials_provider_release}};
  }

 private:
  std::string profile_name_;
  std::string region_;
  std::string ca_bundle_;
  std::unique_ptr<aws_profile_collection, decltype(&aws_profile_collection_release)> collection_{
      nullptr, aws_profile_collection_release};
};

/// Returns whether both settings have a value, and fails if only one has.
template <typename GetSetting>
Result<bool> has_key_pair(const char* id_name, const char* secret_name, GetSetting get_setting) {
  const bool has_id = !get_setting(id_name).empty();
  if (has_id == !get_setting(secret_name).empty()) return has_id;
  return make_error(ErrorCode::access_denied, "{} is set without {}",
                    has_id ? id_name : secret_name, has_id ? secret_name : id_name);
}

Status check_web_identity(const AwsProfiles& profiles, const std::string& token_path) {
  if (get_first_variable({"AWS_ROLE_ARN"}).empty() && profiles.get_property("role_arn").empty()) {
    return make_error(ErrorCode::access_denied,
                      "a web identity token file is set without AWS_ROLE_ARN or role_arn");
  }
  if (std::ifstream(token_path)) return {};
  return make_error(ErrorCode::access_denied, "web_identity_token_file={:?} is not readable",
                    token_path);
}

}  // namespace

// The library's default chain is not used: after a failure it tries the next source, which has
// another identity, such as the machine's role instead of the pod's.
Result<CredentialSource> select_credential_source(const StoreOptions& options) {
  ASSIGN_OR_RETURN(const AwsProfiles profiles, AwsProfiles::load_files());
  const SourceFactory factory(profiles, options.region);
  const auto get_variable = [](const char* name) { return get_first_variable({name}); };
  const auto get_property = [&](const char* name) { return profiles.get_property(name); };
  const auto has_property = [&](const char* name) { return !get_property(name).empty(); };

  ASSIGN_OR_RETURN(const bool has_variables,
                   has_key_pair("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", get_variable));
  if (has_variables) {
    return factory.create_source("environment", aws_credentials_provider_new_environment);
  }
  ASSIGN_OR_RETURN(const bool has_profile_keys,
                   has_key_pair("aws_access_key_id", "aws_secret_access_key", get_property));
  std::string token_path = get_variable("AWS_WEB_IDENTITY_TOKEN_FILE");
  if (token_path.empty()) token_path = get_property("web_identity_token_file");
  const bool has_role_source = has_property("source_profile") || has_property("credential_source");
  if (has_property("role_arn") ? has_role_source || token_path.empty() : has_profile_keys) {
    return factory.create_source("profile", aws_credentials_provider_new_profile);
  }
  if (!token_path.empty()) {
    RETURN_IF_ERROR(check_web_identity(profiles, token_path));
    return factory.create_source("web_identity", aws_credentials_provider_new_sts_web_identity);
  }
  if (has_property("credential_process")) {
    return factory.create_source("credential_process", aws_credentials_provider_new_process);
  }
  if (has_property("sso_account_id") || has_property("sso_role_name")) {
    return factory.create_source("sso", aws_credentials_provider_new_sso);
  }
  if (!get_first_variable(
           {"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"})
           .empty()) {
    return factory.create_source("container", aws_credentials_provider_new_ecs_from_environment);
  }
  if (is_instance_metadata_allowed(options)) {
    return factory.create_source("instance_metadata", aws_credentials_provider_new_imds);
  }
  return make_error(ErrorCode::access_denied,
                    "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give profile={:?} keys or "
                    "a role in {}",
                    profiles.get_selected_name(), profiles.describe_files());
}

Result<ExpiringCredentials> fetch_credentials(const StoreOptions& options,
                                              const std::stop_token& stop_token) {
  if (!options.access_key.empty())
    return ExpiringCredentials{{options.access_key, options.secret_key}};
  const Result<CredentialSource> source = select_credential_source(options);
  if (!source) {
    return make_error(ErrorCode::access_denied, "no AWS credentials: {}", source.error().message);
  }
  Result<ExpiringCredentials> credentials = query_provider(source->provider, stop_token);
  if (credentials) return credentials;
  return make_error(ErrorCode::storage_unavailable, "no AWS credentials: source={} failed: {}",
                    source->name, credentials.error().message);
}

}  // namespace blobpool::s3
