#include "maintenance/members.h"

#include "gc/leader/shared_state.h"
#include "gc/round/head_set.h"
#include "maintenance/dropped_member_records.h"
#include "maintenance/holder_record.h"
#include "maintenance/pending_followers.h"
#include "maintenance/repair/log_recovery.h"
#include "refs/head/fence.h"
#include "replication/handover/key_inheritance.h"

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

Task<Result<DroppedMember>> count_refs(Job& job, MemberHead member) {
  DroppedMember dropped{.name = member.name};
  std::string last_table;
  const Result<SummaryRecords> summary =
      co_await scan_member_refs(job, member, [&](std::vector<NamedRef> refs) -> Task<Status> {
        for (const NamedRef& named : refs) {
          if (std::exchange(last_table, named.table) != named.table) ++dropped.table_count;
          ++dropped.part_count;
          dropped.logical_bytes += named.ref.byte_count;
        }
        co_return Status();
      });
  if (!summary && !is_unreadable_error(summary.error())) co_return std::unexpected(summary.error());
  dropped.was_damaged = !summary;
  co_return dropped;
}

/// Overwrites a head that cannot be decoded, and so cannot be fenced, with an empty retired one.
/// Its epoch is 0: see MemberHead::is_lost().
Task<Status> retire_damaged_head(Pool& pool, NamespaceId id, Generation generation) {
  const RequestOptions options = make_request_options(pool);
  const Result<GetReply> existing =
      co_await pool.get_store().get_object({.key = make_head_key(id)}, options);
  if (!existing && !has_error(existing, ErrorCode::not_found)) {
    co_return std::unexpected(existing.error());
  }
  if (existing && decode_head(existing->body).value_or({}).namespace_id == id) {
    co_return make_error(ErrorCode::precondition_failed, "the head has been repaired");
  }
  Head head{.namespace_id = id, .state = HeadState::retired, .generation = generation};
  co_return co_await overwrite_head(pool, std::move(head), existing ? existing->etag : "");
}

/// Makes one attempt. `dropped` keeps the counts across attempts.
Task<Status> retire_member(Job& job, MemberClient& members, Registration registration,
                           bool is_dry_run, std::optional<DroppedMember>& dropped) {
  Pool& pool = job.get_pool();
  const Result<EffectiveHead> current =
      co_await read_head(pool, registration.namespace_id, make_request_options(pool));
  if (has_error(current, ErrorCode::corrupt)) {
    dropped = {.name = registration.name, .was_damaged = true};
    if (!is_dry_run) co_await wait_for_damaged_lease(job);
    const MemberHead member{registration.name, {.namespace_id = registration.namespace_id}};
    CO_ASSIGN_OR_RETURN(const bool was_running, co_await has_saved_head(job, members, member));
    if (was_running) {
      co_return make_error(ErrorCode::conflict,
                           "member={} was live when its head was damaged, and may still be "
                           "running; run `blobpool repair` first",
                           registration.name);
    }
    CO_RETURN_IF_ERROR(co_await check_holder_ended(job, members, member));
    if (is_dry_run) co_return Status();
    co_return co_await retire_damaged_head(pool, registration.namespace_id,
                                           pool.get_cached_state()->generation);
  }
  const Generation generation = pool.get_cached_state()->generation;
  if (!current) co_return std::unexpected(current.error());
  if (current->head.state == HeadState::retired) co_return Status();
  if (current->has_live_lease()) {
    co_return make_error(ErrorCode::conflict,
                         "member={} is live, with a lease for {:.0f} more seconds; stop it first",
                         registration.name,
                         to_seconds(current->head.lease_expires_at - current->store_date.date));
  }
  if (!dropped) {
    CO_ASSIGN_OR_RETURN(
        dropped, co_await count_refs(job, {registration.name, current->get_presumed_head()}));
  }
  if (is_dry_run) co_return Status();
  if (current->get_presumed_head().get_sequence() > 0)
    CO_RETURN_IF_ERROR(
        co_await record_pending_followers(job, registration, current->get_presumed_head()));
  const auto prepare_retirement =
      [&](const Head& resolved_head) -> Task<Result<std::optional<Transaction>>> {
    CO_RETURN_IF_ERROR(
        co_await preserve_handovers(pool, resolved_head, make_request_options(pool)));
    CO_RETURN_IF_ERROR(co_await save_recent_keys(pool, resolved_head));
    co_return std::nullopt;
  };
  co_return co_await fence_head(pool, *current, HeadState::retired, generation,
                                make_request_options(pool), prepare_retirement);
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

Task<Result<DroppedMember>> drop_member(Pool& pool, const CollectorTuning& tuning,
                                        MemberClient& members, std::string name, bool is_dry_run) {
  CO_ASSIGN_OR_RETURN(const PoolState state, co_await pool.read_state(make_request_options(pool)));
  const Registration* registration = state.find_registration(name);
  if (registration == nullptr) {
    co_return make_error(ErrorCode::not_found, "member={} is not registered", name);
  }
  Job job(pool, tuning, {});
  std::optional<DroppedMember> dropped;
  CO_RETURN_IF_ERROR(co_await job.send_request([&](RequestOptions) -> Task<Status> {
    Status status = co_await retire_member(job, members, *registration, is_dry_run, dropped);
    if (!has_error(status, ErrorCode::precondition_failed)) co_return status;
    co_return make_error(ErrorCode::overloaded, "the head of member={} keeps changing", name);
  }));
  if (!is_dry_run) {
    CO_RETURN_IF_ERROR(co_await job.send_request([&](RequestOptions options) {
      return mark_registration_dropped(pool, registration->namespace_id, options);
    }));
  }
  co_return dropped.value_or({.name = name});
}

}  // namespace blobpool::gc
