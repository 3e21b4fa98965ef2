#pragma once

#include "member/maintenance/maintenance_context.h"

namespace blobpool {

/// Passes a holder's cache evictions on to its standbys, which poll it.
class StandbyEviction {
 public:
  /// `evict_caches` runs when this process is a standby, and its holder requests it.
  StandbyEviction(const MaintenanceContext& context, std::function<Task<Status>()> evict_caches);

  /// Returns when each standby has evicted the parts that the holder has dropped, or has not polled
  /// for a lease TTL. Fails with a transient error if one of them takes too long.
  Task<Status> evict_standby_caches();
  /// Returns the standbys that have an address, once all have had the time to poll.
  Task<proto::CacheReply> list_standbys();

 private:
  struct Standby {
    TimePoint expires_at;
    std::uint64_t completed_request_id = 0;
    std::string address;
  };

  Task<Result<proto::EvictionRequest>> answer_poll(proto::EvictionPoll poll);
  void remove_expired_standbys();
  Task<> poll_holder();
  Task<> execute_request(std::uint64_t request_id);

  const MaintenanceContext& context_;
  Runtime& runtime_ = context_.get_runtime();
  std::function<Task<Status>()> evict_caches_;

  // As a holder.
  Semaphore request_lock_{runtime_, 1};
  proto::EvictionRequest request_;
  /// By instance id.
  std::map<std::uint64_t, Standby> standbys_;

  // As a standby.
  std::uint64_t completed_request_id_ = 0;
  bool is_evicting_ = false;
};

}  // namespace blobpool
