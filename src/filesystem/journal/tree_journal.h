#pragma once

#include "filesystem/journal/journaled_map.h"
#include "filesystem/tree/ref_index.h"
#include "filesystem/tree/tree.h"

namespace blobpool::filesystem {

/// Has one record for each node that is linked, open or dirty.
class TreeJournal final : private JournalSection {
 public:
  /// Restores the nodes of the previous process into the other arguments, which are empty.
  TreeJournal(UploadContext& context, Tree& tree, RefIndex& refs,
              std::map<Inode, NodePointer>& open_nodes);

 private:
  void write_changes() override;
  void mark_all_changed() override;

  Journal& journal_;
  Tree& tree_;
  Journaled<Inode> last_inode_;
};

}  // namespace blobpool::filesystem
