#include "refs/log/log_reader.h"

#include <ranges>

#include "base/buffer_pool.h"
#include "base/computation.h"
#include "base/concurrency.h"
#include "base/errors.h"
#include "base/hashing.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

// One connection moves 90 MB/s, so this outruns the thread that consumes the objects.
constexpr std::size_t kMaxReadConcurrency = 32;
// Stored bytes in flight.
constexpr std::uint64_t kMaxReadAheadSize = 48 * kMiB;
// A decoded object takes about eight times its stored size. Three keep the consumer busy.
constexpr std::size_t kMaxDecodedObjectCount = 3;
constexpr std::uint64_t kMinReleasedScanSize = 8 * kMiB;

/// Reads and decodes `objects` in parallel, and visits the results in order.
template <typename Decode, typename Visit>
Task<Status> visit_objects(Pool& pool, NamespaceId id, std::vector<LogObject> objects,
                           RequestOptions options, Decode decode, Visit visit) {
  Runtime& runtime = pool.get_runtime();
  Semaphore read_ahead(runtime, kMaxReadAheadSize);
  Condition turn_changed(runtime);
  std::size_t next_index = 0;
  bool has_failed = false;
  const auto process_object = [&](std::size_t index) -> Task<Status> {
    const auto permit = co_await read_ahead.acquire(objects[index].size);
    CO_ASSIGN_OR_RETURN(const Bytes content,
                        co_await read_log_object(pool, id, objects[index], options));
    co_await turn_changed.wait_until(
        [&] { return has_failed || index < next_index + kMaxDecodedObjectCount; });
    CO_ASSIGN_OR_RETURN(auto decoded, co_await run_computation(
                                          runtime, content.size(), [&] { return decode(content); },
                                          get_worker_pool(options)));
    co_await turn_changed.wait_until([&] { return has_failed || next_index == index; });
    if (has_failed) co_return Status();
    CO_RETURN_IF_ERROR(co_await visit(std::move(decoded)));
    ++next_index;
    co_return Status();
  };
  co_return co_await run_in_parallel(runtime, objects.size(), kMaxReadConcurrency,
                                     [&](std::size_t index) -> Task<Status> {
                                       Status status = co_await process_object(index);
                                       has_failed = has_failed || !status;
                                       turn_changed.notify_all();
                                       co_return status;
                                     });
}

using DecodedSegment = std::vector<std::pair<Batch, Bytes>>;

Result<DecodedSegment> decode_batches(const Bytes& segment) {
  ASSIGN_OR_RETURN(const std::vector<Bytes> encoded_batches, decode_segment(segment));
  DecodedSegment batches;
  for (const Bytes& encoded : encoded_batches) {
    ASSIGN_OR_RETURN(Batch batch, decode_batch(encoded));
    batches.emplace_back(std::move(batch), encoded);
  }
  return batches;
}

}  // namespace

Task<Result<Bytes>> read_log_object(Pool& pool, NamespaceId id, LogObject object,
                                    RequestOptions options) {
  if (!object.key) co_return object.inline_content;
  co_return co_await get_by_hash(pool.get_runtime(), pool.get_store(),
                                 make_log_key(id, *object.key), object.key->hash, options);
}

Task<Status> read_batches(Pool& pool, const Head& head, Sequence after_sequence,
                          RequestOptions options, BatchVisitor visit) {
  if (!head.has_log_after(after_sequence)) {
    co_return make_error(ErrorCode::unproven, "namespace_id={} has trimmed sequence={}",
                         head.namespace_id, after_sequence + 1);
  }
  std::vector<LogObject> segments;
  for (const LogEntry& entry : head.log) {
    if (entry.last_sequence > after_sequence) segments.push_back(entry.segment);
  }
  const auto make_gap_error = [&] {
    return make_error(ErrorCode::corrupt, "the log of namespace_id={} lacks sequence={}",
                      head.namespace_id, after_sequence + 1);
  };
  CO_RETURN_IF_ERROR(co_await visit_objects(
      pool, head.namespace_id, std::move(segments), options, decode_batches,
      [&](DecodedSegment batches) -> Task<Status> {
        for (auto& [batch, encoded] : batches) {
          if (batch.get_last_sequence() <= after_sequence) continue;
          if (batch.get_previous_sequence() > after_sequence) co_return make_gap_error();
          CO_RETURN_IF_ERROR(co_await load_directories(pool, head.namespace_id, batch, options));
          after_sequence = batch.get_last_sequence();
          CO_RETURN_IF_ERROR(co_await visit(std::move(batch), std::move(encoded)));
        }
        co_return Status();
      }));
  if (after_sequence < head.get_sequence()) co_return make_gap_error();
  co_return Status();
}

