#include "maintenance/backup/delete_hold.h"

#include "base/when_all.h"

namespace blobpool::gc {
namespace {

// In lease TTLs. At the default TTL, a hold outlasts an outage of 50 s.
constexpr int kHoldDuration = 3;

/// Creates or renews the hold, or removes it. Sets `*was_absent` if the state did not have it.
Task<Result<State>> write_hold(Job& job, std::uint64_t id, bool is_held, bool* was_absent) {
  Pool& pool = job.get_pool();
  co_return co_await job.send_request([&](RequestOptions options) -> Task<Result<State>> {
    // A renewal must not queue behind the reads of the run.
    options.request_class = RequestClass::metadata;
    CO_ASSIGN_OR_RETURN(
        const GetReply clock_reply,
        co_await pool.get_store().get_object({.key = std::string(kPoolConfigKey)}, options));
    const auto expires_at =
        clock_reply.store_date.date + kHoldDuration * pool.get_config().lease_ttl;
    const auto mutate = [&](PoolState& pool_state) -> Result<bool> {
      ASSIGN_OR_RETURN(State state, State::decode(pool_state));
      auto& holds = *state.collector.mutable_delete_holds();
      proto::DeleteHold hold;
      hold.set_id(id);
      hold.set_generation(state.collector.index().generation());
      if (const auto existing = std::ranges::find(holds, id, &proto::DeleteHold::id);
          existing != holds.end()) {
        hold = *existing;
        holds.erase(existing);
      } else if (was_absent != nullptr) {
        *was_absent = true;
      }
      hold.set_expires_at_ms(to_milliseconds(expires_at.time_since_epoch()));
      if (is_held) *holds.Add() = hold;
      pool_state.collector_state = Bytes(state.collector.SerializeAsString());
      return true;
    };
    co_return (co_await pool.update_state(mutate, options)).and_then(State::decode);
  });
}

/// Without a hold, a missing object is no evidence of damage.
Status report_expired_hold(Status status) {
  if (!has_error(status, ErrorCode::corrupt) && !has_error(status, ErrorCode::not_found))
    return status;
  return make_error(
      ErrorCode::storage_unavailable,
      "the delete hold expired, so the collector may have deleted what this run needed: {}",
      status.error().message);
}

}  // namespace

Task<Status> hold_deletes(Job& job, std::function<Task<Status>(const State& state)> work) {
  Runtime& runtime = job.get_runtime();
  const std::uint64_t id = runtime.get_random().generate_bits();
  CO_ASSIGN_OR_RETURN(const State state, co_await write_hold(job, id, true, nullptr));
  bool has_expired = false;
  const Future<Status> result(runtime);
  const auto run_work = [&]() -> Task<Status> {
    result.set_value(co_await work(state));
    co_return Status();
  };
  const auto renew_hold = [&]() -> Task<Status> {
    for (bool is_held = true; is_held;) {
      is_held =
          !co_await result.wait(runtime.get_time() + job.get_pool().get_config().lease_ttl / 2);
      std::ignore = co_await write_hold(job, id, is_held, &has_expired);
    }
    if (has_expired) co_return report_expired_hold(result.get_value());
    co_return result.get_value();
  };
  co_return co_await when_all(runtime, run_work(), renew_hold());
}

}  // namespace blobpool::gc
