#include "refs/head/head_store.h"

#include "base/concurrency.h"
#include "base/errors.h"
#include "base/hashing.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

// S3 accepts no request more than 15 minutes after it was signed, so a much later stamp comes from
// a copy or a restore of the object.
constexpr auto kMaxWriteDelay = 1h;
constexpr std::size_t kUploadConcurrency = 16;

/// The late-write rule.
EffectiveHead make_effective_head(Pool& pool, Head written, const GetReply& reply) {
  EffectiveHead effective{std::move(written), reply.etag, reply.store_date};
  Head& head = effective.head;
  const std::optional<WallTime> deadline = std::exchange(head.commit_deadline, std::nullopt);
  effective.is_void = deadline && reply.last_modified + kStampResolution > *deadline &&
                      reply.last_modified <= *deadline + kMaxWriteDelay &&
                      head.location == pool.get_location() &&
                      pool.get_runtime().is_enforced(SafetyRule::void_late_write);
  if (deadline && effective.is_void) {
    pool.get_runtime().record_probe("void_head");
    head.lease_expires_at = *deadline;
    std::erase_if(head.log, [&](const LogEntry& entry) {
      return entry.first_sequence > head.confirmed_sequence;
    });
    std::erase_if(head.carried_blobs,
                  [&](const CarriedBlob& blob) { return blob.sequence > head.confirmed_sequence; });
  }
  head.confirmed_sequence = head.get_sequence();
  return effective;
}

}  // namespace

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
  if (has_error(result, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::corrupt, "key={} is missing", make_head_key(id));
  }
  co_return result;
}

PutRequest make_head_request(Pool& pool, Head& head, std::string etag) {
  head.write_id = pool.get_runtime().get_random().generate_bits();
  head.location = pool.get_location();
  PutRequest request{.key = make_head_key(head.namespace_id), .body = encode_head(head)};
  if (pool.get_runtime().is_enforced(SafetyRule::conditional_head_write)) {
    request.if_match = std::move(etag);
  }
  return request;
}

Task<Status> fence_head(Pool& pool, EffectiveHead current, HeadState state, Generation generation,
                        RequestOptions options) {
  Head& head = current.head;
  if (current.has_live_lease() || head.state == HeadState::retired) {
    co_return make_error(ErrorCode::conflict, "namespace_id={} is {}", head.namespace_id,
                         get_head_state_name(head.state));
  }
  CO_RETURN_IF_ERROR(
      co_await upload_carried_blobs(pool, std::exchange(head.carried_blobs, {}), options));
  ++head.epoch;
  head.state = state;
  head.generation = std::max(head.generation, generation);
  CO_RETURN_IF_ERROR(
      co_await pool.get_store().put_object(make_head_request(pool, head, current.etag), options));
  co_return Status();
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
