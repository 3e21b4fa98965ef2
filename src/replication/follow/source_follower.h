#pragma once

#include <memory>

#include "replication/follow/state_resynchronizer.h"

namespace blobpool {

/// Applies one source's log to this member's namespace, during one of this member's epochs.
///
/// It first catches up with the source's head, as read from the bucket. Then it long-polls the
/// source, and returns to the bucket whenever that fails. However many parts wait, at most one
/// request for their proofs is pending.
class SourceFollower {
 public:
  SourceFollower(const FollowContext& context, std::shared_ptr<CommitQueue> commit_queue,
                 Registration source, TableFilter filter);

  /// Returns after stop(), at the end of the lease, or when the source is retired.
  Task<> run();
  /// Marks the source as unreadable if catching up makes no progress for a lease TTL. The reads of
  /// a log have no deadline, because its size has no limit, and they continue.
  Task<> detect_stall();
  void stop() { applier_.stop(); }
  /// Reads the source's head at once, without waiting for the reply of a holder that was fenced.
  void request_head_read();

  [[nodiscard]] const TableFilter& get_filter() const { return applier_.get_filter(); }
  /// See RelinkApplier::set_filter().
  void set_filter(TableFilter filter) { applier_.set_filter(std::move(filter)); }
  [[nodiscard]] bool is_stopped() const { return applier_.is_stopped(); }
  /// True once the member has all that an earlier epoch can have shown from the source.
  [[nodiscard]] bool has_recovered_relinks() const;
  /// Like has_recovered_relinks(), but false during a divergence.
  [[nodiscard]] bool has_caught_up() const;
  /// True if it keeps failing to catch up, or has diverged. The member then refuses only this
  /// source's tables.
  [[nodiscard]] bool is_unreadable() const;
  /// True if it is unreadable with a permanent error.
  [[nodiscard]] bool is_damaged() const;
  /// False once the member's head is known to reflect no transaction that the source has lost.
  [[nodiscard]] bool may_have_lost_transactions() const;
  /// Empty if the source has no live holder that can be reached.
  [[nodiscard]] const std::string& get_address() const { return address_; }
  /// Absent if the cursor was made with another filter.
  [[nodiscard]] std::optional<Sequence> get_cursor() const;
  /// Why it has not caught up.
  [[nodiscard]] const std::optional<Error>& get_error() const {
    return applier_.get_divergence() ? applier_.get_divergence() : error_;
  }
  [[nodiscard]] FollowStatistics get_statistics() const;
  /// Whether the source has ever had `table`. The first call may load the source's summary.
  Task<Result<bool>> has_table(std::string table);

 private:
  struct AwaitedBatch {
    std::uint64_t write_id = 0;
    Sequence last_sequence = 0;
  };

  Task<Result<Bytes>> call_holder(Bytes request, TimePoint deadline);
  Task<Status> poll_peer();
  Task<> poll_bucket();
  /// Accepts an unconfirmed batch that came from its holder, and starts a fence if one is due.
  void resolve_head(EffectiveHead& current);
  Task<Status> follow_head();
  Task<Status> apply_head(const Head& head);

  FollowContext context_;
  Runtime& runtime_;
  Registration source_;
  RelinkApplier applier_;
  StateResynchronizer resynchronizer_{context_, source_, applier_};
  std::string address_;
  Sequence uploaded_sequence_ = 0;
  TimePoint synchronized_at_;
  TimePoint bucket_poll_time_ = TimePoint::min();
  Duration bucket_poll_interval_{};
  std::optional<Error> error_;
  std::size_t failure_count_ = 0;
  bool is_stalled_ = false;
  bool has_read_head_ = false;
  /// The applier's source tables include those from before this object's first transaction.
  bool has_loaded_tables_ = false;
  Semaphore table_load_mutex_{runtime_, 1};
  /// The first head that was read has an unconfirmed batch, which an earlier epoch may have shown.
  std::optional<AwaitedBatch> awaited_batch_;
  /// The head has an unconfirmed batch, or may soon need a fence.
  bool is_head_unresolved_ = false;
  bool is_peer_connected_ = false;
  bool is_head_read_requested_ = false;
  /// What run() waits for: the holder's reply, or else only an interruption.
  Future<Result<Bytes>> reply_{runtime_};
};

}  // namespace blobpool
