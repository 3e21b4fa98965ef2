#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <type_traits>

#include "base/concurrency.h"
#include "blobpool/maintenance.h"
#include "format/envelope.h"
#include "format/index.h"
#include "gc/index/scratch_file.h"
#include "gc/tuning.h"
#include "pool/pool.h"

namespace blobpool::gc {

/// Round `generation` frees what was last seen before this generation.
constexpr Generation get_window_start(Generation generation) {
  return std::max(generation, kEvidenceWindow) - kEvidenceWindow;
}

/// True if an object is unreadable, or is missing from a log, so that no retry helps.
bool is_unreadable_error(const Error& error);

/// For a single request, as opposed to a Job's.
RequestOptions make_request_options(Pool& pool,
                                    RequestClass request_class = RequestClass::metadata);

struct JobOptions {
  /// The generation under which the job writes index objects to the bucket. Without one it writes
  /// them to a temporary file, and so changes nothing.
  std::optional<Generation> write_generation;
  /// An error ends the job at its next request.
  std::function<Status()> check_active;
  ProgressObserver observe_progress;
};

/// The context of one long operation, such as a round or a check: its requests, its index objects,
/// its cancellation and its progress.
class Job {
 public:
  Job(Pool& pool, const CollectorTuning& tuning, JobOptions options)
      : pool_(pool), tuning_(tuning), options_(std::move(options)) {}

  [[nodiscard]] Pool& get_pool() const { return pool_; }
  [[nodiscard]] Runtime& get_runtime() const { return pool_.get_runtime(); }
  [[nodiscard]] const CollectorTuning& get_tuning() const { return tuning_; }
  [[nodiscard]] Status check_active() const;

  template <typename Function>
  auto offload(Function function) const {
    return get_runtime().offload(std::move(function), WorkerPool::background);
  }

  /// Freeing a large buffer takes tens of milliseconds, which the runtime's thread cannot spare.
  template <typename Buffer>
  Task<> free_buffer(Buffer buffer) const {
    co_await offload([&] { const Buffer freed = std::move(buffer); });
  }
  /// Returns the allocator's free memory to the system, if the job has read many index objects.
  Task<> release_memory();

  void begin_phase(std::string phase, std::uint64_t total_count = 0);
  void add_progress(std::uint64_t done_count);

  /// For a call that makes many requests: each is then bounded by the scheduler's own timeout.
  static constexpr RequestOptions kBulkOptions{RequestClass::background};

  /// Returns `co_await send(options)`, a Result. The scheduler gives a request up when its retry
  /// budget is exhausted; a job of millions of requests waits for the store instead, for a while.
  template <typename Send>
  auto send_request(Send send) -> std::invoke_result_t<Send, RequestOptions> {
    const RequestOptions options = make_request_options(pool_, RequestClass::background);
    Backoff backoff(get_runtime(), 100ms, 2s);
    while (true) {
      CO_RETURN_IF_ERROR(check_active());
      auto result = co_await send(options);
      if (result || !result.error().is_transient()) co_return result;
      co_await backoff.wait(options.deadline);
      if (get_runtime().get_time() >= options.deadline) co_return result;
    }
  }

  Task<Result<ContentKey>> write_object(Bytes content);
  /// Verifies the content against its key. An error names the key.
  Task<Result<Bytes>> read_object(ContentKey key);

  template <typename Message>
  Task<Result<ContentKey>> write_message(ObjectType type, Message message) {
    co_return co_await write_object(co_await offload(
        [&] { return seal_envelope(type, Message(std::move(message)), Compression::zstd); }));
  }

  template <typename Message>
  Task<Result<Message>> read_message(ObjectType type, ContentKey key) {
    CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object(key));
    Message message;
    CO_RETURN_IF_ERROR(co_await offload([&] { return open_envelope(type, content, message); }));
    co_return message;
  }

  Task<Result<IndexRoot>> read_index_root(const proto::PublishedIndex& index);

  /// Visits each page of the keys that start with `prefix`, from `start_after` until a key that is
  /// not less than a non-empty `end`.
  Task<Status> list_objects(std::string prefix, std::string start_after, std::string end,
                            std::function<Task<Status>(std::vector<ListedObject>)> visit);

 private:
  Task<Result<ContentKey>> write_scratch_object(Hash hash, Bytes content);

  Pool& pool_;
  const CollectorTuning& tuning_;
  JobOptions options_;
  Progress progress_;
  std::uint64_t read_size_ = 0;
  std::unique_ptr<ScratchFile> scratch_file_;
  std::uint64_t scratch_size_ = 0;
  std::map<ContentKey, ByteRange> scratch_objects_;
};

}  // namespace blobpool::gc
