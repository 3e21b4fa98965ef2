#include <csignal>
#include <memory>

#include "base/log.h"
#include "base/open_file_limit.h"
#include "cli/commands/commands.h"
#include "cli/configuration_file.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "cli/stop_signals.h"
#include "server/follow_rules.h"

namespace blobpool::cli {
namespace {

constexpr Duration kCheckInterval = 250ms;

struct ServeArguments {
  CLI::App* command = nullptr;
  std::string configuration_path;
  server::DaemonOptions daemon;
  std::vector<std::string> follows;
  std::string advertised_address;
  bool is_gc_disabled = false;
  std::string log_level = "info";
};

const std::map<std::string, LogLevel>& get_log_levels() {
  static const std::map<std::string, LogLevel> levels = {{"debug", LogLevel::debug},
                                                         {"info", LogLevel::info},
                                                         {"warning", LogLevel::warning},
                                                         {"error", LogLevel::error}};
  return levels;
}

void add_environment_secrets(ConfiguredSecrets& secrets) {
  if (std::string token = get_environment_variable("BLOBPOOL_TOKEN"); !token.empty()) {
    secrets.access_policy.tokens.push_back(std::move(token));
  }
  if (std::string token = get_environment_variable("BLOBPOOL_READ_ONLY_TOKEN"); !token.empty()) {
    secrets.access_policy.read_only_tokens.push_back(std::move(token));
  }
  if (std::string user = get_environment_variable("BLOBPOOL_CLICKHOUSE_USER"); !user.empty()) {
    secrets.clickhouse_user = std::move(user);
  }
  if (std::string text = get_environment_variable("BLOBPOOL_CLICKHOUSE_PASSWORD"); !text.empty()) {
    secrets.clickhouse_password = std::move(text);
  }
  server::GatewayKey key{.access_key = get_environment_variable("BLOBPOOL_GATEWAY_ACCESS_KEY"),
                         .secret_key = get_environment_variable("BLOBPOOL_GATEWAY_SECRET_KEY")};
  if (!key.access_key.empty() || !key.secret_key.empty()) {
    secrets.gateway_keys.push_back(std::move(key));
  }
}

/// Merges the flags, the environment and the configuration file.
Result<server::DaemonOptions> resolve_options(ServeArguments& arguments) {
  ConfiguredSecrets secrets;
  if (!arguments.configuration_path.empty()) {
    ASSIGN_OR_RETURN(secrets,
                     apply_configuration_file(arguments.configuration_path, *arguments.command));
  }
  add_environment_secrets(secrets);
  for (const char* name : {"--pool", "--member", "--state-directory"}) {
    const CLI::results_t& values = arguments.command->get_option(name)->results();
    if (!values.empty() && !values.front().empty()) continue;
    return make_error(ErrorCode::invalid_argument, "{} is required, as a flag or in --config",
                      name);
  }
  server::DaemonOptions options = arguments.daemon;
  options.access_policy = std::move(secrets.access_policy);
  options.gateway_keys = std::move(secrets.gateway_keys);
  options.clickhouse.user = std::move(secrets.clickhouse_user);
  options.clickhouse.password = std::move(secrets.clickhouse_password);
  options.member.is_gc_enabled = !arguments.is_gc_disabled;
  ASSIGN_OR_RETURN(options.member.follow_rules, server::parse_follow_rules(arguments.follows));
  if (const std::string& address = arguments.advertised_address; !address.empty()) {
    const char* scheme = options.listener.tls_key_file.empty() ? "http://" : "https://";
    options.member.advertised_url = address.contains("://") ? address : scheme + address;
  }
  if (!options.mount_directory.empty()) {
    options.mount_directory = std::filesystem::absolute(options.mount_directory).lexically_normal();
  }
  RETURN_IF_ERROR(options.validate());
  return options;
}

/// Clients get at most half of the file descriptors, so that lease renewals can always connect.
void fit_connections_to_file_limit(server::DaemonOptions& options) {
  const std::size_t file_limit = raise_open_file_limit();
  const std::size_t listener_count = options.gateway_listen_address.empty() ? 1 : 2;
  const std::size_t available_count = file_limit / 2 / listener_count;
  std::size_t& connection_count = options.listener.max_connection_count;
  if (connection_count <= available_count) return;
  log_event(LogLevel::info, "connection_limit_lowered",
            "open_file_limit={} lowers max_connections from {} to {}", file_limit, connection_count,
            available_count);
  connection_count = available_count;
}

json::value describe_options(const server::DaemonOptions& options) {
  return {{"pool", options.store.pool_url},
          {"member", options.member.name},
          {"listen", options.listener.listen_address},
          {"gateway_listen", options.gateway_listen_address},
          {"mount", options.mount_directory.string()},
          {"clickhouse_url", options.clickhouse.url},
          {"state_directory", options.member.state_directory.string()},
          {"follow", json::value_from(server::format_follow_rules(options.member.follow_rules))},
          {"cache_size", options.member.cache_size},
          {"memory_limit", options.member.memory_limit},
          {"is_gc_enabled", options.member.is_gc_enabled},
          {"token_count", options.access_policy.tokens.size()},
          {"read_only_token_count", options.access_policy.read_only_tokens.size()},
          {"gateway_key_count", options.gateway_keys.size()}};
}

Task<Status> run_daemon(const CommandContext& context, server::DaemonOptions options) {
  // A closed log pipe must not end the member.
  std::signal(SIGPIPE, SIG_IGN);
  StopSignals signals(co_await asio::this_coro::executor);
  fit_connections_to_file_limit(options);
  CO_ASSIGN_OR_RETURN(const auto daemon, server::Daemon::start(options));
  log_event(LogLevel::info, "listening", "member={} url={} gateway_url={} version={}",
            options.member.name, daemon->get_url(), daemon->get_gateway_url(), BLOBPOOL_VERSION);
  context.print_result({{"member", options.member.name},
                        {"url", daemon->get_url()},
                        {"gateway_url", daemon->get_gateway_url()}},
                       "");

  Status result;
  while (result && !co_await signals.wait_for_signal(kCheckInterval)) {
    result = co_await daemon->check_member();
  }
  log_event(LogLevel::info, "shutting_down", "member={}", options.member.name);
  if (const Status released = co_await daemon->shut_down(); !released && result) {
    log_event(LogLevel::warning, "lease_not_released", "the lease will expire instead: error={}",
              released.error());
  }
  co_return result;
}

Task<Status> serve_member(const CommandContext& context, ServeArguments& arguments) {
  Result<server::DaemonOptions> options = resolve_options(arguments);
  if (!options) co_return make_usage_error(options.error().message);
  if (arguments.command->count("--check") > 0) {
    context.print_result(describe_options(*options), "the configuration is valid\n");
    co_return Status();
  }
  set_log_level(get_log_levels().at(arguments.log_level));
  co_return co_await run_daemon(context, *std::move(options));
}

void add_member_options(CLI::App& command, ServeArguments& arguments) {
  MemberOptions& member = arguments.daemon.member;
  command.add_option("--member", member.name, "The namespace to mount")->type_name("NAME");
  command
      .add_option("--state-directory", member.state_directory,
                  "Holds the cache and a lock file; losing it loses no data")
      ->type_name("DIR");
  command.add_option("--follow", arguments.follows, "Replicate another member (repeatable)")
      ->type_name("MEMBER[:TABLE_GLOB]")
      ->allow_extra_args(false);
  command
      .add_option("--mount", arguments.daemon.mount_directory,
                  "Serve the tables as a FUSE file system there")
      ->type_name("DIR");
  command
      .add_option(
          "--clickhouse-url", arguments.daemon.clickhouse.url,
          "The HTTP interface of the ClickHouse on the mount, which then shows the followed tables")
      ->type_name("URL");
  command
      .add_option("--mount-user", arguments.daemon.mount_user, "Another user who may use the mount")
      ->type_name("NAME");
  add_size_option(command, "--cache-size", member.cache_size, "The size of the disk cache");
  add_size_option(command, "--memory-limit", member.memory_limit, "Memory for buffers and caches");
  add_duration_option(command, "--takeover-timeout", member.takeover_timeout,
                      "As a standby, take over this long after the holder stops answering "
                      "(default: after its lease)");
  command.add_flag("--no-gc", arguments.is_gc_disabled, "Never become the pool's collector");
  command.add_option("--log-level", arguments.log_level, "The least severe level that is logged")
      ->transform(CLI::IsMember(get_log_levels()))
      ->type_name("LEVEL")
      ->capture_default_str();
}

void add_listener_options(CLI::App& command, ServeArguments& arguments) {
  server::DaemonOptions& daemon = arguments.daemon;
  daemon.listener.listen_address = kDefaultListenAddress;
  const auto add_option = [&](const std::string& name, auto& target, const std::string& type_name,
                              const std::string& description) {
    return command.add_option(name, target, description)->type_name(type_name)->group("Listeners");
  };
  add_option("--listen", daemon.listener.listen_address, "HOST:PORT",
             "The HTTP API; other than on loopback it requires $BLOBPOOL_TOKEN")
      ->capture_default_str();
  add_option("--advertise", arguments.advertised_address, "HOST:PORT",
             "Where other members reach this one (default: --listen)");
  add_option("--gateway-listen", daemon.gateway_listen_address, "HOST:PORT",
             "The S3 gateway; its key is $BLOBPOOL_GATEWAY_ACCESS_KEY and "
             "$BLOBPOOL_GATEWAY_SECRET_KEY");
  add_option("--tls-certificate", daemon.listener.tls_certificate_file, "FILE",
             "A PEM certificate chain; enables TLS on every listener");
  add_option("--tls-key", daemon.listener.tls_key_file, "FILE", "The certificate's PEM key");
  add_option("--peer-ca-file", daemon.member.peer_ca_file, "FILE",
             "PEM certificates to trust for other members");
  add_option("--max-connections", daemon.listener.max_connection_count, "COUNT",
             "Connections of each listener; further ones get 503")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->capture_default_str();
  add_option("--threads", daemon.thread_count, "COUNT",
             "Network threads of the listeners (default: 2 to 8, by the number of cores)")
      ->check(CLI::Range(1, 256).description(""));
  add_duration_option(command, "--drain-timeout", daemon.drain_timeout,
                      "How long SIGTERM waits for pending requests")
      ->group("Listeners");
}

}  // namespace

void add_serve_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<ServeArguments>();
  CLI::App& command = command_line.add_command(
      "serve", "Run a member of a pool",
      [arguments](const CommandContext& context) { return serve_member(context, *arguments); });
  arguments->command = &command;
  command.add_option("--config", arguments->configuration_path, "A TOML file with flags as keys")
      ->type_name("FILE")
      ->check(CLI::ExistingFile.description(""));
  command.add_flag("--check", "Validate the flags and the configuration file, and exit");
  add_member_options(command, *arguments);
  add_store_options(command, arguments->daemon.store);
  add_listener_options(command, *arguments);
}

}  // namespace blobpool::cli
