#include "refs/log/log_writer.h"

#include <algorithm>
#include <iterator>

#include "base/errors.h"
#include "base/hashing.h"
#include "refs/log/log_reader.h"

namespace blobpool {
namespace {

/// Cuts a stream of sorted refs into shards.
class CheckpointWriter {
 public:
  using ObjectWriter = std::function<Task<Result<LogObject>>(Bytes content)>;

  CheckpointWriter(Pool& pool, const LogLimits& limits, ObjectWriter store_object)
      : pool_(pool), store_object_(std::move(store_object)), limits_(limits) {}

  Task<Status> add_refs(std::vector<NamedRef> refs) {
    for (NamedRef& ref : refs) {
      if (pending_refs_.size() >= limits_.shard_ref_count &&
          ref.get_name() != pending_refs_.back().get_name()) {
        CO_RETURN_IF_ERROR(co_await flush_shard());
      }
      pending_refs_.push_back(std::move(ref));
    }
    co_return Status();
  }

  Task<Result<Checkpoint>> finish(const Head& head, const SummaryRecords& records) {
    if (!pending_refs_.empty()) CO_RETURN_IF_ERROR(co_await flush_shard());
    const std::uint64_t max_inline_size =
        shards_.empty() ? limits_.max_lone_summary_size : limits_.max_inline_object_size;
    CO_ASSIGN_OR_RETURN(
        LogObject summary,
        co_await write_object([&] { return encode_summary(records); }, max_inline_size));
    co_return Checkpoint{head.get_sequence(), head.get_chain_checksum(), std::move(shards_),
                         std::move(summary)};
  }

 private:
  Task<Status> flush_shard() {
    CO_ASSIGN_OR_RETURN(LogObject content,
                        co_await write_object([&] { return encode_ref_shard(pending_refs_); },
                                              limits_.max_inline_object_size));
    shards_.push_back({pending_refs_.size(), std::move(content)});
    pending_refs_.clear();
    co_return Status();
  }

  Task<Result<LogObject>> write_object(std::function<Bytes()> encode,
                                       std::uint64_t max_inline_size) {
    const Bytes content = co_await pool_.get_runtime().offload(std::move(encode));
    if (content.size() <= max_inline_size) {
      co_return LogObject{.inline_content = content, .size = content.size()};
    }
    co_return co_await store_object_(content);
  }

  Pool& pool_;
  ObjectWriter store_object_;
  const LogLimits& limits_;
  std::vector<NamedRef> pending_refs_;
  std::vector<CheckpointShard> shards_;
};

}  // namespace

Task<Result<LogObject>> store_log_object(Pool& pool, const Lease& lease, Bytes content,
                                         RequestClass request_class) {
  CO_RETURN_IF_ERROR(lease.check_validity());
  co_return co_await store_log_object(pool, lease.get_head(), std::move(content), request_class);
}

Task<Result<LogObject>> store_log_object(Pool& pool, const Head& head, Bytes content,
                                         RequestClass request_class) {
  const Hash hash =
      co_await pool.get_runtime().offload([&] { return compute_hash(content.get_view()); });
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
  merged.first_sequence = entries.front().first_sequence;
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

Task<Result<Checkpoint>> write_checkpoint(Pool& pool, const Lease& lease, const LogLimits& limits) {
  const Head head = lease.get_head();
  CheckpointWriter writer(pool, limits, [&](const Bytes& content) {
    return store_log_object(pool, lease, content, RequestClass::background);
  });
  CO_ASSIGN_OR_RETURN(
      const SummaryRecords records,
      co_await scan_refs(pool, head, {RequestClass::background}, [&](std::vector<NamedRef> refs) {
        return writer.add_refs(std::move(refs));
      }));
  co_await release_scan_memory(pool, head);
  co_return co_await writer.finish(head, records);
}

Task<Result<Checkpoint>> write_checkpoint(Pool& pool, const Head& head, RefTable refs,
                                          SummaryRecords summary, LogLimits limits) {
  CheckpointWriter writer(pool, limits, [&](const Bytes& content) {
    return store_log_object(pool, head, content, RequestClass::background);
  });
  while (!refs.get_tables().empty()) {
    std::vector<NamedRef> first_refs;
    refs.take_first_refs(first_refs);
    CO_RETURN_IF_ERROR(co_await writer.add_refs(std::move(first_refs)));
  }
  co_return co_await writer.finish(head, summary);
}

}  // namespace blobpool
