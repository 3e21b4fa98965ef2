#include "maintenance/members.h"

#include "gc/leader/shared_state.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {
namespace {

Task<Result<MemberInfo>> read_member_info(Pool& pool, Registration registration,
                                          const proto::PublishedIndex& index) {
  MemberInfo info{.name = registration.name,
                  .namespace_id = format_as(registration.namespace_id),
                  .state = "damaged"};
  const Result<EffectiveHead> current =
      co_await read_head(pool, registration.namespace_id, make_request_options(pool));
  if (!current) {
    if (is_unreadable_error(current.error())) co_return info;
    co_return std::unexpected(current.error());
  }
  const Head& head = current->get_presumed_head();
  info.state = head.state == HeadState::mounted ? "expired" : get_head_state_name(head.state);
  if (current->has_live_lease()) {
    info.state = "live";
    info.lease_remaining = head.lease_expires_at - current->store_date.date;
  }
  if (!current->has_live_lease() && head.state != HeadState::retired) {
    const WallTime lease_end =
        head.fenced_lease_end != WallTime() ? head.fenced_lease_end : head.lease_expires_at;
    const auto ended_at = head.state == HeadState::released || lease_end == WallTime()
                              ? current->last_modified
                              : lease_end;
    info.stopped_duration = std::max<Duration>(0s, current->store_date.date - ended_at);
    info.is_dead = head.state != HeadState::released && !head.is_drained;
    const auto retained =
        std::ranges::find(index.retained_parts(), std::to_underlying(registration.namespace_id),
                          &proto::RetainedParts::namespace_id);
    if (retained != index.retained_parts().end()) {
      info.retained_part_count = retained->part_count();
      info.retained_logical_bytes = retained->logical_bytes();
    }
  }
  info.address = head.holder.address;
  info.epoch = head.epoch;
  info.generation = head.generation;
  info.sequence = head.get_sequence();
  co_return info;
}

}  // namespace

Task<Result<std::vector<MemberInfo>>> list_members(Pool& pool) {
  CO_ASSIGN_OR_RETURN(
      const State state,
      (co_await pool.read_state(make_request_options(pool))).and_then(State::decode));
  std::vector<MemberInfo> members(state.pool.registrations.size());
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      pool.get_runtime(), members.size(), kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(members[index],
                            co_await read_member_info(pool, state.pool.registrations[index],
                                                      state.collector.index()));
        co_return Status();
      }));
  co_return members;
}

}  // namespace blobpool::gc
