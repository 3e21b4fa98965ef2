#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "blobpool/statistics.h"
#include "refs/commit/open_batch.h"
#include "refs/head/lease.h"
#include "refs/log/log_compactor.h"

namespace blobpool {

struct CommittedRef {
  /// Empty if there is no such part.
  RefList refs;
  Generation evidence = 0;
};

/// The group-commit queue in front of a head, for one epoch.
///
/// One batch is in flight, and the next batch takes all that has queued meanwhile, so a slow
/// store makes batches larger, not writes more frequent. Every write renews the lease.
class CommitQueue : public std::enable_shared_from_this<CommitQueue> {
 public:
  /// `memory` is at the lease's head. `statistics` accumulates over epochs.
  CommitQueue(Pool& pool, NamespaceMemory& memory, std::shared_ptr<Lease> lease,
              const LogLimits& limits, NamespaceStatistics& statistics);

  /// Writes heads until the lease ends, or until the commit queue has drained, and then fails what
  /// is left.
  Task<Status> run();
  /// Refuses further requests and relinks. run() returns once it has committed the others, or at
  /// `deadline`.
  void begin_drain(TimePoint deadline);
  /// Makes the commit queue look for work, as after a change of the pool's generation.
  void notify_work() { work_arrived_.notify_all(); }

  [[nodiscard]] Lease& get_lease() const { return *lease_; }
  [[nodiscard]] PinSet& get_pins() const { return *pins_; }
  [[nodiscard]] LogCompactor& get_compactor() const { return *compactor_; }
  [[nodiscard]] const LogLimits& get_limits() const { return limits_; }
  [[nodiscard]] std::size_t get_depth() const { return queue_.size(); }

  /// Returns when the request is durable. Every error but `outcome_unknown` means no effect.
  Task<Result<CommitOutcome>> commit(QueuedRequest request);

  /// Looks a part up. If a pending relink has changed it, commits that relink first.
  Task<Result<CommittedRef>> find_committed_ref(RefName name);

  /// False if the relink must wait for a change of the memory: the queue of relinks is full, or an
  /// unconfirmed transaction of this member has used one of its names or skips versions.
  [[nodiscard]] bool can_apply_relink(const Transaction& transaction) const;
  /// Makes the relink visible at once, and commits it with the next batch, within 2 s.
  void apply_relink(PendingRelink relink);

 private:
  [[nodiscard]] Status check_admission(const QueuedRequest& request) const;
  /// Waits until each blob of `request` is stored, or has space in the head.
  Task<Status> reserve_carried_blobs(const QueuedRequest& request);
  [[nodiscard]] std::uint64_t get_max_carried_size() const;
  Task<Result<CommitOutcome>> queue_commit(std::shared_ptr<QueuedCommit> commit);
  CommitList::iterator dequeue_commit(CommitList::iterator commit, CommitList& destination);

  [[nodiscard]] bool is_relink_queue_full() const;
  [[nodiscard]] bool is_generation_behind() const;
  [[nodiscard]] TimePoint get_relink_commit_time() const;
  [[nodiscard]] TimePoint get_queue_commit_time() const;
  [[nodiscard]] bool is_drained() const;
  void open_batch();
  [[nodiscard]] bool can_inline_batch(std::uint64_t size) const;
  bool try_inline_segment(const Bytes& segment);
  Task<> load_nodes(std::shared_ptr<QueuedCommit> commit);
  Task<> store_batch();
  Task<Status> write_head();
  Status confirm_batch();
  void fail_commits(const Error& cause);

  Pool& pool_;
  Runtime& runtime_;
  NamespaceMemory& memory_;
  std::shared_ptr<Lease> lease_;
  LogLimits limits_;
  NamespaceStatistics& statistics_;
  std::shared_ptr<PinSet> pins_;
  std::shared_ptr<LogCompactor> compactor_;
  Condition work_arrived_;
  CommitList queue_;
  /// The latest time at which the queued requests enter a batch, if the commit queue is idle.
  TimePoint queue_deadline_;
  TimePoint last_queued_at_;
  absl::flat_hash_map<std::string, std::size_t> queued_counts_by_table_;
  std::optional<OpenBatch> open_batch_;
  /// The head's last batch has an older generation, so the collector waits for the next write.
  bool is_blocking_barrier_ = false;
  TimePoint drain_deadline_ = kNoDeadline;
};

}  // namespace blobpool
