#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/open_file_limit.h"
#include "emulator/server/emulator_server.h"

namespace blobpool::emulator {
namespace {

constexpr int kUsageExitStatus = 2;

void add_storage_options(CLI::App& app, EmulatorOptions& options) {
  app.add_option("--bucket", options.buckets, "Create this bucket (repeatable)");
  app.add_option("--data-directory", options.data_directory,
                 "Store objects here, with fsync, instead of in memory");
  app.add_option_function<std::string>(
         "--etag",
         [&](const std::string& mode) {
           options.etag_mode = mode == "md5" ? s3::EtagMode::md5 : s3::EtagMode::random;
         },
         "How ETags are made (default: md5)")
      ->check(CLI::IsMember({"md5", "random"}));
  app.add_option_function<std::string>(
         "--last-modified",
         [&](const std::string& mode) { options.bucket.has_arrival_stamps = mode == "arrival"; },
         "Stamp a PUT when it is applied, or when its request began (default: applied)")
      ->check(CLI::IsMember({"applied", "arrival"}));
  app.add_flag("--ignore-conditions", options.bucket.is_ignoring_conditions,
               "Apply writes whatever If-Match and If-None-Match say");
  CLI::Option* prefix =
      app.add_option("--sample-prefix", options.sampling.key_prefix,
                     "Verify uploads under this key prefix, but keep only a sample in full");
  app.add_option("--sample-fraction", options.sampling.fraction,
                 "The fraction of keys in the sample")
      ->check(CLI::Range(0.0, 1.0))
      ->needs(prefix)
      ->capture_default_str();
  app.add_option("--sample-tail-size", options.sampling.tail_size,
                 "The final bytes that are kept of the other objects")
      ->transform(CLI::AsSizeValue(false))
      ->needs(prefix)
      ->capture_default_str();
}

void add_server_options(CLI::App& app, EmulatorOptions& options) {
  app.add_option("--listen", options.server.listen_address, "HOST:PORT; port 0 selects a free port")
      ->required();
  app.add_option("--secret-key", options.secret_key, "The secret of every access key id")
      ->required();
  app.add_option_function<std::string>(
         "--latency",
         [&](const std::string& profile) {
           options.latency = LatencyProfile::make_named_profiles().at(profile);
           // The callback of --last-modified runs later, so it takes precedence.
           options.bucket.has_arrival_stamps = options.latency.is_strict;
         },
         "The latency profile (default: none)")
      ->check(CLI::IsMember(LatencyProfile::make_named_profiles()));
  app.add_flag("--log-requests", options.is_logging_requests, "Print one line per request");
  app.add_option("--seed", options.seed, "Seeds latencies and faults")->capture_default_str();
  app.add_option("--max-connections", options.server.max_connection_count,
                 "Further connections get 503")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--threads", options.thread_count, "I/O threads")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  CLI::Option* certificate = app.add_option(
      "--tls-certificate", options.server.tls_certificate_file, "PEM file; enables TLS");
  certificate->needs(
      app.add_option("--tls-key", options.server.tls_key_file, "PEM file")->needs(certificate));
}

void add_process_options(CLI::App& app, EmulatorOptions& options, std::size_t& data_process_count) {
  CLI::Option* processes =
      app.add_option("--processes", data_process_count,
                     "Start this many data processes, which share the port of --listen")
          ->check(CLI::Range(1, 256));
  CLI::Option* peers =
      app.add_option("--peers", options.peers,
                     "HOST:PORT,... of all processes on several machines, the coordinator first")
          ->delimiter(',')
          ->excludes(processes);
  for (CLI::Option* option : {processes, peers})
    option->excludes("--data-directory")->excludes("--sample-prefix");
  app.callback([&] {
    if (data_process_count > 0 && options.server.listen_address.ends_with(":0"))
      throw CLI::ValidationError("--processes", "needs a port other than 0 in --listen");
    if (options.peers.size() == 1)
      throw CLI::ValidationError("--peers", "needs a coordinator and at least one data process");
  });
}

/// Forks the data processes, and returns in each of them too. Only the coordinator gets
/// `child_ids`. No other thread may exist yet.
Result<std::unique_ptr<EmulatorServer>> start_processes(EmulatorOptions options,
                                                        std::size_t data_process_count,
                                                        std::vector<pid_t>& child_ids) {
  const auto make_start_error = [] {
    return make_error(ErrorCode::internal, "cannot start a data process: errno={}", errno);
  };
  options.peers = {"127.0.0.1:0"};
  options.server.is_port_shared = true;
  // Carries the coordinator's port, once for each child.
  std::array<int, 2> port_pipe{};
  std::uint16_t port = 0;
  if (::pipe(port_pipe.data()) != 0) return make_start_error();
  const pid_t parent_id = ::getpid();
  while (child_ids.size() < data_process_count) {
    const pid_t child_id = child_ids.emplace_back(::fork());
    if (child_id > 0) continue;
    if (child_id < 0 || ::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_id ||
        ::read(port_pipe[0], &port, sizeof(port)) <= 0) {
      return make_start_error();
    }
    child_ids.clear();
    options.peers.insert(options.peers.begin(), fmt::format("127.0.0.1:{}", port));
    return EmulatorServer::start(options);
  }
  ASSIGN_OR_RETURN(auto coordinator, EmulatorServer::start(options));
  const std::vector ports(data_process_count, coordinator->get_port());
  if (::write(port_pipe[1], ports.data(), ports.size() * sizeof(port)) < 0)
    return make_start_error();
  return coordinator;
}

[[noreturn]] void exit_with_error(std::string_view message) {
  fmt::println(stderr, "s3-emulator: {}", message);
  std::quick_exit(EXIT_FAILURE);
}

int run_server(const EmulatorOptions& options, std::size_t data_process_count) {
  // Blocked before any thread starts, so that only sigwait() receives them.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGCHLD}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  raise_open_file_limit();

  std::vector<pid_t> child_ids;
  const auto server = data_process_count > 0
                          ? start_processes(options, data_process_count, child_ids)
                          : EmulatorServer::start(options);
  if (!server) exit_with_error(server.error().message);
  fmt::println("s3-emulator is {} on port {}",
               (*server)->is_coordinator() ? "the coordinator" : "listening",
               (*server)->get_port());
  std::ignore = std::fflush(stdout);
  int signal_number = 0;
  while (sigwait(&signals, &signal_number) == 0) {
    if (signal_number == SIGCHLD) {
      if (::waitpid(-1, nullptr, WNOHANG) > 0) exit_with_error("a data process has exited");
      continue;
    }
    for (const pid_t child_id : child_ids) ::kill(child_id, signal_number);
    if (signal_number == SIGUSR1) {
      (*server)->stop_listening();
    } else if (signal_number != SIGUSR2) {
      break;
    } else if (const Status status = (*server)->start_listening(); !status) {
      exit_with_error(status.error().message);
    }
  }
  // Every acknowledged write is durable already, and freeing millions of objects takes long.
  std::quick_exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace blobpool::emulator

int main(int argument_count, char** arguments) try {
  using namespace blobpool::emulator;
  EmulatorOptions options{.thread_count = std::clamp(std::thread::hardware_concurrency(), 2U, 16U)};
  CLI::App app("An S3 server for tests, with Amazon S3's conditional writes, latency and faults",
               "s3-emulator");
  app.set_version_flag("--version", BLOBPOOL_VERSION);
  add_server_options(app, options);
  add_storage_options(app, options);
  std::size_t data_process_count = 0;
  add_process_options(app, options, data_process_count);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
  }
  return run_server(options, data_process_count);
} catch (const std::exception& exception) {
  std::cerr << "s3-emulator: " << exception.what() << '\n';
  return EXIT_FAILURE;
}
