#include "replication/follow/saved_gaps.h"

#include <algorithm>
#include <ranges>

#include "store/verified_read.h"

namespace blobpool {

std::string make_saved_summary_key(NamespaceId id) { return fmt::format("pool/keys/{}", id); }

Task<Status> save_sequence_gaps(Pool& pool, NamespaceId id, const NamespaceSummary& summary) {
  SummaryRecords saved;
  saved.sequence_gaps = summary.get_gaps();
  CO_RETURN_IF_ERROR(co_await pool.get_store().put_object(
      {.key = make_saved_summary_key(id), .body = encode_summary(saved)},
      pool.make_request_options()));
  co_return Status();
}

Task<Result<SummaryRecords>> load_saved_summary(Pool& pool, NamespaceId id,
                                                RequestOptions options) {
  const auto decode_reply = [](const GetReply& reply) -> Task<Result<SummaryRecords>> {
    co_return decode_summary(reply.body);
  };
  Result<SummaryRecords> saved = co_await get_verified(
      pool.get_store(), {.key = make_saved_summary_key(id)}, options, decode_reply);
  if (has_error(saved, ErrorCode::not_found)) co_return SummaryRecords();
  co_return saved;
}

Sequence get_last_seen_sequence(const NamespaceSummary& own, NamespaceId origin) {
  Sequence sequence = own.find_cursor(origin).value_or(FollowCursor()).sequence;
  for (const std::string& table : own.get_version_vectors() | std::views::keys)
    sequence = std::max(sequence, own.get_seen_sequence(table, origin));
  return sequence;
}

}  // namespace blobpool
