#pragma once

#include "filesystem/calls/call_types.h"
#include "filesystem/journal/journaled_map.h"
#include "filesystem/policy/policy.h"

namespace blobpool::filesystem {

/// What remains of a call once it has changed the tree.
struct AppliedCall {
  CallId id;
  Durability durability = Durability::deferred;
  /// The node whose commit it awaits.
  Inode inode = 0;
  bool is_rename = false;
  /// Of the entry that it has created.
  NodeStatus result;
  /// The table of `inode`, and its CommitLog::get_rejection_count(), at the time of the change.
  /// A file that a rename has moved out of all tables counts for the one that it has left.
  std::optional<std::string> table;
  std::size_t rejection_count = 0;
};

/// The last applied call of each CallId::slot. The kernel may lack its reply.
using AppliedCalls = JournaledMap<std::uint32_t, AppliedCall>;

}  // namespace blobpool::filesystem