Task<Status> read_batches(Pool& pool, const Head& head, LogCursor cursor, RequestOptions options,
                          BatchVisitor visit) {
  const auto make_history_error = [&] {
    return make_error(ErrorCode::conflict, "the history of namespace_id={} lacks sequence={}",
                      head.namespace_id, cursor.sequence);
  };
  bool is_verified =
      cursor.sequence == head.get_sequence() && cursor.matches_checksum(head.get_chain_checksum());
  CO_RETURN_IF_ERROR(co_await read_batches(
      pool, head, cursor.sequence, options, [&](Batch batch, Bytes encoded) -> Task<Status> {
        is_verified = is_verified || continues_cursor(batch, encoded, cursor);
        if (!is_verified) co_return make_history_error();
        co_return co_await visit(std::move(batch), std::move(encoded));
      }));
  if (!is_verified) co_return make_history_error();
  co_return Status();
}

Task<Result<bool>> is_in_history(Pool& pool, const Head& head, LogCursor cursor,
                                 RequestOptions options) {
  if (!head.has_log_after(cursor.sequence)) co_return false;
  if (cursor.sequence == head.checkpoint.sequence) {
    co_return cursor.matches_checksum(head.checkpoint.chain_checksum);
  }
  const auto entry =
      std::ranges::lower_bound(head.log, cursor.sequence, {}, &LogEntry::last_sequence);
  if (entry == head.log.end()) co_return false;
  if (entry->last_sequence == cursor.sequence) {
    co_return cursor.matches_checksum(entry->chain_checksum);
  }
  CO_ASSIGN_OR_RETURN(const Bytes segment,
                      co_await read_log_object(pool, head.namespace_id, entry->segment, options));
  // A binary search, because decoding every batch would take eight times the segment's size.
  const auto find_cursor = [&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const std::vector<Bytes> batches, decode_segment(segment));
    const auto encoded =
        std::ranges::lower_bound(batches, cursor.sequence, {}, [](const Bytes& candidate) {
          return decode_batch(candidate).transform(&Batch::get_last_sequence).value_or(0);
        });
    if (encoded == batches.end()) return false;
    ASSIGN_OR_RETURN(const Batch batch, decode_batch(*encoded));
    return continues_cursor(batch, *encoded, cursor);
  };
  co_return co_await run_computation(pool.get_runtime(), segment.size(), find_cursor,
                                     get_worker_pool(options));
}

std::uint64_t get_scan_size(const Head& head) {
  std::uint64_t size = head.checkpoint.get_size();
  for (const LogEntry& entry : head.log) {
    if (entry.last_sequence > head.checkpoint.sequence) size += entry.segment.size;
  }
  return size;
}

Task<> release_scan_memory(Pool& pool, const Head& head) {
  if (get_scan_size(head) > kMinReleasedScanSize) {
    co_await pool.get_runtime().offload(release_free_memory);
  }
}

Task<Status> read_summaries(Pool& pool, NamespaceId id, std::vector<LogObject> objects,
                            RequestOptions options, std::function<void(SummaryRecords)> visit) {
  co_return co_await visit_objects(pool, id, std::move(objects), options, decode_summary,
                                   [&](SummaryRecords records) -> Task<Status> {
                                     visit(std::move(records));
                                     co_return Status();
                                   });
}

Task<Result<TableDirectory>> read_directory(Pool& pool, NamespaceId id, ContentKey key,
                                            RequestOptions options) {
  return get_by_hash(pool.get_runtime(), pool.get_store(), make_log_key(id, key), key.hash, options,
                     decode_directory);
}

Task<Status> load_directories(Pool& pool, NamespaceId id, Batch& batch, RequestOptions options) {
  std::vector<DirectoryLink*> links;
  for (Transaction& transaction : batch.transactions) {
    transaction.visit_links([&](DirectoryLink& link, int) { links.push_back(&link); });
  }
  for (DirectoryLink* link : links) {
    CO_ASSIGN_OR_RETURN(TableDirectory directory,
                        co_await read_directory(pool, id, link->key, options));
    link->directory = std::make_shared<const TableDirectory>(std::move(directory));
  }
  co_return Status();
}

}  // namespace blobpool
