#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "blobpool/part.h"
#include "blobpool/result.h"
#include "blobpool/task.h"

namespace blobpool {

struct TableAccess {
  /// The member that writes the table, as far as this one knows: the origin of its parts, or the
  /// member that was promoted in its place. This member, if it is one of several. Empty if none is.
  std::string writer;
  /// False if the table is a replica of another member's, has been handed over, or is in a
  /// handover. Member::commit() is less strict: it accepts inserts into a replica.
  bool is_writable = true;

  friend bool operator==(const TableAccess&, const TableAccess&) = default;
};

struct PromotionOptions {
  /// A shell glob.
  std::string table_pattern = "*";
  /// Selects only the tables that the old writer has taken over from this member. Afterwards both
  /// may create tables that match.
  bool is_failback = false;
  /// Reports the tables that would move, or the error, and changes nothing.
  bool is_dry_run = false;
  /// Further tables that move in the same transaction.
  std::set<std::string> included_tables;
  /// These stay with the old writer.
  std::set<std::string> excluded_tables;
};

struct Promotion {
  /// The catalog's revision at the newest promotion in the pool. Zero after a dry run.
  std::uint64_t term = 0;
  /// The selected tables with parts that the member now writes in place of the old writer.
  std::vector<std::string> tables;
};

/// An empty field selects all.
struct PartSelector {
  std::string table;
  std::string part;
};

/// The refs that a request writes. The request holds it until its outcome is decided.
using RefLock = std::shared_ptr<const std::vector<PartSelector>>;

struct WriterPart {
  std::string table;
  PartInfo info;
  /// Thread-safe.
  std::function<Task<Result<std::shared_ptr<const PartReader>>>()> open_part;
};

/// Lets a layer that buffers writes take part in a promotion. The methods are called on the
/// member's thread, and must not block it. They may call the member, and may be repeated.
class HandoverListener {
 public:
  virtual ~HandoverListener() = default;

  /// On the old writer, while `tables` are still writable. An error refuses their handover.
  virtual Task<Status> check_handover(std::vector<std::string> /*tables*/) { co_return Status(); }
  /// On the old writer: commits the buffered writes to `tables`, and accepts no new ones. The
  /// tables are no longer `is_writable`, but commits succeed. An error cancels the handover.
  virtual Task<Status> drain_tables(std::vector<std::string> tables) = 0;
  /// On the new writer, once it has the old writer's state of `tables`. Commits succeed, but the
  /// tables become `is_writable` only after this has. It is retried after an error.
  virtual Task<Status> recover_tables(std::vector<std::string> tables) = 0;
  /// A handover, completed or cancelled, or a change of the follow rules may have changed the
  /// TableAccess of any table.
  virtual void notify_access_changed() = 0;
  /// Before a snapshot, and before a mutation reads its base: commits the buffered changes of
  /// `names` (tables and parts), or all for nullopt. An error fails that request without an effect.
  virtual Task<Status> commit_buffered_changes(
      std::optional<std::vector<std::pair<std::string, std::string>>> /*names*/) {
    co_return Status();
  }
  /// The same before Member::commit() and Member::restore_snapshot(). The listener then delays its
  /// own changes of those refs until `lock` expires, so it may keep only a weak pointer.
  virtual Task<Status> lock_refs(RefLock /*lock*/) { co_return Status(); }
};

}  // namespace blobpool
