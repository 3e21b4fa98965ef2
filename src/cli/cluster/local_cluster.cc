#include "cli/cluster/local_cluster.h"

#include <cstdlib>
#include <fstream>

#include "api/client.h"
#include "base/clock.h"
#include "blobpool/pool.h"
#include "cli/output/output.h"
#include "cli/output/progress_bar.h"
#include "http/certificate.h"

namespace blobpool::cli {
namespace {

constexpr const char* kBucket = "blobpool";
constexpr const char* kPoolUrl = "s3://blobpool/pool";
// The cluster is for trials on loopback, so its keys are not secret.
constexpr const char* kSecretKey = "local-cluster-secret";
constexpr const char* kAdminAccessKey = "admin";
constexpr Duration kPollInterval = 20ms;
constexpr Duration kSupervisionInterval = 200ms;
constexpr Duration kProbeTimeout = 5s;
// Above a member's drain and release timeouts.
constexpr Duration kStopTimeout = 20s;

std::unexpected<Error> make_exit_error(const LocalCluster::Node& node) {
  std::ifstream log_file(node.specification.log_path);
  std::string last_line;
  for (std::string line; std::getline(log_file, line);) last_line = line;
  return make_error(ErrorCode::internal, "{} has exited; {} ends with: {}", node.name,
                    node.specification.log_path.string(), last_line);
}

Task<> stop_nodes(std::vector<LocalCluster::Node*> nodes) {
  std::erase_if(nodes, [](const LocalCluster::Node* node) { return !node->process; });
  for (LocalCluster::Node* node : nodes) node->process->request_stop();
  const TimePoint deadline = get_boot_time() + kStopTimeout;
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (LocalCluster::Node* node : nodes) {
    while (node->process->is_running() && get_boot_time() < deadline) {
      timer.expires_after(kPollInterval);
      co_await timer.async_wait();
    }
    node->process.reset();
  }
}

json::value describe_node(const LocalCluster::Node& node) {
  return {{"name", node.name},
          {"role", node.role},
          {"url", node.url},
          {"gateway_url", node.gateway_url},
          {"pid", node.process ? node.process->get_pid() : 0},
          {"log", node.specification.log_path.string()},
          {"command", json::value_from(node.specification.command)},
          {"environment", json::value_from(node.specification.environment)}};
}

}  // namespace

LocalCluster::LocalCluster(ClusterOptions options, StopSignals& signals)
    : options_(std::move(options)),
      signals_(signals),
      program_path_(std::filesystem::read_symlink("/proc/self/exe")) {
  options_.directory = std::filesystem::absolute(options_.directory);
  if (options_.has_store_tls) store_certificate_file_ = options_.directory / "s3-emulator.pem";
  // For initialize_pool(), which must not use the user's own credentials.
  for (const auto& [name, value] : make_store_environment(kAdminAccessKey)) {
    setenv(name.c_str(), value.c_str(), 1);
  }
}

std::map<std::string, std::string> LocalCluster::make_store_environment(
    const std::string& access_key) const {
  std::map<std::string, std::string> environment{{"AWS_ACCESS_KEY_ID", access_key},
                                                 {"AWS_SECRET_ACCESS_KEY", kSecretKey},
                                                 {"AWS_SESSION_TOKEN", ""},
                                                 {"AWS_REGION", "us-east-1"},
                                                 {"AWS_EC2_METADATA_DISABLED", "true"}};
  if (options_.has_store_tls) environment["AWS_CA_BUNDLE"] = store_certificate_file_;
  return environment;
}

Result<std::string> LocalCluster::reserve_address() {
  const std::size_t port = options_.base_port == 0 ? 0 : options_.base_port + reservations_.size();
  asio::ip::tcp::acceptor& acceptor =
      reservations_.emplace_back(threads_.get_next_executor(), asio::ip::tcp::v4());
  acceptor.set_option(asio::socket_base::reuse_address(true));
  boost::system::error_code error = asio::error::invalid_argument;
  if (std::in_range<std::uint16_t>(port)) {
    std::ignore =
        acceptor.bind({asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(port)}, error);
  }
  if (error) {
    return make_error(ErrorCode::invalid_argument, "cannot bind port={}: {}", port,
                      error.message());
  }
  return fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port());
}

Status LocalCluster::plan_members(const std::string& role, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    Node& node = members_.emplace_back(fmt::format("{}-{}", role, index), role);
    ASSIGN_OR_RETURN(const std::string address, reserve_address());
    node.url = "http://" + address;
    auto& [command, environment, log_path] = node.specification;
    command = {program_path_,
               "serve",
               "--pool",
               kPoolUrl,
               "--member",
               node.name,
               "--listen",
               address,
               "--state-directory",
               options_.directory / node.name};
    for (const Node& source : members_) {
      if (source.role != role) command.insert(command.end(), {"--follow", source.name});
    }
    command.append_range(options_.serve_arguments);
    environment = make_store_environment(node.name);
    log_path = options_.directory / (node.name + ".log");
  }
  return {};
}

