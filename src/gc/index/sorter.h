#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <utility>
#include <vector>

#include "base/when_all.h"
#include "gc/index/shard_io.h"

namespace blobpool::gc {

/// Sorts `records`, and adds up those that have the same identity.
template <IndexRecord Record>
void sort_and_combine(std::vector<Record>& records) {
  if (records.empty()) return;
  // Two integers decide most comparisons, without a call to memcmp.
  const auto get_prefix = [](const Record& record) {
    const ContentKey& key = record.get_shard_key();
    return __uint128_t{key.generation} << 64U | boost::endian::load_big_u64(key.hash.bytes.data());
  };
  boost::sort::pdqsort(records.begin(), records.end(), [&](const auto& left, const auto& right) {
    if (get_prefix(left) != get_prefix(right)) return get_prefix(left) < get_prefix(right);
    return left.get_identity() < right.get_identity();
  });
  auto last = records.begin();
  for (auto next = last + 1; next != records.end(); ++next) {
    if (next->get_identity() == last->get_identity()) {
      last->add_change(*next);
    } else {
      *++last = *next;
    }
  }
  records.erase(last + 1, records.end());
}

/// An external merge sort, whose runs are index objects.
template <IndexRecord Record>
class Sorter {
 public:
  explicit Sorter(IndexStore& store) : store_(store), spill_lock_(job_.get_runtime(), 1) {}

  /// May be called concurrently. Waits while one buffer is full and another is being written.
  Task<Status> add_records(std::vector<Record> records) {
    const auto is_full = [&] {
      return buffered_count_ > 0 && buffered_count_ + records.size() > capacity_;
    };
    while (is_full()) {
      const auto permit = co_await spill_lock_.acquire(1);
      if (is_full()) CO_RETURN_IF_ERROR(co_await spill_buffer());
    }
    buffered_count_ += records.size();
    store_.add_processed_size(records.size() * sizeof(Record));
    if (!buffer_.empty() && buffer_.back().size() + records.size() <= kMaxCopiedRecordCount) {
      buffer_.back().append_range(records);
    } else {
      buffer_.push_back(std::move(records));
    }
    co_return Status();
  }

  void add_run(IndexRun run) { runs_.push_back(std::move(run)); }

  /// Writes the buffer out, so that get_runs() covers every record.
  Task<Status> spill_buffer() {
    if (buffered_count_ == 0) co_return Status();
    std::vector<Record> records = co_await take_buffer();
    job_.get_runtime().record_probe("gc_sorter_spill");
    co_await job_.offload([&] { sort_and_combine(records); });
    IndexRun run;
    CO_RETURN_IF_ERROR(co_await write_shards<Record>(store_, records, run));
    runs_.push_back(std::move(run));
    co_await job_.free_buffer(std::move(records));
    co_return Status();
  }

  [[nodiscard]] const std::vector<IndexRun>& get_runs() const { return runs_; }

  /// An upper bound, because records may still combine.
  [[nodiscard]] std::uint64_t get_record_count() const {
    std::uint64_t record_count = buffered_count_;
    for (const IndexRun& run : runs_) record_count += run.get_record_count();
    return record_count;
  }

  /// Visits windows that cover all keys, and leaves the sorter empty.
  Task<Status> merge_records(WindowVisitor<Record> visit) {
    while (runs_.size() > job_.get_tuning().max_merge_run_count) {
      CO_RETURN_IF_ERROR(co_await merge_oldest_runs());
    }
    std::vector<Record> records = co_await take_buffer();
    co_return co_await merge_runs(std::exchange(runs_, {}), std::move(records), visit);
  }

 private:
  /// Larger additions are concatenated on a worker, because of the page faults.
  static constexpr std::size_t kMaxCopiedRecordCount = 1024;

  Task<std::vector<Record>> take_buffer() {
    return job_.offload(
        [pieces = std::exchange(buffer_, {}), count = std::exchange(buffered_count_, 0)]() mutable {
          std::vector<Record> records;
          records.reserve(count);
          for (std::vector<Record>& piece : pieces) records.append_range(std::exchange(piece, {}));
          return records;
        });
  }

  /// Replaces as many runs by one as a merge can take, or as make the rest fit into one merge.
  Task<Status> merge_oldest_runs() {
    job_.get_runtime().record_probe("gc_sorter_extra_pass");
    const std::size_t max_count = job_.get_tuning().max_merge_run_count;
    const auto count =
        static_cast<std::ptrdiff_t>(std::min(max_count, runs_.size() - max_count + 1));
    std::vector<IndexRun> oldest(runs_.begin(), runs_.begin() + count);
    runs_.erase(runs_.begin(), runs_.begin() + count);
    IndexRun& merged = runs_.emplace_back();
    co_return co_await merge_runs(
        std::move(oldest), {}, [&](KeyRange, std::vector<Record>& window) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await write_shards<Record>(store_, window, merged));
          co_return Status();
        });
  }

  /// Shards are read in the order of their first keys, so every record before the first key of the
  /// next unread shard is final. At most about one shard per run stays `pending`. The next window
  /// is read and sorted during a visit.
  Task<Status> merge_runs(std::vector<IndexRun> runs, std::vector<Record> pending,
                          WindowVisitor<Record> visit) {
    const std::size_t window_size = std::max(job_.get_tuning().window_shard_count, runs.size());
    std::vector<IndexShard> shards;
    for (const IndexRun& run : runs) shards.append_range(run.shards);
    std::ranges::stable_sort(shards, {}, &IndexShard::first_key);
    std::span<const IndexShard> unread = shards;
    KeyRange range{.end = ContentKey()};
    std::vector<Record> window;
    const auto read_window = [&]() -> Task<Status> {
      const std::size_t count = std::min(unread.size(), window_size);
      CO_RETURN_IF_ERROR(co_await read_shards(store_, unread.first(count), pending));
      unread = unread.subspan(count);
      range = {*range.end, unread.empty() ? std::nullopt : std::optional(unread.front().first_key)};
      window = std::exchange(pending, {});
      co_await job_.offload([&] {
        sort_and_combine(window);
        if (!range.end) return;
        const std::size_t final_count = count_records_before(window, *range.end);
        pending.assign_range(std::span(window).subspan(final_count));
        window.resize(final_count);
      });
      co_return Status();
    };
    const auto visit_window = [&](KeyRange keys, std::vector<Record> records) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await visit(keys, records));
      co_await job_.free_buffer(std::move(records));
      co_return Status();
    };
    CO_RETURN_IF_ERROR(co_await read_window());
    while (range.end) {
      CO_RETURN_IF_ERROR(co_await when_all(
          job_.get_runtime(), visit_window(range, std::exchange(window, {})), read_window()));
    }
    co_return co_await visit_window(range, std::move(window));
  }

  IndexStore& store_;
  Job& job_ = store_.get_job();
  std::size_t capacity_ = job_.get_tuning().sort_buffer_size / sizeof(Record) + 1;
  Semaphore spill_lock_;
  std::vector<std::vector<Record>> buffer_;
  std::size_t buffered_count_ = 0;
  std::vector<IndexRun> runs_;
};

}  // namespace blobpool::gc
