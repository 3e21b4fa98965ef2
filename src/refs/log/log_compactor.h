#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "refs/head/lease.h"
#include "refs/limits.h"
#include "refs/state/namespace_memory.h"

namespace blobpool {

/// Keeps a head small and its namespace quick to load. Three jobs run in the background: they spill
/// inline batches to a segment, merge segments, and write checkpoints. Their results go into the
/// next head write, so compaction costs no head write of its own.
class LogCompactor : public std::enable_shared_from_this<LogCompactor> {
 public:
  LogCompactor(Pool& pool, NamespaceMemory& memory, std::shared_ptr<const Lease> lease,
               const LogLimits& limits)
      : pool_(pool), memory_(memory), lease_(std::move(lease)), limits_(limits) {}

  /// Installs finished results in the next version of the head, and trims its log.
  void edit_head(Head& next);
  /// Counts confirmed bytes of the member's own transactions, as opposed to relinks.
  void add_own_size(std::uint64_t size) { own_size_ += size; }
  /// Starts the jobs that the lease's head needs. Call it after each confirmed write.
  void start_jobs();
  /// Spills the inline batches of `head`, if they are large enough. Its last batch may be
  /// unconfirmed, and then leaves the head one write sooner.
  void start_spill(const Head& head);
  /// Makes the next head start from `checkpoint`, without the damaged log that it covers.
  void replace_checkpoint(Checkpoint checkpoint) { replacement_ = std::move(checkpoint); }

 private:
  /// Changes a head, unless the result has become obsolete.
  using HeadEdit = std::function<void(Head&)>;
  struct Job {
    bool is_running = false;
    HeadEdit result;

    [[nodiscard]] bool is_idle() const { return !is_running && !result; }
  };

  struct SpillJob : Job {
    Sequence first_sequence = 0;
    Sequence last_sequence = 0;
  };

  void start_job(Job& job, Task<Result<HeadEdit>> work);
  Task<Result<HeadEdit>> merge_entries(std::vector<LogEntry> entries, RequestClass request_class);
  Task<Result<HeadEdit>> make_checkpoint();
  Task<Result<HeadEdit>> adopt_checkpoint();

  [[nodiscard]] std::vector<LogEntry> select_entries_to_spill(const Head& head) const;
  [[nodiscard]] std::vector<LogEntry> select_entries_to_merge() const;
  [[nodiscard]] bool needs_checkpoint() const;
  void trim_log(Head& head) const;

  Pool& pool_;
  NamespaceMemory& memory_;
  std::shared_ptr<const Lease> lease_;
  LogLimits limits_;
  std::list<SpillJob> spill_jobs_;
  Job merge_job_;
  Job checkpoint_job_;
  Job adoption_job_;
  std::uint64_t own_size_ = 0;
  /// The head's sequence at the previous call of start_jobs(), and when it last grew.
  Sequence sequence_ = 0;
  TimePoint growth_time_;
  /// The next checkpoint then borrows no runs, which gives it one more generation.
  bool was_checkpoint_late_ = false;
  std::optional<Checkpoint> replacement_;
};

/// The bytes of the batches that `head` holds inline.
std::uint64_t get_inline_log_size(const Head& head);

}  // namespace blobpool
