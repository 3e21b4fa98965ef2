#include "simulation/checkers/failover_checker.h"

#include <ranges>

#include "simulation/checkers/lease_checker.h"

namespace blobpool::simulation {

void check_failover_cause(Recorder& recorder, const PoolHistory& history,
                          const ProcessHistory& successor, const std::string& old_writer,
                          TimePoint start_time) {
  for (const NamespaceHistory& other : history.namespaces | std::views::values) {
    const ProcessHistory* holder = other.holder;
    if (other.member != old_writer || holder == nullptr || holder->mounted_at > start_time)
      continue;
    if (is_reachable(history, *holder, successor, start_time)) {
      recorder.report_violation("needless_failover", "process={} replaces process={}",
                                successor.name, holder->name);
    }
  }
}

}  // namespace blobpool::simulation
