#include "simulation/seed_runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <csignal>
#include <cstdio>
#include <fstream>

#include "simulation/temporary_directory.h"

namespace blobpool::simulation {
namespace {

namespace json = boost::json;

// A hundred times what a slow seed takes under a sanitizer.
constexpr rlim_t kMaxCpuSeconds = 300;

struct Child {
  std::uint64_t seed = 0;
  /// An anonymous file that receives its result.
  int result_descriptor = -1;
  /// Its TMPDIR. The parent removes it, because a child can abort or be killed.
  std::filesystem::path temporary_directory;
};

std::string get_descriptor_path(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

[[noreturn]] void run_child(const Child& child,
                            const std::function<RunResult(std::uint64_t)>& run) {
  rlimit limit{};
  BLOBPOOL_ASSERT(getrlimit(RLIMIT_CPU, &limit) == 0);
  limit.rlim_cur = limit.rlim_max = std::min(limit.rlim_max, kMaxCpuSeconds);
  BLOBPOOL_ASSERT(setrlimit(RLIMIT_CPU, &limit) == 0);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): a forked child has one thread.
  BLOBPOOL_ASSERT(setenv("TMPDIR", child.temporary_directory.c_str(), 1) == 0);
  const RunResult result = run(child.seed);
  const Violation violation = result.violation.value_or(Violation());
  std::ofstream(get_descriptor_path(child.result_descriptor))
      << json::value{violation.check, violation.message, result.digest,
                     result.virtual_duration.count(), json::value_from(result.probe_counts)};
  _exit(0);
}

RunResult read_result(const Child& child, int wait_status) {
  if (wait_status != 0)
    return {Violation{"process_aborted", fmt::format("status={}", wait_status)}};
  std::ifstream file(get_descriptor_path(child.result_descriptor));
  auto [check, message, digest, duration, probe_counts] = json::value_to<
      std::tuple<std::string, std::string, std::uint64_t, Duration::rep, ProbeCounts>>(
      json::parse(file, {}, {.allow_invalid_utf8 = true}));
  return {check.empty() ? std::nullopt : std::optional(Violation{check, message}), digest,
          Duration(duration), std::move(probe_counts)};
}

}  // namespace

void run_seeds(std::uint64_t first_seed, std::uint64_t count, std::size_t job_count,
               const std::function<RunResult(std::uint64_t seed)>& run,
               const ResultObserver& observe) {
  std::map<pid_t, Child> children;
  std::uint64_t next_seed = first_seed;
  bool is_stopping = false;
  while (true) {
    while (!is_stopping && next_seed - first_seed < count && children.size() < job_count) {
      const Child child{next_seed++, memfd_create("simulation-result", 0),
                        create_temporary_directory()};
      std::ignore = std::fflush(nullptr);
      const pid_t pid = fork();
      BLOBPOOL_ASSERT(child.result_descriptor >= 0 && pid >= 0);
      if (pid == 0) run_child(child, run);
      children[pid] = child;
    }
    if (children.empty()) return;
    int wait_status = 0;
    const auto finished = children.extract(wait(&wait_status));
    BLOBPOOL_ASSERT(!finished.empty());
    const Child& child = finished.mapped();
    if (!is_stopping && !observe(child.seed, read_result(child, wait_status))) {
      is_stopping = true;
      // Without a safety rule, a seed can run until its CPU limit.
      for (const auto& [pid, running_child] : children) kill(pid, SIGKILL);
    }
    close(child.result_descriptor);
    std::filesystem::remove_all(child.temporary_directory);
  }
}

}  // namespace blobpool::simulation
