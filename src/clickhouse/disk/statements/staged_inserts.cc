#include "clickhouse/disk/statements/staged_inserts.h"

#include <set>

#include "clickhouse/disk/statements/staging_name.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {

std::vector<NodePointer> StagedInserts::list_later_inserts(const Node& insert) const {
  std::vector<NodePointer> inserts;
  const auto creator = creators_.find(insert.inode);
  // The kernel reports 0 for every thread outside the mount's PID namespace.
  if (creator == creators_.end() || creator->second == 0) return inserts;
  for (Node* other : list_entries(*insert.parent, "tmp_insert_")) {
    const auto other_creator = creators_.find(other->inode);
    if (other->inode > insert.inode && other_creator != creators_.end() &&
        other_creator->second == creator->second) {
      inserts.push_back(other->shared_from_this());
    }
  }
  std::ranges::sort(inserts, {}, [](const NodePointer& node) { return node->inode; });
  return inserts;
}

std::vector<NodePointer> StagedInserts::list_successors(const Node& insert, ThreadId caller) const {
  std::vector<NodePointer> inserts = list_later_inserts(insert);
  // The creator may still be writing its last part.
  if (!inserts.empty() && creators_.at(insert.inode) != caller) inserts.pop_back();
  const auto get_partition = [](const Node& part) {
    return PartName::parse(StagingName::parse(part.name).part_name).value().partition;
  };
  std::set partitions{get_partition(insert)};
  // The remains of a failed statement are closed. A repeated partition begins the next block, which
  // is published much later, so other inserts would overtake it.
  const auto end = std::ranges::find_if(inserts, [&](const NodePointer& part) {
    const Node* checksums = part->find_child(kChecksumsFile);
    return checksums == nullptr || checksums->open_count == 0 ||
           !partitions.insert(get_partition(*part)).second;
  });
  inserts.erase(end, inserts.end());
  return inserts;
}

std::vector<NodePointer> StagedInserts::list_committed_successors(const Node& insert) const {
  std::vector<NodePointer> inserts = list_later_inserts(insert);
  std::erase_if(inserts,
                [](const NodePointer& part) { return !part->is_committed_early || !part->ref; });
  return inserts;
}

std::vector<ThreadId> StagedInserts::list_creators(const Node& directory) const {
  std::vector<ThreadId> threads;
  for (const Node* insert : list_entries(directory, "tmp_insert_")) {
    if (creators_.contains(insert->inode)) threads.push_back(creators_.at(insert->inode));
  }
  return threads;
}

}  // namespace blobpool::clickhouse
