#include "refs/log/log_writer.h"

#include <ranges>

#include "base/computation.h"
#include "base/errors.h"
#include "base/hashing.h"
#include "refs/log/log_reader.h"

namespace blobpool {

Task<Result<LogObject>> store_log_object(Pool& pool, const Lease& lease, Bytes content,
                                         RequestClass request_class) {
  CO_RETURN_IF_ERROR(lease.check_validity());
  co_return co_await store_log_object(pool, lease.get_head(), std::move(content), request_class);
}

Task<Result<LogObject>> store_log_object(Pool& pool, const Head& head, Bytes content,
                                         RequestClass request_class) {
  const Hash hash = co_await run_computation(pool.get_runtime(), content.size(),
                                             [&] { return compute_hash(content.get_view()); });
  const ContentKey key{head.generation, hash};
  CO_RETURN_IF_ERROR(co_await pool.get_store().put_object(
      {.key = make_log_key(head.namespace_id, key), .body = content, .body_hash = hash},
      {request_class}));
  co_return LogObject{.key = key, .size = content.size()};
}

Task<Result<LogEntry>> merge_log_entries(Pool& pool, const Lease& lease,
                                         std::vector<LogEntry> entries,
                                         RequestClass request_class) {
  LogEntry merged = entries.back();
  if (entries.size() == 1 && !merged.segment.key) {
    CO_ASSIGN_OR_RETURN(
        merged.segment,
        co_await store_log_object(pool, lease, merged.segment.inline_content, request_class));
    co_return merged;
  }
  merged.first_sequence = entries.front().first_sequence;
  merged.directories.assign_range(entries | std::views::transform(&LogEntry::directories) |
                                  std::views::join);
  const Head excerpt{.namespace_id = lease.get_head().namespace_id, .log = std::move(entries)};
  std::vector<Bytes> batches;
  CO_RETURN_IF_ERROR(co_await read_batches(pool, excerpt, merged.first_sequence - 1,
                                           {request_class},
                                           [&](Batch, Bytes encoded) -> Task<Status> {
                                             batches.push_back(std::move(encoded));
                                             co_return Status();
                                           }));
  Bytes segment = co_await pool.get_runtime().offload([&] { return encode_segment(batches); });
  CO_ASSIGN_OR_RETURN(merged.segment,
                      co_await store_log_object(pool, lease, std::move(segment), request_class));
  co_return merged;
}

}  // namespace blobpool
