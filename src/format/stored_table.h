#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "blobpool/bytes.h"
#include "format/keys.h"

namespace blobpool {

/// Bytes of the payload of a node pack, an immutable object that any namespace may name.
struct NodeRange {
  ContentKey pack;
  std::uint32_t pack_size = 0;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;

  friend bool operator==(const NodeRange&, const NodeRange&) = default;
};

/// Immutable records, sorted by part, each of which adds or removes one ref.
struct RefRun {
  NodeRange index;
  /// The leaves, in order.
  std::vector<NodeRange> extents;
  std::uint64_t record_count = 0;

  void visit_ranges(this auto& self, const auto& visit) {
    visit(self.index);
    for (auto& extent : self.extents) visit(extent);
  }
  friend bool operator==(const RefRun&, const RefRun&) = default;
};

struct StoredTable {
  /// Oldest first. The table's refs are the sum of their records.
  std::vector<RefRun> runs;
  std::uint64_t ref_count = 0;
  std::uint64_t part_count = 0;
  /// Of the visible refs.
  std::uint64_t byte_count = 0;
  /// The parts whose refs differ in content, with the origin and content hash of each ref.
  std::map<std::string, std::vector<std::pair<NamespaceId, Hash>>> divergent_parts;
};

using StoredTables = absl::btree_map<std::string, StoredTable>;

/// The root of a checkpoint, or the tables that a transaction attaches or detaches.
struct TableDirectory {
  /// That of the checkpoint. Zero for a transaction's.
  Sequence sequence = 0;
  StoredTables tables;

  void visit_ranges(this auto& self, const auto& visit) {
    for (auto& entry : self.tables) {
      for (auto& run : entry.second.runs) run.visit_ranges(visit);
    }
  }
};

/// A directory that a transaction names.
struct DirectoryLink {
  /// Under logs/<namespace id>/.
  ContentKey key;
  /// Null after decode_batch(). read_batches() loads it.
  std::shared_ptr<const TableDirectory> directory;
};

Bytes encode_directory(const TableDirectory& directory);
Result<TableDirectory> decode_directory(const Bytes& object);

}  // namespace blobpool
