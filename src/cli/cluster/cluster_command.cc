#include <absl/strings/str_replace.h>
#include <fmt/os.h>

#include <boost/interprocess/sync/file_lock.hpp>
#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/cluster/local_cluster.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

namespace fs = std::filesystem;

/// A reader sees the file whole or not at all.
void publish_file(const fs::path& path, std::string_view content) {
  const std::string staging_path = path.string() + ".new";
  fmt::output_file(staging_path).print("{}", content);
  fs::rename(staging_path, path);
}

std::string format_shell_exports(const json::object& environment) {
  std::string script;
  for (const auto& [name, value] : environment) {
    std::string text(value.get_string());
    // Only a path can have characters that the shell interprets.
    if (text.starts_with('/'))
      text = fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "'\\''"}}));
    script += fmt::format("export {}={}\n", std::string_view(name), text);
  }
  return script;
}

std::string format_summary(const LocalCluster& cluster, const ClusterOptions& options) {
  std::vector<std::vector<std::string>> rows = {
      {"PROCESS", "PID", "URL", options.has_gateways ? "S3 GATEWAY" : ""}};
  const auto add_row = [&](const LocalCluster::Node& node) {
    rows.push_back(
        {node.name, fmt::to_string(node.process->get_pid()), node.url, node.gateway_url});
  };
  add_row(cluster.get_store());
  std::ranges::for_each(cluster.get_members(), add_row);
  return fmt::format(
      "{}\nEvery member is live, and its URL shows a status page. Ctrl-C stops the cluster.\n"
      "In another shell: source {} && blobpool status\n{}",
      format_table(rows), (options.directory / "cluster.env").string(),
      options.has_gateways ? "The AWS credentials in that file are the gateways' key too.\n" : "");
}

Task<CommandStatus> run_cluster(const CommandContext& context, ClusterOptions options) {
  fs::create_directories(options.directory);
  const fs::path lock_path = options.directory / "cluster.lock";
  fmt::output_file(lock_path.string()).close();
  boost::interprocess::file_lock lock(lock_path.c_str());
  if (!lock.try_lock()) {
    co_return make_error(ErrorCode::conflict, "a cluster is already running in directory={:?}",
                         options.directory.string());
  }
  const fs::path description_path = options.directory / "cluster.json";
  fs::remove(description_path);

  StopSignals signals(co_await asio::this_coro::executor);
  LocalCluster cluster(options, signals);
  Status status = co_await cluster.start();
  if (status) {
    const json::value description = cluster.describe_cluster();
    publish_file(options.directory / "cluster.env",
                 format_shell_exports(description.at("environment").as_object()));
    publish_file(description_path, json::serialize(description) + '\n');
    context.print_result(description, format_summary(cluster, options));
    status = co_await cluster.supervise_processes();
  }
  co_await cluster.stop();
  fs::remove(description_path);
  fs::remove(options.directory / "cluster.env");
  co_return status;
}

}  // namespace

void add_cluster_command(CommandLine& command_line) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command = command_line.add_command(
      "cluster", "Run an S3 emulator and a pool's members on this machine",
      [options](const CommandContext& context) { return run_cluster(context, *options); });
  command.add_option("--directory", options->directory, "Holds the bucket, logs and cluster.json")
      ->type_name("DIR")
      ->required();
  command.add_option("--writers", options->writer_count, "Members named writer-0, writer-1, ...")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command.add_option("--readers", options->reader_count, "Members that follow every writer")
      ->check(CLI::Range(0, 1000))
      ->capture_default_str();
  command
      .add_option("--base-port", options->base_port,
                  "The port of writer-0, which the others follow (default: free ports)")
      ->type_name("PORT");
  command.add_option("--latency", options->latency, "The emulator's latency profile")
      ->check(CLI::IsMember({"none", "s3", "s3-strict"}))
      ->capture_default_str();
  command.add_flag("--store-tls", options->has_store_tls, "Reach the emulator over TLS");
  command.add_flag("--in-memory", options->is_in_memory, "Keep the bucket in memory only");
  command.add_flag("--gateway", options->has_gateways, "Give each member an S3 gateway");
  add_pool_settings_options(command, options->settings);
  command.add_option("serve_arguments", options->serve_arguments,
                     "After --, flags for each `blobpool serve`");
}

}  // namespace blobpool::cli
