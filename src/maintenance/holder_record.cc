#include "maintenance/holder_record.h"

#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

std::string make_holder_key(NamespaceId id) { return fmt::format("pool/holder-{}", id); }

}  // namespace

Task<Status> write_holder_record(Pool& pool, const Head& head) {
  const Head record{.namespace_id = head.namespace_id, .epoch = head.epoch, .holder = head.holder};
  RequestOptions options = make_request_options(pool);
  options.hedging = Hedging::none;
  CO_RETURN_IF_ERROR(co_await pool.get_store().put_object(
      {.key = make_holder_key(head.namespace_id), .body = encode_head(record)}, options));
  co_return Status();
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
