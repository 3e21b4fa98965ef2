#include "server/monitoring/state_disk_monitor.h"

#include "base/disk_space.h"
#include "base/units.h"

namespace blobpool::server {
namespace {

constexpr Duration kMeasurementTimeout = 2s;

}  // namespace

Task<std::optional<HealthProblem>> StateDiskMonitor::find_problem(bool has_mount) {
  const std::optional<DiskSpace> space =
      co_await disk_.try_call(std::bind_front(measure_disk_space, directory_), kMeasurementTimeout);
  if (!space || !space->is_nearly_full(evictable_bytes_)) co_return std::nullopt;
  co_return HealthProblem{has_mount ? Severity::critical : Severity::warning, "state_disk_full",
                          fmt::format("the disk of state_directory={} has only {} free",
                                      directory_.native(), format_size(space->available_bytes))};
}

}  // namespace blobpool::server
