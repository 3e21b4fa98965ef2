#pragma once

#include "filesystem/tree/ref_index.h"
#include "filesystem/tree/tree.h"

// Of an evicted table, the tree keeps the directory, and under it only the directories that a
// program may use without a lookup, or whose state the pool lacks.

namespace blobpool::filesystem {

/// Returns the entry of the root that `node` is or is under, or nullptr.
Node* find_table_directory(Node& node);

/// Evicts the least recently used tables that are committed, closed and idle, until the others have
/// at most `max_ref_count` refs. Returns their names. The journal must be flushed.
std::set<std::string> evict_idle_tables(Tree& tree, RefIndex& refs, std::uint64_t max_ref_count,
                                        TimePoint now);

/// Sets Node::is_table_evicted, and returns the plain directories of the subtree.
std::vector<NodePointer> set_table_evicted(Node& table_directory, bool is_evicted);

}  // namespace blobpool::filesystem