Status LocalCluster::plan_store() {
  ASSIGN_OR_RETURN(const std::string address, reserve_address());
  store_.name = "s3-emulator";
  store_.role = "store";
  store_.url = (options_.has_store_tls ? "https://" : "http://") + address;
  std::vector<std::string>& command = store_.specification.command;
  command = {program_path_.parent_path() / store_.name,
             "--listen",
             address,
             "--secret-key",
             kSecretKey,
             "--bucket",
             kBucket,
             "--latency",
             options_.latency};
  if (!options_.is_in_memory) {
    command.insert(command.end(), {"--data-directory", options_.directory / "bucket"});
  }
  if (options_.has_store_tls) {
    RETURN_IF_ERROR(http::write_self_signed_certificate(store_certificate_file_, "IP:127.0.0.1"));
    command.insert(command.end(), {"--tls-certificate", store_certificate_file_, "--tls-key",
                                   store_certificate_file_});
  }
  store_.specification.log_path = options_.directory / "s3-emulator.log";

  for (Node& node : members_) {
    ProcessSpecification& specification = node.specification;
    specification.command.insert(specification.command.end(), {"--endpoint", store_.url});
    if (!options_.has_gateways) continue;
    ASSIGN_OR_RETURN(const std::string gateway_address, reserve_address());
    node.gateway_url = "http://" + gateway_address;
    specification.command.insert(specification.command.end(),
                                 {"--gateway-listen", gateway_address});
    specification.environment["BLOBPOOL_GATEWAY_ACCESS_KEY"] = kAdminAccessKey;
    specification.environment["BLOBPOOL_GATEWAY_SECRET_KEY"] = kSecretKey;
  }
  return {};
}

Task<Status> LocalCluster::wait_until_ready(Node& node, std::vector<std::string> probe_segments) {
  CO_ASSIGN_OR_RETURN(const api::Client client,
                      api::Client::create(threads_, {.server_url = node.url,
                                                     .tls_ca_file = store_certificate_file_,
                                                     .request_timeout = kProbeTimeout}));
  while (!co_await client.send({.segments = probe_segments})) {
    if (!node.process->is_running()) co_return make_exit_error(node);
    if (!store_.process->is_running()) co_return make_exit_error(store_);
    if (co_await signals_.wait_for_signal(kPollInterval)) {
      co_return make_error(ErrorCode::not_mounted, "interrupted before {} was ready", node.name);
    }
  }
  co_return Status();
}

Task<Status> LocalCluster::start() {
  CO_RETURN_IF_ERROR(plan_members("writer", options_.writer_count));
  CO_RETURN_IF_ERROR(plan_members("reader", options_.reader_count));
  CO_RETURN_IF_ERROR(plan_store());
  store_.process.emplace(store_.specification);
  CO_RETURN_IF_ERROR(co_await wait_until_ready(store_, {"_admin", "stats"}));
  CO_RETURN_IF_ERROR(
      initialize_pool({.pool_url = kPoolUrl, .endpoint = store_.url}, options_.settings));

  for (Node& node : members_) node.process.emplace(node.specification);
  ProgressBar progress("starting");
  std::size_t live_count = 0;
  for (Node& node : members_) {
    progress.set_progress(live_count++, members_.size(), "waiting for " + node.name);
    CO_RETURN_IF_ERROR(co_await wait_until_ready(node, {"readyz"}));
  }
  co_return Status();
}

Task<Status> LocalCluster::supervise_processes() {
  while (!co_await signals_.wait_for_signal(kSupervisionInterval)) {
    if (!store_.process->is_running()) co_return make_exit_error(store_);
    for (Node& node : members_) {
      if (!node.process || node.process->is_running()) continue;
      write_output(stderr, fmt::format("blobpool: {}\n", make_exit_error(node).error().message));
      node.process.reset();
    }
  }
  co_return Status();
}

Task<> LocalCluster::stop() {
  std::vector<Node*> members;
  for (Node& node : members_) members.push_back(&node);
  co_await stop_nodes(std::move(members));
  co_await stop_nodes({&store_});
}

json::value LocalCluster::describe_cluster() const {
  json::array members;
  for (const Node& node : members_) members.push_back(describe_node(node));
  json::object environment = json::value_from(make_store_environment(kAdminAccessKey)).as_object();
  environment["BLOBPOOL_POOL"] = kPoolUrl;
  environment["BLOBPOOL_ENDPOINT"] = store_.url;
  environment["BLOBPOOL_SERVER"] = members_.front().url;
  return {{"pool", kPoolUrl},
          {"endpoint", store_.url},
          {"environment", std::move(environment)},
          {"store", describe_node(store_)},
          {"members", std::move(members)}};
}

}  // namespace blobpool::cli
