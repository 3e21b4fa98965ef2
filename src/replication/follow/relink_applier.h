#pragma once

#include <list>
#include <memory>

#include "blobpool/statistics.h"
#include "refs/namespace.h"
#include "replication/follow/source_blobs.h"
#include "replication/follow/table_comparison.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

/// A resynchronization in progress. Its source follows others, so it brings their logs as well.
struct PendingComparison {
  /// Those of the source's cursors that have the filter of the comparison.
  std::vector<FollowCursor> cursors;
  Future<bool> has_succeeded;
};

/// What the followers of all sources share.
struct FollowContext {
  Pool& pool;
  PeerChannel& channel;
  NamespaceMemory& memory;
  SourceBlobs& source_blobs;
  /// Limits the sources that are in memory whole, by get_scan_size().
  Semaphore& source_copies;
  ReplicationStatistics& statistics;
  /// Called before a retired head is applied. It stops the source's follower if that has a rule
  /// which may be newer than the retirement.
  std::function<void(NamespaceId)> observe_retirement;
  std::shared_ptr<std::list<PendingComparison>> comparisons =
      std::make_shared<std::list<PendingComparison>>();
};

/// Turns one source's batches and states into this member's relinks, during one epoch.
class RelinkApplier {
 public:
  /// `filter` is made of the follow rules that were added up to `rule_sequence`.
  RelinkApplier(FollowContext context, std::shared_ptr<CommitQueue> commit_queue,
                NamespaceId source, TableFilter filter, Sequence rule_sequence);

  void stop() { *is_stopped_ = true; }
  [[nodiscard]] bool is_stopped() const { return *is_stopped_; }
  /// Fails after stop() and at the end of the lease, as every operation below then does.
  [[nodiscard]] Status check_active() const;

  [[nodiscard]] const TableFilter& get_filter() const { return filter_; }
  [[nodiscard]] FollowCursor get_cursor() const;
  /// False if the cursor was made with another filter.
  [[nodiscard]] bool is_cursor_valid() const {
    return get_cursor().filter_checksum == filter_checksum_;
  }

  /// Catches up with a head from the bucket. Returns false if it has to wait for the source's
  /// holder to reissue its refs after a rollback.
  Task<Result<bool>> apply_head(const EffectiveHead& current);
  /// Fails with `conflict` if the batch is of another history, and with `unproven` if only a
  /// resynchronization can get past it.
  Task<Status> apply_batch(Batch batch, Bytes encoded);

 private:
  [[nodiscard]] const NamespaceState& get_own_state() const { return context_.memory.get_state(); }
  [[nodiscard]] FollowCursor make_cursor(const LogCursor& position) const;

  /// Waits until this member's head names the source, which keeps it from being collected, and the
  /// rules under which a later holder must recover what this one shows.
  Task<Status> record_source(const Head& head);
  /// Moves the cursor as far as another source's comparison in progress brings it. False if none
  /// does.
  Task<Result<bool>> inherit_cursor(const Head& head);
  Task<Status> resynchronize(const Head& head);
  Task<Status> merge_state(const Head& head);
  [[nodiscard]] std::set<std::string> list_new_dependencies(const Transaction& transaction) const;
  /// After a crash, this tells which tables to refuse if the source is unreadable.
  Task<Status> commit_dependencies(std::set<std::string> tables);
  /// True if the transaction attaches a state of another source that this member has already
  /// merged.
  [[nodiscard]] bool is_known_attachment(const Transaction& transaction) const;
  Task<Status> load_nodes(std::span<const Transaction> transactions);
  /// False if the origin may be newer than the pool's cached state. Reads could then not tell a
  /// member that has been created again from its predecessor.
  [[nodiscard]] bool is_origin_known(NamespaceId origin) const;
  Task<Status> look_up_origin(NamespaceId origin);
  Task<Status> apply_transaction(Transaction transaction, FollowCursor cursor, Generation evidence);
  /// Waits until the commit queue accepts the resolved change, and applies it. Fails with
  /// `precondition_failed` unless the comparison is current.
  Task<Status> apply_relink(const Comparison& change, FollowCursor cursor, Generation evidence);

  FollowContext context_;
  Runtime& runtime_;
  std::shared_ptr<CommitQueue> commit_queue_;
  NamespaceId source_;
  TableFilter filter_;
  std::uint64_t filter_checksum_;
  Sequence rule_sequence_;
  /// Includes those that the pool has forgotten.
  std::set<NamespaceId> looked_up_origins_;
  /// A node has been missing in the last call of load_nodes(), or since.
  bool lacks_nodes_ = true;
  std::shared_ptr<bool> is_stopped_ = std::make_shared<bool>();
};

}  // namespace blobpool
