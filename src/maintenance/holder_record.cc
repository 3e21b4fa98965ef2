#include "maintenance/holder_record.h"

#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

std::string make_holder_key(NamespaceId id) { return fmt::format("pool/holder-{}", id); }

}  // namespace

Task<Status> write_holder_record(Pool& pool, const Lease& lease) {
  const Head& head = lease.get_head();
  const Head record{.namespace_id = head.namespace_id, .epoch = head.epoch, .holder = head.holder};
  RequestOptions options = make_request_options(pool);
  options.hedging = Hedging::none;
  // No record precedes the first epoch.
  for (bool may_exist = record.epoch > 1;; may_exist = true) {
    PutRequest request{.key = make_holder_key(record.namespace_id), .body = encode_head(record)};
    if (may_exist) {
      const Result<GetReply> existing =
          co_await pool.get_store().get_object({.key = request.key}, options);
      if (!has_error(existing, ErrorCode::not_found)) CO_RETURN_IF_ERROR(existing);
      if (existing) request.if_match = existing->etag;
    }
    request.if_absent = !request.if_match;
    // A valid lease shows that `existing` is not the record of a later holder. Their epochs do not,
    // because a restored head can lower the epoch.
    CO_RETURN_IF_ERROR(lease.check_validity());
    const Result<PutReply> reply =
        co_await pool.get_store().put_object(std::move(request), options);
    if (reply) co_return Status();
    if (!has_error(reply, ErrorCode::precondition_failed)) co_return std::unexpected(reply.error());
  }
}

Task<Result<std::optional<Head>>> read_holder_record(Job& job, NamespaceId id) {
  const auto decode_reply = [](const GetReply& reply) -> Task<Result<Head>> {
    co_return decode_head(reply.body);
  };
  const Result<Head> record = co_await job.send_request([&](RequestOptions options) {
    return get_verified(job.get_pool().get_store(), {.key = make_holder_key(id)}, options,
                        decode_reply);
  });
  if (record) co_return *record;
  if (is_damage_error(record.error())) co_return std::nullopt;
  co_return std::unexpected(record.error());
}

Task<Status> check_holder_ended(Job& job, MemberClient& members, const MemberHead& member) {
  const NamespaceId id = member.head.namespace_id;
  CO_ASSIGN_OR_RETURN(const std::optional<Head> record, co_await read_holder_record(job, id));
  if (!record) co_return Status();
  const Status probe = co_await members.probe_holder({member.name, *record});
  if (!probe && !has_error(probe, ErrorCode::outcome_unknown)) co_return Status();
  co_return make_error(ErrorCode::storage_unavailable,
                       "member={} {} at address={:?}, but has not saved its head; let it reach the "
                       "store and repeat the command, or stop it and lose what only the head held",
                       member.name, probe ? "is running" : "may be paused", record->holder.address);
}

}  // namespace blobpool::gc
