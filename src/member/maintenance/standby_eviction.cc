#include "member/maintenance/standby_eviction.h"

namespace blobpool {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kPollTimeout = 1s;
// After this time, every standby has polled a new holder.
constexpr Duration kDiscoveryTime = kPollTimeout + 2 * kPollInterval;
// Below the timeout of the request to the holder.
constexpr Duration kEvictionTimeout = 1min;

}  // namespace

StandbyEviction::StandbyEviction(const MaintenanceContext& context,
                                 std::function<Task<Status>()> evict_caches)
    : context_(context), evict_caches_(std::move(evict_caches)) {
  context.members.serve_method<proto::EvictionPoll>(
      PeerMethod::poll_eviction, std::bind_front(&StandbyEviction::answer_poll, this));
  runtime_.spawn(poll_holder());
}

Task<Status> StandbyEviction::evict_standby_caches() {
  const auto permit = co_await request_lock_.acquire(1);
  const TimePoint deadline = runtime_.get_time() + kEvictionTimeout;
  request_.set_request_id(runtime_.get_random().generate_bits());
  request_.set_sequence(context_.own_namespace.get_memory().get_state().sequence);
  co_await runtime_.sleep_for(kDiscoveryTime);
  while (true) {
    // A standby also stops polling when it takes over.
    CO_RETURN_IF_ERROR(context_.own_namespace.get_live_commit_queue());
    remove_expired_standbys();
    const auto pending = std::ranges::find_if(standbys_, [&](const auto& entry) {
      return entry.second.completed_request_id != request_.request_id();
    });
    if (pending == standbys_.end()) co_return Status();
    if (runtime_.get_time() >= deadline) {
      co_return make_error(
          ErrorCode::unproven,
          "the standby with instance_id={:016x} has not evicted its caches within timeout={}s",
          pending->first, to_seconds(kEvictionTimeout));
    }
    co_await runtime_.sleep_for(kPollInterval);
  }
}

Task<proto::CacheReply> StandbyEviction::list_standbys() {
  co_await runtime_.sleep_for(kDiscoveryTime);
  remove_expired_standbys();
  proto::CacheReply reply;
  for (const auto& [instance_id, standby] : standbys_) {
    if (standby.address.empty()) continue;
    proto::StandbyProcess& process = *reply.add_standbys();
    process.set_instance_id(instance_id);
    process.set_address(standby.address);
  }
  co_return reply;
}

Task<Result<proto::EvictionRequest>> StandbyEviction::answer_poll(proto::EvictionPoll poll) {
  remove_expired_standbys();
  standbys_[poll.standby_instance_id()] = {
      runtime_.get_time() + context_.pool.get_config().lease_ttl, poll.completed_request_id(),
      poll.standby_address()};
  co_return request_;
}

void StandbyEviction::remove_expired_standbys() {
  std::erase_if(standbys_,
                [&](const auto& entry) { return entry.second.expires_at <= runtime_.get_time(); });
}

Task<> StandbyEviction::poll_holder() {
  Namespace& own_namespace = context_.own_namespace;
  while (true) {
    co_await runtime_.sleep_for(kPollInterval);
    const std::shared_ptr<const Head> head = own_namespace.get_standby_head();
    if (!head || head->holder.address.empty()) continue;
    const gc::MemberHead holder{.head = {.holder = head->holder}};
    proto::EvictionPoll poll;
    poll.set_standby_instance_id(own_namespace.get_instance_id());
    poll.set_standby_address(context_.advertised_url);
    poll.set_completed_request_id(completed_request_id_);
    const auto request = co_await context_.members.call_member<proto::EvictionRequest>(
        holder, PeerMethod::poll_eviction, poll, kPollTimeout);
    if (request && request->request_id() != 0 && request->request_id() != completed_request_id_ &&
        own_namespace.get_memory().get_state().sequence >= request->sequence() &&
        !std::exchange(is_evicting_, true)) {
      runtime_.spawn(execute_request(request->request_id()));
    }
  }
}

// The polls continue meanwhile, and repeat a request that has failed.
Task<> StandbyEviction::execute_request(std::uint64_t request_id) {
  if (co_await evict_caches_()) completed_request_id_ = request_id;
  is_evicting_ = false;
}

}  // namespace blobpool
