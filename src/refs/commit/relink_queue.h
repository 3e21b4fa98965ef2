#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>
#include <set>

#include "blobpool/time.h"
#include "format/log.h"

namespace blobpool {

/// A transaction of a follower that readers already see, but that is not durable yet. The source's
/// log makes it recoverable, so many of them can share one head write.
struct PendingRelink {
  Transaction transaction;
  /// A generation in which the source named every manifest that the transaction adds.
  Generation evidence = 0;
  /// True once every blob that it names is in the bucket. It may not be committed earlier.
  std::function<bool()> is_uploaded;
  TimePoint applied_at;
  /// Even if it only moves a cursor.
  bool must_be_logged = false;
  /// It has versions that this namespace's own head had lost. Followers would skip them after a
  /// newer one, so no own transaction may precede it in the log.
  bool has_own_versions = false;
};

/// True if `transaction` puts or skips a version of `origin`.
bool has_versions_of(const Transaction& transaction, NamespaceId origin);

/// A PendingRelink in the queue. It is encoded while its refs are in the CPU's cache, which they
/// have left by the time of its commit.
struct QueuedRelink {
  /// See encode_transaction().
  std::string encoded_transaction;
  /// One for each change.
  absl::InlinedVector<std::uint64_t, 2> name_checksums;
  /// Absent if the transaction needs none.
  std::optional<Generation> evidence;
  std::function<bool()> is_uploaded;
  TimePoint applied_at;
  /// For each source whose cursor has moved with this relink, or after it without an effect of its
  /// own, the cursor before that. A move may lack an effect only because of this relink.
  absl::InlinedVector<FollowCursor, 1> previous_cursors;
  /// The tables that the namespace did not have before, or whose links it learns of.
  std::set<std::string> created_tables;
};

/// Pending relinks, in the order in which they were applied and must be committed.
class RelinkQueue {
 public:
  void push_relink(PendingRelink relink, std::set<std::string> created_tables);
  /// Records the cursor from which a source moves on. Does nothing unless a relink is pending.
  void add_previous_cursor(const FollowCursor& cursor);
  /// Removes the oldest `count`.
  void pop_relinks(std::size_t count);

  [[nodiscard]] const std::deque<QueuedRelink>& get_relinks() const { return relinks_; }
  [[nodiscard]] bool is_empty() const { return relinks_.empty(); }
  [[nodiscard]] std::size_t get_change_count() const { return change_count_; }

  /// True if a relink at `first_index` or later changes the name, or another with its checksum.
  [[nodiscard]] bool changes_name(const RefName& name, std::size_t first_index = 0) const;
  /// True if a relink at `first_index` or later creates the table.
  [[nodiscard]] bool creates_table(const std::string& table, std::size_t first_index) const;
  /// True if a relink at `first_index` or later has PendingRelink::has_own_versions.
  [[nodiscard]] bool has_own_versions(std::size_t first_index) const {
    return own_versions_end_ > popped_count_ + first_index;
  }
  /// True if a head at `generation` can commit the relinks from `first_index` on.
  [[nodiscard]] bool has_evidence_for(Generation generation, std::size_t first_index = 0) const;

 private:
  std::deque<QueuedRelink> relinks_;
  std::uint64_t popped_count_ = 0;
  std::size_t change_count_ = 0;
  /// The index after the newest relink with own versions, plus `popped_count_`.
  std::uint64_t own_versions_end_ = 0;
  /// Maps a name's checksum to the index of the newest relink that changes it, plus
  /// `popped_count_`.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> newest_indexes_;
  /// Likewise for the relink that creates a table.
  absl::flat_hash_map<std::string, std::uint64_t> creation_indexes_;
};

}  // namespace blobpool
