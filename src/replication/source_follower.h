#pragma once

#include <memory>

#include "blobpool/statistics.h"
#include "refs/namespace.h"
#include "replication/peer_channel.h"
#include "replication/source_blobs.h"
#include "replication/table_filter.h"

namespace blobpool {

/// What the followers of all sources share.
struct FollowContext {
  Pool& pool;
  PeerChannel& channel;
  NamespaceMemory& memory;
  SourceBlobs& source_blobs;
  /// Limits the sources that are in memory whole, by get_scan_size().
  Semaphore& source_copies;
  ReplicationStatistics& statistics;
};

/// Applies one source's log to this member's namespace, during one of this member's epochs.
///
/// It first catches up with the source's head, as read from the bucket. Then it long-polls the
/// source, and returns to the bucket whenever that fails. However many parts wait, at most one
/// request for their proofs is pending.
class SourceFollower {
 public:
  SourceFollower(FollowContext context, std::shared_ptr<CommitQueue> commit_queue,
                 Registration source, TableFilter filter);

  /// Returns after stop(), at the end of the lease, or when the source is retired.
  Task<> run();
  void stop() { is_stopped_ = true; }

  [[nodiscard]] const TableFilter& get_filter() const { return filter_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] bool has_caught_up() const { return has_read_head_ && !awaited_write_id_; }
  /// Absent if the cursor was made with another filter.
  [[nodiscard]] std::optional<Sequence> get_cursor() const;
  /// Why it has not caught up.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  [[nodiscard]] FollowStatistics get_statistics() const;

 private:
  [[nodiscard]] Status check_active() const;
  [[nodiscard]] FollowCursor make_cursor(const LogCursor& position) const;

  Task<Status> poll_peer();
  Task<> poll_bucket();
  /// Accepts an unconfirmed batch that came from its holder, and starts a fence if one is due.
  void resolve_head(EffectiveHead& current);
  Task<Status> follow_head();
  Task<Status> resynchronize(const Head& head);
  /// Fails with `unproven` if only a resynchronization can get past the batch.
  Task<Status> apply_batch(Batch batch, Bytes encoded);
  /// Waits until the commit queue accepts what `resolve` returns, and applies it.
  Task<Status> apply_relink(Sequence sequence, Generation evidence,
                            std::function<Transaction()> resolve);

  FollowContext context_;
  Runtime& runtime_;
  std::shared_ptr<CommitQueue> commit_queue_;
  Registration source_;
  TableFilter filter_;
  std::uint64_t filter_checksum_;
  /// Empty if the source has no live holder that can be reached.
  std::string address_;
  Sequence uploaded_sequence_ = 0;
  TimePoint synchronized_at_;
  TimePoint bucket_poll_time_ = TimePoint::min();
  Duration bucket_poll_interval_{};
  std::optional<Error> error_;
  bool is_stopped_ = false;
  bool has_read_head_ = false;
  /// The first head that was read has an unconfirmed batch, which an earlier epoch may have shown.
  std::optional<std::uint64_t> awaited_write_id_;
  /// The head has an unconfirmed batch, or may soon need a fence.
  bool is_head_unresolved_ = false;
  bool is_peer_connected_ = false;
};

}  // namespace blobpool
