#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <string>

#include "simulation/event_loop.h"

namespace blobpool::simulation {

struct Violation {
  /// A constant snake_case name for the property that does not hold.
  std::string check;
  std::string message;
};

using ProbeCounts = std::map<std::string, std::uint64_t, std::less<>>;

struct RunResult {
  std::optional<Violation> violation;
  /// Covers every recorded event and its time, so equal digests mean an exact replay.
  std::uint64_t digest = 0;
  Duration virtual_duration{};
  ProbeCounts probe_counts;
};

/// Collects the trace, the probes and the first violation of one run.
class Recorder {
 public:
  /// A verbose recorder prints each event to standard error.
  Recorder(std::function<TimePoint()> get_time, bool is_verbose)
      : get_time_(std::move(get_time)), is_verbose_(is_verbose) {}

  template <typename... Arguments>
  void record_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    append_event(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void record_probe(std::string_view process_name, std::string_view probe);

  template <typename... Arguments>
  void report_violation(std::string_view check, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) {
    set_violation({std::string(check), fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  [[nodiscard]] std::uint64_t get_probe_count(std::string_view probe) const {
    const auto entry = result_.probe_counts.find(probe);
    return entry == result_.probe_counts.end() ? 0 : entry->second;
  }
  [[nodiscard]] bool has_violation() const { return result_.violation.has_value(); }
  /// Ends the run: later events and violations are ignored.
  RunResult finish();

 private:
  void append_event(std::string_view event);
  void set_violation(Violation violation);

  std::function<TimePoint()> get_time_;
  bool is_verbose_;
  RunResult result_;
};

}  // namespace blobpool::simulation
