#include "cli/options.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <charconv>
#include <cstdlib>
#include <map>
#include <memory>

#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

// Covers a restart and a remount, and still lets a script see an outage soon.
// Far above any real value, and far below an overflow when added to a time.
constexpr absl::Duration kMaxDuration = absl::Hours(24 * 365 * 10);

Duration parse_duration(const std::string& option_name, const std::string& text) {
  absl::Duration duration;
  if (!absl::ParseDuration(text, &duration) || duration < absl::ZeroDuration() ||
      duration > kMaxDuration) {
    throw CLI::ValidationError(
        option_name, fmt::format("expected a duration such as 20s, 5m or 1h, got {:?}", text));
  }
  return absl::ToChronoNanoseconds(duration);
}

std::uint64_t parse_size(const std::string& option_name, const std::string& text) {
  static const std::map<std::string, double> kUnits = {
      {"", 1},         {"b", 1},        {"kb", 1e3},     {"mb", 1e6},    {"gb", 1e9},
      {"tb", 1e12},    {"k", 0x1p10},   {"m", 0x1p20},   {"g", 0x1p30},  {"t", 0x1p40},
      {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}};
  double number = 0;
  const auto [suffix, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const auto unit = kUnits.find(absl::AsciiStrToLower(absl::StripAsciiWhitespace(suffix)));
  const double size = unit != kUnits.end() && error == std::errc() ? number * unit->second : -1;
  if (size >= 0 && size < 0x1p62) return static_cast<std::uint64_t>(size);
  throw CLI::ValidationError(
      option_name, fmt::format("expected a size such as 512MiB or 10GiB, got {:?}", text));
}

template <typename Target, typename Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Target& target,
                               const std::string& description, Parser parse) {
  return command.add_option_function<std::string>(
      name, [name, &target, parse](const std::string& text) { target = parse(name, text); },
      description);
}

}  // namespace

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& target,
                                 const std::string& description) {
  return add_parsed_option(command, name, target, description, parse_duration)
      ->type_name("DURATION")
      ->default_str(format_duration(target));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<Duration>& target, const std::string& description) {
  return add_parsed_option(command, name, target, description, parse_duration)
      ->type_name("DURATION");
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& target,
                             const std::string& description) {
  return add_parsed_option(command, name, target, description, parse_size)
      ->type_name("SIZE")
      ->default_str(format_size(target));
}

CLI::Option* add_store_options(CLI::App& command, StoreOptions& options) {
  const auto add_option = [&](const std::string& name, auto& target, const std::string& type_name,
                              const std::string& description) {
    return command.add_option(name, target, description)->type_name(type_name)->group("Storage");
  };
  CLI::Option* pool =
      add_option("--pool", options.pool_url, "URL", "s3://BUCKET/PREFIX")->envname("BLOBPOOL_POOL");
  add_option("--endpoint", options.endpoint, "URL", "A store other than Amazon S3")
      ->envname("BLOBPOOL_ENDPOINT");
  add_option("--region", options.region, "NAME", "Overrides AWS_REGION and the profile");
  add_option("--virtual-host", options.use_virtual_host, "BOOLEAN",
             "Put the bucket in the host name (default: only without --endpoint)");
  add_option("--endpoint-ca-file", options.tls_ca_file, "FILE",
             "PEM certificates to trust for the store");
  add_option("--server-side-encryption", options.server_side_encryption, "ALGORITHM",
             "Request server-side encryption")
      ->check(CLI::IsMember({"AES256", "aws:kms", "aws:kms:dsse"}));
  add_option("--kms-key-id", options.kms_key_id, "ID", "The key for aws:kms encryption");
  command
      .add_flag("--instance-metadata", options.use_instance_metadata,
                "Get credentials from the instance metadata service even with --endpoint")
      ->group("Storage");
  return pool;
}

void add_pool_settings_options(CLI::App& command, PoolSettings& settings) {
  const auto add_setting = [&](const std::string& name, std::optional<Duration>& target,
                               Duration minimum, const std::string& description) {
    add_duration_option(command, name, target, description)->each([=](const std::string& text) {
      if (parse_duration("value", text) >= minimum) return;
      throw CLI::ValidationError(fmt::format("{} is below {}", text, format_duration(minimum)));
    });
  };
  add_setting("--lease-ttl", settings.lease_ttl, 5s, "A member's lease (default 20s, at least 5s)");
  add_setting("--gc-grace", settings.gc_grace, 1s,
              "The collector's grace window (default 5m, at least 1s)");
}

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? std::string(absl::StripAsciiWhitespace(value)) : "";
}

void add_client_options(CLI::App& command, api::ClientOptions& options) {
  options.server_url = fmt::format("http://{}", kDefaultListenAddress);
  options.token = get_environment_variable("BLOBPOOL_TOKEN");
  command.add_option("--server", options.server_url, "The member; its token is $BLOBPOOL_TOKEN")
      ->type_name("URL")
      ->envname("BLOBPOOL_SERVER")
      ->capture_default_str()
      ->transform(
          [](const std::string& url) { return url.contains("://") ? url : "http://" + url; })
      ->group("Connection");
  command.add_option("--ca-file", options.tls_ca_file, "PEM certificates to trust for the member")
      ->type_name("FILE")
      ->envname("BLOBPOOL_CA_FILE")
      ->group("Connection");
  add_duration_option(command, "--retry-timeout", options.retry_timeout,
                      "Retry transient errors for this long")
      ->envname("BLOBPOOL_RETRY_TIMEOUT")
      ->group("Connection");
  add_duration_option(command, "--timeout", options.request_timeout,
                      "Abandon one request after this long")
      ->group("Connection");
}

CLI::App& add_client_command(CommandLine& command_line, CLI::App& parent, const std::string& name,
                             const std::string& description, ClientFunction function,
                             Duration retry_timeout) {
  const auto options = std::make_shared<api::ClientOptions>();
  options->retry_timeout = retry_timeout;
  options->retry_observer = [is_reported = false](const Error& error) mutable {
    if (!std::exchange(is_reported, true)) {
      write_output(stderr, fmt::format("blobpool: retrying after {}\n", error));
    }
  };
  CLI::App& command = command_line.add_command(
      parent, name, description,
      [options,
       function = std::move(function)](const CommandContext& context) -> Task<CommandStatus> {
        IoThreads threads(1, "client");
        const Result<api::Client> client = api::Client::create(threads, *options);
        if (!client) co_return make_usage_error(client.error().message);
        co_return co_await function(context, *client);
      });
  add_client_options(command, *options);
  return command;
}

}  // namespace blobpool::cli
