#include "simulation/recorder.h"

#include "base/hashing.h"

namespace blobpool::simulation {

void Recorder::record_probe(std::string_view process_name, std::string_view probe) {
  auto entry = result_.probe_counts.find(probe);
  if (entry == result_.probe_counts.end()) entry = result_.probe_counts.emplace(probe, 0).first;
  ++entry->second;
  if (is_verbose_) {
    fmt::println(stderr, "{:10.4f} {} probe {}", to_seconds(get_time_().time_since_epoch()),
                 process_name, probe);
  }
}

RunResult Recorder::finish() {
  is_verbose_ = false;
  result_.virtual_duration = get_time_().time_since_epoch();
  return result_;
}

void Recorder::append_event(std::string_view event) {
  const Duration time = get_time_().time_since_epoch();
  result_.digest = compute_checksum(event, result_.digest + time.count());
  if (is_verbose_) fmt::println(stderr, "{:10.4f} {}", to_seconds(time), event);
}

void Recorder::set_violation(Violation violation) {
  if (has_violation()) return;
  record_event("VIOLATION {}: {}", violation.check, violation.message);
  violation.message =
      fmt::format("at {:.4f} s: {}", to_seconds(get_time_().time_since_epoch()), violation.message);
  result_.violation = std::move(violation);
}

}  // namespace blobpool::simulation
