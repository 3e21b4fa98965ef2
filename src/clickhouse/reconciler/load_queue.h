#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"

namespace blobpool::clickhouse {

/// Orders the loads of tables by demand and then by size. The lowest value is first.
struct LoadPriority {
  /// No readiness check has named the table.
  bool is_unrequested = true;
  /// The time since its last write, or the maximum if that is not recent.
  Duration idle_time = Duration::max();
  std::size_t part_count = 0;

  friend auto operator<=>(const LoadPriority&, const LoadPriority&) = default;
};

/// Admits the loads of tables. ClickHouse loads the parts of all tables through one FIFO queue, so
/// each concurrent large load delays every small one. The two classes have separate limits, and a
/// stalled large load blocks no small one here.
class LoadQueue {
 public:
  static constexpr std::size_t kMinLargePartCount = 1000;
  static constexpr std::size_t kMaxLargeLoadCount = 2;
  static constexpr std::size_t kMaxSmallLoadCount = 16;

  /// No further small load starts while the running ones have `max_small_part_count` parts.
  explicit LoadQueue(std::size_t max_small_load_count = kMaxSmallLoadCount,
                     std::size_t max_small_part_count = SIZE_MAX)
      : size_classes_{{{max_small_load_count, max_small_part_count}, {kMaxLargeLoadCount}}} {}

  /// Adds the load of `table`, or changes its priority unless it is running.
  void add_load(const std::string& table, LoadPriority priority);
  /// Does nothing unless `table` has a waiting or running load.
  void remove_load(const std::string& table);
  /// Returns the tables whose loads start now.
  std::vector<std::string> admit_loads();

 private:
  struct SizeClass {
    std::size_t max_running_count = 0;
    std::size_t max_part_count = SIZE_MAX;
    std::size_t running_part_count = 0;
    std::set<std::pair<LoadPriority, std::string>> waiting_loads;
    std::set<std::string> running_tables;
  };

  /// Beside a requested large load, a class starts an unrequested one only if it has none running.
  [[nodiscard]] bool is_deferred(const SizeClass& size_class) const;
  SizeClass& get_size_class(const LoadPriority& priority) {
    return size_classes_.at(priority.part_count >= kMinLargePartCount ? 1 : 0);
  }

  std::array<SizeClass, 2> size_classes_;
  /// Of the waiting and the running loads.
  std::map<std::string, LoadPriority> priorities_;
};

}  // namespace blobpool::clickhouse
