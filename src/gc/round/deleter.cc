#include "gc/round/deleter.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "format/proto_conversion.h"
#include "gc/index/index_store.h"

namespace blobpool::gc {
namespace {

// Amazon S3 takes up to about a second for a full batch.
constexpr std::size_t kBatchConcurrency = 16;
// About 6 s of attempts without any success.
constexpr int kMaxRefusalCount = 12;

// Keeps the delay of timers from lowering the rate.
constexpr Duration kMaxCatchUpTime = 10ms;

bool is_blob_key(const std::string& key) { return key.starts_with("blobs/"); }

/// In the order of the index, all keys of a batch would be charged to one prefix. The end of a key
/// is a hash, so sorting by it spreads each batch over all prefixes.
std::vector<std::string> interleave_prefixes(proto::DeleteList list) {
  constexpr std::size_t kSuffixSize = 8;
  auto keys = *list.mutable_keys() | std::views::as_rvalue | std::ranges::to<std::vector>();
  std::ranges::stable_sort(keys, {}, [](std::string_view key) {
    return key.substr(key.size() - std::min(key.size(), std::size_t{kSuffixSize}));
  });
  return keys;
}

/// Deletes keys in concurrent, paced batches.
class BatchDeleter {
 public:
  BatchDeleter(Job& job, SharedState& shared, DeleteRate& rate)
      : job_(job), shared_(shared), rate_(rate) {}

  /// Returns `refused` only for a blob: a later round lists the log and index objects again.
  Task<Result<DeleteOutcome>> delete_keys(std::vector<std::string> keys) {
    keys_ = std::move(keys);
    DeleteOutcome outcome = DeleteOutcome::deleted;
    CO_RETURN_IF_ERROR(co_await run_in_parallel(
        runtime_, kBatchConcurrency, kBatchConcurrency, [&](std::size_t) -> Task<Status> {
          while (!keys_.empty()) {
            CO_ASSIGN_OR_RETURN(Batch batch, co_await take_batch());
            CO_ASSIGN_OR_RETURN(const auto refused_keys, co_await delete_batch(std::move(batch)));
            if (std::ranges::any_of(refused_keys, is_blob_key)) outcome = DeleteOutcome::refused;
          }
          co_return Status();
        }));
    co_return outcome;
  }

 private:
  struct Batch {
    std::vector<std::string> keys;
    double cost = 0;
  };

  /// Returns no keys at the end.
  Task<Result<Batch>> take_batch() {
    const auto permit = co_await turn_.acquire(1);
    CO_RETURN_IF_ERROR(job_.check_active());
    Batch batch;
    if (keys_.empty()) co_return batch;
    co_await runtime_.sleep_until(next_batch_time_);
    const std::uint64_t limit = shared_.get_cached()->get_delete_rate_limit();
    while (!keys_.empty() &&
           batch.keys.size() < std::min<std::uint64_t>(limit, kMaxDeleteKeyCount) &&
           batch.cost < rate_.get_max_batch_cost()) {
      batch.cost += DeleteRate::get_key_cost(keys_.back());
      batch.keys.push_back(std::move(keys_.back()));
      keys_.pop_back();
    }
    const double seconds =
        std::max(static_cast<double>(batch.keys.size()) / static_cast<double>(limit),
                 batch.cost / rate_.get_rate());
    next_batch_time_ =
        std::max(next_batch_time_, runtime_.get_time() - kMaxCatchUpTime) + from_seconds(seconds);
    co_return batch;
  }

