#include "member/snapshots/scheduler.h"

#include <absl/time/time.h>

#include "base/log.h"
#include "base/units.h"
#include "gc/round/head_set.h"
#include "member/snapshots/snapshots.h"

namespace blobpool {
namespace {

// The resolution of a snapshot's name.
constexpr Duration kMinInterval = 1s;
constexpr Duration kMaxCheckInterval = 5s;
constexpr int kChecksPerInterval = 4;

std::string make_name_format() {
  return fmt::format("{}%E4Y%m%dT%H%M%SZ", kScheduledSnapshotPrefix);
}

std::string format_snapshot_name(WallTime time) {
  return absl::FormatTime(make_name_format(), absl::FromChrono(time), absl::UTCTimeZone());
}

}  // namespace

Status check_snapshot_schedule(const MemberOptions& options) {
  const std::optional<Duration>& interval = options.snapshot_interval;
  const std::optional<Duration>& retention = options.snapshot_retention;
  if (!interval && !retention) return {};
  if (!interval || !retention) {
    return make_error(ErrorCode::invalid_argument,
                      "scheduled snapshots need both snapshot_interval and snapshot_retention");
  }
  if (*interval >= kMinInterval && *interval <= *retention) return {};
  return make_error(ErrorCode::invalid_argument,
                    "snapshot_interval={} must be at least {}, and at most snapshot_retention={}",
                    format_duration(*interval), format_duration(kMinInterval),
                    format_duration(*retention));
}

SnapshotScheduler::SnapshotScheduler(const CatalogServices& services, const MemberOptions& options)
    : services_(services),
      interval_(options.snapshot_interval.value_or(0s)),
      retention_(options.snapshot_retention.value_or(0s)) {
  if (options.snapshot_interval) services.runtime.spawn(run_schedule());
}

Task<> SnapshotScheduler::run_schedule() {
  while (true) {
    co_await services_.runtime.sleep_for(
        std::min(interval_ / kChecksPerInterval, start_time_ ? kMaxCheckInterval : kMinInterval));
    if (services_.own_namespace.get_standby_head()) error_.reset();
    if (!services_.own_namespace.is_live()) continue;
    const WallTime now = services_.own_namespace.get_commit_queue()->get_lease().get_store_time();
    const Status status = co_await update_snapshots(now);
    if (!status && !error_) {
      log_event(LogLevel::warning, "scheduled_snapshot_failed", "error={}", status.error());
    }
    error_ = status ? std::nullopt : std::optional(status.error());
  }
}

// Nothing expires while the creation fails.
Task<Status> SnapshotScheduler::update_snapshots(WallTime now) {
  CO_ASSIGN_OR_RETURN(const std::vector<WallTime> times, list_snapshot_times());
  // Another process's estimate of the store's clock can have been slightly ahead.
  const auto is_current = [&](WallTime time) {
    return time >= now - now.time_since_epoch() % interval_ && time <= now + interval_;
  };
  if (std::ranges::none_of(times, is_current)) {
    const Result<CommitResult> created = co_await create_scheduled_snapshot(
        services_, format_snapshot_name(std::chrono::ceil<std::chrono::seconds>(now)));
    const bool is_namespace_empty = has_error(created, ErrorCode::not_found);
    if (!is_namespace_empty) CO_RETURN_IF_ERROR(created);
  }
  co_return co_await delete_expired_snapshots(now);
}

Task<Status> SnapshotScheduler::delete_expired_snapshots(WallTime now) {
  CO_ASSIGN_OR_RETURN(const std::vector<WallTime> times, list_snapshot_times());
  if (!start_time_ || now - last_update_time_ > interval_) start_time_ = now;
  last_update_time_ = now;
  // After a long downtime every snapshot has expired, and an operator may be about to restore one.
  const auto min_count =
      static_cast<std::size_t>(now - *start_time_ < retention_ ? retention_ / interval_ + 1 : 0);
  for (std::size_t index = 0; index + min_count < times.size() && now - times[index] > retention_;
       ++index) {
    CO_RETURN_IF_ERROR(co_await delete_snapshot(services_, format_snapshot_name(times[index]), ""));
  }
  co_return Status();
}

Result<std::vector<WallTime>> SnapshotScheduler::list_snapshot_times() const {
  ASSIGN_OR_RETURN(const NamespaceState* state, services_.own_namespace.get_live_state());
  const LayeredRefs::Tables& tables = state->refs.get_tables();
  std::vector<WallTime> times;
  // Visits only the first table of each snapshot.
  for (auto table = tables.begin(); table != tables.end() && is_hidden_table(table->first);) {
    const std::string name = gc::TableName::parse(table->first).snapshot;
    if (absl::Time time; absl::ParseTime(make_name_format(), name, &time, nullptr)) {
      times.emplace_back(std::chrono::milliseconds(absl::ToUnixMillis(time)));
    }
    table = tables.lower_bound(kHiddenTablePrefix + name + char{kHiddenTablePrefix + 1});
  }
  return times;
}

}  // namespace blobpool
