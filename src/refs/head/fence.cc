#include "refs/head/fence.h"

#include "base/log.h"
#include "refs/head/verdict.h"

namespace blobpool {
namespace {

// A confirmation costs a running holder two round trips, so a busy one must get no confirmations.
constexpr Duration kMinConfirmationDelay = 400ms;
// A commit write, and a next write that takes three requests, with a margin.
constexpr int kMinRoundTripsPerLease = 6;
constexpr Duration kResolutionPollInterval = 200ms;

Task<Status> put_head(Pool& pool, Head head, std::string etag, RequestOptions options) {
  BLOBPOOL_ASSERT(!head.commit_deadline && head.confirmed_sequence == head.get_sequence());
  CO_RETURN_IF_ERROR(co_await pool.get_store().put_object(
      make_head_request(pool, head, std::move(etag)), options));
  co_return Status();
}

Task<Result<Head>> make_fenced_head(Pool& pool, EffectiveHead current, RequestOptions options) {
  CO_ASSIGN_OR_RETURN(Head head, co_await resolve_batch_outcome(pool, current, options));
  CO_RETURN_IF_ERROR(
      co_await upload_carried_blobs(pool, std::exchange(head.carried_blobs, {}), options));
  head.begin_epoch(HeadState::fenced);
  if (current.head.state != HeadState::fenced) {
    head.fenced_lease_end =
        current.head.state == HeadState::released ? current.last_modified : head.lease_expires_at;
  }
  if (!current.may_be_served) {
    // So that no other reader waits for the holder, whichever store node answers it.
    head.lease_expires_at = std::min<WallTime>(
        head.lease_expires_at,
        current.store_date.date - 2 * get_max_store_skew(pool.get_config().lease_ttl));
  }
  co_return head;
}

/// The batch landed within the lease, so it may count whether or not its holder has learned that.
Task<Status> confirm_batch(Pool& pool, EffectiveHead current, RequestOptions options) {
  const UnconfirmedBatch& batch = current.unconfirmed.value();
  BLOBPOOL_ASSERT(batch.was_seen_in_time);
  if (co_await pool.query_batch_status(batch.head.holder, batch.get_id()) != BatchStatus::unknown) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await has_required_blobs(pool, batch.head, options));
  if (!is_complete) co_return Status();
  pool.get_runtime().record_probe("batch_confirmed_by_reader");
  current.accept_batch();
  co_return co_await put_head(pool, std::move(current.head), current.etag, options);
}

Task<> resolve_head(Pool& pool, EffectiveHead current) {
  const NamespaceId id = current.head.namespace_id;
  const RequestOptions options = pool.make_request_options();
  if (current.is_fence_due) pool.get_runtime().record_probe("follower_fence");
  const auto resolve = current.is_fence_due ? end_epoch : confirm_batch;
  if (const Status status = co_await resolve(pool, std::move(current), options); !status) {
    log_event(LogLevel::debug, "head_resolution_failed", "namespace_id={}: {}", id, status.error());
  }
  pool.get_head_observation(id).is_resolving = false;
}

/// True if the holder's lease may not outlast the two requests that a confirmation adds to its next
/// write. The ends of the leases of a prepare write and its commit write differ by one round trip.
/// A holder omits the prepare write only while its writes are fast.
bool has_slow_holder(const Pool& pool, const UnconfirmedBatch& batch) {
  return !batch.head.is_single_write &&
         batch.head.lease_expires_at - batch.head.commit_deadline.value() >
             pool.get_config().lease_ttl / kMinRoundTripsPerLease;
}

}  // namespace

Task<Status> fence_head(Pool& pool, EffectiveHead current, HeadState state, Generation generation,
                        RequestOptions options, FenceTransactionMaker make_transaction) {
  BLOBPOOL_ASSERT(state != HeadState::mounted);
  const NamespaceId id = current.head.namespace_id;
  if ((current.has_live_lease() && current.may_be_served) ||
      current.head.state == HeadState::retired) {
    co_return make_error(ErrorCode::conflict, "namespace_id={} is {}", id,
                         get_head_state_name(current.head.state));
  }
  if (current.may_be_served) {
    co_return make_error(ErrorCode::not_mounted,
                         "the lease of namespace_id={} may not have ended on every store node", id);
  }
  CO_ASSIGN_OR_RETURN(Head head, co_await make_fenced_head(pool, current, options));
  BLOBPOOL_ASSERT(head.epoch > current.head.epoch && head.carried_blobs.empty());
  head.state = state;
  head.generation = std::max(head.generation, generation);
  if (make_transaction) {
    head.reserved_sequence = std::max(head.reserved_sequence,
                                      get_sequence_at(current.store_date.date + kStampResolution));
    CO_ASSIGN_OR_RETURN(std::optional<Transaction> transaction, co_await make_transaction(head));
    if (transaction) {
      CO_RETURN_IF_ERROR(co_await append_transaction(pool, head, *std::move(transaction),
                                                     head.generation, options));
    }
  }
  // Only `make_transaction` can need unlimited time.
  if (options.deadline == kNoDeadline) options.deadline = pool.make_request_options().deadline;
  co_return co_await put_head(pool, std::move(head), current.etag, options);
}

Task<Status> end_epoch(Pool& pool, EffectiveHead current, RequestOptions options) {
  BLOBPOOL_ASSERT(current.head.state == HeadState::mounted);
  CO_ASSIGN_OR_RETURN(Head head, co_await make_fenced_head(pool, current, options));
  co_return co_await put_head(pool, std::move(head), current.etag, options);
}

void start_head_resolution(Pool& pool, const EffectiveHead& current, bool is_awaited) {
  const Duration delay =
      kMinConfirmationDelay + (is_awaited ? 0s : pool.get_config().get_renewal_interval());
  const bool is_confirmation_due = current.unconfirmed && current.unconfirmed->was_seen_in_time &&
                                   current.unchanged_duration >= delay &&
                                   (is_awaited || !has_slow_holder(pool, *current.unconfirmed));
  if ((current.is_fence_due || is_confirmation_due) &&
      !std::exchange(pool.get_head_observation(current.head.namespace_id).is_resolving, true)) {
    pool.get_runtime().spawn(resolve_head(pool, current));
  }
}

Task<Result<EffectiveHead>> resolve_last_batch(Pool& pool, EffectiveHead current,
                                               RequestOptions options) {
  if (!current.unconfirmed) co_return current;
  Runtime& runtime = pool.get_runtime();
  const BatchId id = current.unconfirmed->get_id();
  const BatchStatus status = co_await pool.query_batch_status(current.head.holder, id);
  if (status == BatchStatus::confirmed) current.accept_batch();
  while (status == BatchStatus::unknown && current.unconfirmed &&
         current.head.write_id == id.write_id) {
    if (runtime.get_time() + kResolutionPollInterval >= options.deadline) {
      co_return make_error(ErrorCode::unproven, "sequence={} of namespace_id={} has no verdict yet",
                           current.unconfirmed->get_entry().last_sequence, id.namespace_id);
    }
    start_head_resolution(pool, current, /*is_awaited=*/true);
    co_await runtime.sleep_for(kResolutionPollInterval);
    CO_ASSIGN_OR_RETURN(current, co_await read_head(pool, id.namespace_id, options));
  }
  co_return current;
}

}  // namespace blobpool
