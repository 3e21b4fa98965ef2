#include "refs/head/head_store.h"

#include "base/concurrency.h"
#include "base/errors.h"
#include "base/safety_rule.h"
#include "format/envelope.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

// S3 accepts no request more than 15 minutes after it was signed, so a much later stamp comes from
// a copy or a restore of the object.
constexpr auto kMaxWriteDelay = 1h;
constexpr std::size_t kUploadConcurrency = 16;

// After an outage, a lapsed holder remounts within a second. The range spreads the followers'
// fences.
constexpr Duration kMaxFenceDelay = 4s;

bool has_late_stamp(const Pool& pool, const Head& head, const GetReply& reply) {
  const WallTime deadline = head.commit_deadline.value();
  const WallTime stamp = reply.last_modified;
  const bool is_copy = head.location != pool.get_location() || stamp > deadline + kMaxWriteDelay;
  const bool is_unreliable =
      head.has_unreliable_stamps ||
      stamp > reply.store_date.date + get_max_store_skew(pool.get_config().lease_ttl);
  return !is_stamp_before(stamp, deadline) && !is_copy && !is_unreliable;
}

UnconfirmedBatch make_unconfirmed_batch(const Pool& pool, HeadObservation::Write& write,
                                        const Head& head, const GetReply& reply) {
  UnconfirmedBatch batch{.head = head, .has_late_stamp = has_late_stamp(pool, head, reply)};
  if (is_stamp_before(reply.store_date.date, head.commit_deadline.value()) &&
      !batch.has_late_stamp) {
    write.was_seen_in_time = true;
  }
  batch.was_seen_in_time = write.was_seen_in_time;
  return batch;
}

void evaluate_lease(const Pool& pool, HeadObservation::Write& write, EffectiveHead& current) {
  const Duration lease_ttl = pool.get_config().lease_ttl;
  const Head& head = current.head;
  const auto& [date, sent_at] = current.store_date;
  // The holder sent the write before this process saw it, and stops within one TTL of that.
  current.unchanged_duration = std::max(sent_at, write.first_seen_at) - write.first_seen_at;
  const bool has_lease = head.state == HeadState::mounted || head.state == HeadState::fenced;
  const bool waits_out_skew = pool.get_runtime().is_enforced(SafetyRule::takeover_waits_out_skew);
  current.may_be_served =
      has_lease && current.unchanged_duration < lease_ttl &&
      date < head.lease_expires_at + (waits_out_skew ? get_max_store_skew(lease_ttl) : 0s);
  if (head.state != HeadState::mounted || (current.has_live_lease() && current.may_be_served))
    return;
  Runtime& runtime = pool.get_runtime();
  if (write.fence_time == kNoDeadline) {
    write.fence_time = runtime.get_time() + runtime.get_random().add_jitter(kMaxFenceDelay);
  }
  current.is_fence_due = sent_at >= write.fence_time;
}

EffectiveHead make_effective_head(Pool& pool, Head written, const GetReply& reply) {
  HeadObservation::Write& write = pool.get_head_observation(written.namespace_id).write;
  if (write.write_id != written.write_id) write = {written.write_id};
  write.first_seen_at = std::min(write.first_seen_at, pool.get_runtime().get_time());
  // The holder and the witnesses of a copied head are members of the original pool.
  if (written.location != pool.get_location()) {
    written.holder = {.lock_identity = written.holder.lock_identity};
    written.witnesses.clear();
  }
  EffectiveHead current{.head = std::move(written),
                        .etag = reply.etag,
                        .store_date = reply.store_date,
                        .last_modified = reply.last_modified,
                        .format_version = get_format_version(reply.body)};
  Head& head = current.head;
  if (head.commit_deadline && !head.log.empty() && head.get_sequence() > head.confirmed_sequence) {
    if (head.is_prepare && pool.get_runtime().is_enforced(SafetyRule::void_late_write)) {
      current.prepared = head;
    } else {
      current.unconfirmed = make_unconfirmed_batch(pool, write, head, reply);
    }
    head.generation = std::min(head.generation, head.log.back().generation);
    head.remove_last_batch();
  }
  head.confirm_log();
  evaluate_lease(pool, write, current);
  return current;
}

}  // namespace

BatchId UnconfirmedBatch::get_id() const {
  return {head.namespace_id,
          head.holder.instance_id,
          head.epoch,
          head.write_id,
          {get_entry().first_sequence, get_entry().chain_checksum}};
}

void EffectiveHead::accept_batch() {
  if (!unconfirmed) return;
  head = std::move(unconfirmed->head);
  head.confirm_log();
  unconfirmed.reset();
}

const Head& EffectiveHead::get_presumed_head() const {
  return unconfirmed && !unconfirmed->has_late_stamp ? unconfirmed->head : head;
}

Task<Result<EffectiveHead>> read_head(Pool& pool, NamespaceId id, RequestOptions options) {
  Result<EffectiveHead> result = co_await get_verified(
      pool.get_store(), {.key = make_head_key(id)}, options,
      [&](const GetReply& reply) -> Task<Result<EffectiveHead>> {
        CO_ASSIGN_OR_RETURN(Head head, decode_head(reply.body));
        if (head.namespace_id != id) {
          co_return make_error(ErrorCode::corrupt, "the head has namespace_id={}",
                               head.namespace_id);
        }
        co_return make_effective_head(pool, std::move(head), reply);
      });
  if (!result) pool.get_head_observation(id).write.fence_time = kNoDeadline;
  if (has_error(result, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::corrupt, "key={} is missing", make_head_key(id));
  }
  co_return result;
}

PutRequest make_head_request(Pool& pool, Head& head, std::string etag) {
  head.location = pool.get_location();
  PutRequest request{.key = make_head_key(head.namespace_id), .body = encode_head(head)};
  if (pool.get_runtime().is_enforced(SafetyRule::conditional_head_write)) {
    request.if_match = std::move(etag);
  }
  return request;
}

Task<Status> upload_carried_blobs(Pool& pool, std::vector<CarriedBlob> blobs,
                                  RequestOptions options) {
  co_return co_await run_in_parallel(
      pool.get_runtime(), blobs.size(), kUploadConcurrency, [&](std::size_t index) -> Task<Status> {
        const CarriedBlob& blob = blobs[index];
        const std::string key = make_blob_key(blob.key);
        // The writer's own PUT has almost always landed.
        const Result<GetReply> existing =
            co_await pool.get_store().get_object({key, ByteRange{0, 1}}, options);
        if (existing) co_return Status();
        if (!has_error(existing, ErrorCode::not_found)) co_return std::unexpected(existing.error());
        pool.get_runtime().record_probe("carried_blob_uploaded_by_reader");
        CO_RETURN_IF_ERROR(
            co_await pool.get_store().put_object({.key = key, .body = blob.content}, options));
        co_return Status();
      });
}

}  // namespace blobpool
