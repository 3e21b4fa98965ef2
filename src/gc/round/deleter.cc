#include "gc/round/deleter.h"

#include <algorithm>

#include "base/log.h"
#include "format/proto_conversion.h"

namespace blobpool::gc {
namespace {

// Amazon S3 takes up to about a second for a full batch.
constexpr std::size_t kBatchConcurrency = 16;
// About 6 s of attempts without any success.
constexpr int kMaxRefusalCount = 12;

/// Hands out the keys of a list in batches, at the pool's rate limit.
class BatchSource {
 public:
  BatchSource(Job& job, SharedState& shared, const proto::DeleteList& list)
      : job_(job), shared_(shared), keys_(list.keys()) {}

  /// Returns no keys at the end.
  Task<Result<std::vector<std::string>>> take_batch() {
    const auto permit = co_await turn_.acquire(1);
    CO_RETURN_IF_ERROR(job_.check_active());
    co_await runtime_.sleep_until(next_batch_time_);
    const std::uint64_t rate = shared_.get_cached().get_delete_rate_limit();
    const auto max_count =
        static_cast<std::ptrdiff_t>(std::min<std::uint64_t>(rate, kMaxDeleteKeyCount));
    const auto first_key = next_key_;
    next_key_ += std::min(max_count, keys_.end() - next_key_);
    next_batch_time_ =
        std::max(next_batch_time_, runtime_.get_time() - kMaxCatchUpTime) +
        from_seconds(static_cast<double>(next_key_ - first_key) / static_cast<double>(rate));
    co_return std::vector<std::string>(first_key, next_key_);
  }

 private:
  /// Keeps the delay of timers from lowering the rate.
  static constexpr Duration kMaxCatchUpTime = 10ms;

  Job& job_;
  SharedState& shared_;
  Runtime& runtime_ = job_.get_runtime();
  const google::protobuf::RepeatedPtrField<std::string>& keys_;
  google::protobuf::RepeatedPtrField<std::string>::const_iterator next_key_ = keys_.begin();
  TimePoint next_batch_time_ = runtime_.get_time();
  Semaphore turn_{runtime_, 1};
};

/// Repeats the keys that fail, and returns those that the store refuses persistently. One key that
/// a lock or a policy protects makes the reply for its whole batch `access_denied`.
Task<Result<std::vector<std::string>>> delete_keys(Job& job, std::vector<std::string> keys) {
  Backoff backoff(job.get_runtime(), 50ms, 1s);
  for (int refusal_count = 0; !keys.empty() && refusal_count < kMaxRefusalCount;) {
    Result<DeleteReply> reply = co_await job.send_request([&](RequestOptions options) {
      return job.get_pool().get_store().delete_objects(keys, options);
    });
    if (has_error(reply, ErrorCode::access_denied)) {
      log_event(LogLevel::warning, "gc_delete_refused", "{}", reply.error());
      co_return keys;
    }
    if (!reply) co_return std::unexpected(reply.error());
    if (reply->failed_keys.size() >= keys.size()) {
      ++refusal_count;
      co_await backoff.wait();
    }
    keys = std::move(reply->failed_keys);
  }
  if (!keys.empty()) log_event(LogLevel::warning, "gc_delete_refused", "key={}", keys.front());
  co_return keys;
}

bool is_blob_key(const std::string& key) { return key.starts_with("blobs/"); }

}  // namespace

const proto::PendingDeletes* find_due_deletes(const State& state) {
  for (const proto::PendingDeletes& deletes : state.collector.pending_deletes()) {
    if (deletes.refused_generation() < state.pool.generation) return &deletes;
  }
  return nullptr;
}

Task<Result<DeleteOutcome>> execute_deletes(Job& job, SharedState& shared,
                                            proto::PendingDeletes deletes) {
  const ContentKey list_key = read_message(deletes.list());
  const Result<proto::DeleteList> list =
      co_await job.read_message<proto::DeleteList>(ObjectType::delete_list, list_key);
  // A previous leader has deleted the list, which it does last.
  if (has_error(list, ErrorCode::not_found)) co_return DeleteOutcome::deleted;
  if (!list) {
    if (!is_unreadable_error(list.error())) co_return std::unexpected(list.error());
    log_event(LogLevel::error, "gc_damage", "a delete list is skipped: {}", list.error());
    co_return DeleteOutcome::unreadable;
  }

  BatchSource batches(job, shared, *list);
  DeleteOutcome outcome = DeleteOutcome::deleted;
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      job.get_runtime(), kBatchConcurrency, kBatchConcurrency, [&](std::size_t) -> Task<Status> {
        while (true) {
          CO_ASSIGN_OR_RETURN(std::vector<std::string> keys, co_await batches.take_batch());
          if (keys.empty()) co_return Status();
          CO_ASSIGN_OR_RETURN(keys, co_await delete_keys(job, std::move(keys)));
          // A later round lists the log and index objects again.
          if (std::ranges::any_of(keys, is_blob_key)) outcome = DeleteOutcome::refused;
        }
      }));
  // If the store refuses this, a later round finds the list.
  if (outcome == DeleteOutcome::deleted) {
    CO_RETURN_IF_ERROR(co_await delete_keys(job, {make_index_key(list_key)}));
  }
  co_return outcome;
}

void finish_deletes(const proto::PendingDeletes& deletes, DeleteOutcome outcome, State& state) {
  proto::CollectorState& collector = state.collector;
  const auto pending = std::ranges::find_if(collector.pending_deletes(), [&](const auto& other) {
    return read_message(other.list()) == read_message(deletes.list());
  });
  if (pending == collector.pending_deletes().end()) return;
  collector.mutable_pending_deletes()->erase(pending);
  if (outcome == DeleteOutcome::refused) {
    proto::PendingDeletes& refused = *collector.add_pending_deletes() = deletes;
    refused.set_refused_generation(state.pool.generation);
    refused.set_key_count(deletes.blob_count());
    return;
  }
  if (outcome == DeleteOutcome::unreadable) {
    collector.set_requested_full_generation(state.pool.generation + 1);
    return;
  }
  for (proto::RoundRecord& round : *collector.mutable_rounds()) {
    if (round.generation() != deletes.generation()) continue;
    round.set_deleted_blob_count(round.deleted_blob_count() + deletes.blob_count());
    round.set_deleted_bytes(round.deleted_bytes() + deletes.blob_bytes());
  }
}

}  // namespace blobpool::gc
