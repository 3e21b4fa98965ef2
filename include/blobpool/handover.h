#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "blobpool/result.h"
#include "blobpool/task.h"

namespace blobpool {

struct TableAccess {
  /// The member that writes the table, as far as this one knows: the origin of its parts, or the
  /// member that was promoted in its place. This member, if it is one of several. Empty if none is.
  std::string writer;
  /// False if the table is a replica of another member's, has been handed over, or is in a
  /// handover. Member::commit() is less strict: it accepts writes to a replica.
  bool is_writable = true;

  friend bool operator==(const TableAccess&, const TableAccess&) = default;
};

struct Promotion {
  /// Above the term of every earlier handover of these tables.
  std::uint64_t term = 0;
  /// The tables that the member now writes in place of the old writer.
  std::vector<std::string> tables;
};

/// Lets a layer that buffers writes take part in a promotion. The methods are called on the
/// member's thread, and must not block it. They may call the member, and may be repeated.
class HandoverListener {
 public:
  virtual ~HandoverListener() = default;

  /// On the old writer: commits the buffered writes to `tables`, and accepts no new ones. The
  /// tables are no longer `is_writable`, but commits succeed. An error cancels the handover.
  virtual Task<Status> drain_tables(std::vector<std::string> tables) = 0;
  /// On the new writer, once it has the old writer's state of `tables`. Commits succeed, but the
  /// tables become `is_writable` only after this has. It is retried after an error.
  virtual Task<Status> recover_tables(std::vector<std::string> tables) = 0;
  /// A handover, completed or cancelled, or a change of the follow rules may have changed the
  /// TableAccess of any table.
  virtual void notify_access_changed() = 0;
};

}  // namespace blobpool
