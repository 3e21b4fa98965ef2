#include "gc/deleter.h"

#include <algorithm>

#include "format/proto_conversion.h"

namespace blobpool::gc {
namespace {

// Amazon S3 takes up to about a second for a full batch.
constexpr std::size_t kBatchConcurrency = 16;

/// Repeats the keys that fail, for as long as some succeed.
Task<Status> delete_keys(Job& job, std::vector<std::string> keys) {
  while (!keys.empty()) {
    CO_RETURN_IF_ERROR(co_await job.send_request([&](RequestOptions options) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(DeleteReply reply,
                          co_await job.get_pool().get_store().delete_objects(keys, options));
      if (reply.failed_keys.size() >= keys.size()) {
        co_return make_error(ErrorCode::storage_unavailable, "the store did not delete key={}",
                             keys.front());
      }
      keys = std::move(reply.failed_keys);
      co_return Status();
    }));
  }
  co_return Status();
}

}  // namespace

Task<Status> execute_deletes(Job& job, SharedState& shared, proto::PendingDeletes deletes) {
  Runtime& runtime = job.get_runtime();
  const ContentKey list_key = read_message(deletes.list());
  const Result<proto::DeleteList> list =
      co_await job.read_message<proto::DeleteList>(ObjectType::delete_list, list_key);
  // A previous leader has deleted the list, which it does last.
  if (has_error(list, ErrorCode::not_found)) co_return Status();
  if (!list) co_return std::unexpected(list.error());

  auto next_key = list->keys().begin();
  TimePoint next_batch_time = runtime.get_time();
  Semaphore turn(runtime, 1);
  const auto take_batch = [&]() -> Task<std::vector<std::string>> {
    const auto permit = co_await turn.acquire(1);
    if (next_key == list->keys().end() || !job.check_active()) co_return std::vector<std::string>();
    co_await runtime.sleep_until(next_batch_time);
    const std::uint64_t rate = shared.get_cached().get_delete_rate_limit();
    const auto count =
        static_cast<std::ptrdiff_t>(std::min<std::uint64_t>(rate, kMaxDeleteKeyCount));
    const auto first_key = next_key;
    next_key += std::min(count, list->keys().end() - next_key);
    const double duration = static_cast<double>(next_key - first_key) / static_cast<double>(rate);
    next_batch_time = std::max(next_batch_time, runtime.get_time() - 10ms) + from_seconds(duration);
    co_return std::vector<std::string>(first_key, next_key);
  };
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      runtime, kBatchConcurrency, kBatchConcurrency, [&](std::size_t) -> Task<Status> {
        while (next_key != list->keys().end()) {
          CO_RETURN_IF_ERROR(job.check_active());
          CO_RETURN_IF_ERROR(co_await delete_keys(job, co_await take_batch()));
        }
        co_return Status();
      }));
  co_await runtime.sleep_until(next_batch_time);
  co_return co_await delete_keys(job, {make_index_key(list_key)});
}

void finish_deletes(const proto::PendingDeletes& deletes, bool was_executed, State& state) {
  proto::CollectorState& collector = state.collector;
  const auto pending = std::ranges::find_if(collector.pending_deletes(), [&](const auto& other) {
    return read_message(other.list()) == read_message(deletes.list());
  });
  if (pending == collector.pending_deletes().end()) return;
  collector.mutable_pending_deletes()->erase(pending);
  if (!was_executed) {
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