  /// Repeats the keys that fail, and returns those that the store refuses persistently. One key
  /// that a lock or a policy protects makes the reply for its whole batch `access_denied`.
  Task<Result<std::vector<std::string>>> delete_batch(Batch batch) {
    std::vector<std::string>& keys = batch.keys;
    Backoff backoff(runtime_, 50ms, 1s);
    for (int refusal_count = 0; !keys.empty() && refusal_count < kMaxRefusalCount;) {
      Result<DeleteReply> reply = co_await job_.send_request(
          [&](RequestOptions options) { return delete_under_lease(keys, options); });
      if (has_error(reply, ErrorCode::access_denied)) {
        log_event(LogLevel::warning, "gc_delete_refused", "{}", reply.error());
        co_return keys;
      }
      adapt_rate(reply, std::exchange(batch.cost, 0));
      if (!reply) co_return std::unexpected(reply.error());
      const bool has_progress = reply->failed_keys.size() < keys.size();
      if (!has_progress) ++refusal_count;
      keys = std::move(reply->failed_keys);
      if (!has_progress || (reply->is_throttled && !keys.empty())) co_await backoff.wait();
    }
    if (!keys.empty()) log_event(LogLevel::warning, "gc_delete_refused", "key={}", keys.front());
    co_return keys;
  }

  /// A pause, or a successor, takes the expiry of the collector's lease for the end of its deletes.
  Task<Result<DeleteReply>> delete_under_lease(std::vector<std::string> keys,
                                               RequestOptions options) {
    const std::int64_t expires_at_ms = shared_.get_cached()->collector.lease().expires_at_ms();
    options.deadline = shared_.to_local_time(expires_at_ms, options.deadline - runtime_.get_time());
    if (options.deadline <= runtime_.get_time()) {
      co_return make_error(ErrorCode::storage_unavailable,
                           "the collector has not renewed its lease with expires_at_ms={}",
                           expires_at_ms);
    }
    co_return co_await job_.get_pool().get_store().delete_objects(std::move(keys), options);
  }

  void adapt_rate(const Result<DeleteReply>& reply, double cost) {
    if (reply && !reply->is_throttled) {
      rate_.record_success(cost,
                           static_cast<double>(shared_.get_cached()->get_delete_rate_limit()));
    } else if (reply || reply.error().is_transient()) {
      rate_.record_throttling(runtime_.get_time());
    }
  }

  Job& job_;
  SharedState& shared_;
  DeleteRate& rate_;
  Runtime& runtime_ = job_.get_runtime();
  /// Those that no batch has taken yet.
  std::vector<std::string> keys_;
  TimePoint next_batch_time_ = runtime_.get_time();
  Semaphore turn_{runtime_, 1};
};

}  // namespace

const proto::PendingDeletes* find_due_deletes(const State& state) {
  for (const proto::PendingDeletes& deletes : state.collector.pending_deletes()) {
    const bool is_held = std::ranges::any_of(state.collector.delete_holds(), [&](const auto& hold) {
      return deletes.generation() > hold.generation();
    });
    if (!is_held && deletes.refused_generation() < state.pool.generation) return &deletes;
  }
  return nullptr;
}

Task<Result<DeleteOutcome>> execute_deletes(Job& job, SharedState& shared, DeleteRate& rate,
                                            proto::PendingDeletes deletes) {
  const ContentKey list_key = read_message(deletes.list());
  IndexStore store(job);
  Result<proto::DeleteList> list =
      co_await store.read_message<proto::DeleteList>(ObjectType::delete_list, list_key);
  // A previous leader has deleted the list, which it does last.
  if (has_error(list, ErrorCode::not_found)) co_return DeleteOutcome::deleted;
  if (!list) {
    if (!is_unreadable_error(list.error())) co_return std::unexpected(list.error());
    log_event(LogLevel::error, "gc_damage", "a delete list is skipped: {}", list.error());
    co_return DeleteOutcome::unreadable;
  }

  BatchDeleter deleter(job, shared, rate);
  std::vector<std::string> keys =
      co_await job.offload([&] { return interleave_prefixes(*std::move(list)); });
  CO_ASSIGN_OR_RETURN(const DeleteOutcome outcome, co_await deleter.delete_keys(std::move(keys)));
  // If the store refuses this, a later round finds the list.
  if (outcome == DeleteOutcome::deleted) {
    CO_RETURN_IF_ERROR(co_await deleter.delete_keys({make_index_key(list_key)}));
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
