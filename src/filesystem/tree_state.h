#pragma once

#include "filesystem/policy/policy_set.h"
#include "filesystem/table_access_cache.h"
#include "filesystem/tree/part_loader.h"
#include "filesystem/tree/ref_index.h"

namespace blobpool::filesystem {

/// The tree, and how it corresponds to the pool. Calls and the feed both change it.
struct TreeState {
  TreeState(UploadContext& context, std::string_view member_name, std::uint64_t node_memory_limit,
            ProcessFinder process_finder, std::span<const PolicyRegistration> registrations)
      : private_table(fmt::format("{}{}", kPrivateTablePrefix, member_name)),
        find_process(process_finder),
        tree(context.runtime),
        loader(context.runtime, tree, context.contents.cache, node_memory_limit),
        access(context.runtime, context.member),
        rename_gate(context.runtime),
        policies({context.runtime, tree, groups, refs, context.contents, rename_gate, private_table,
                  find_process, context.member},
                 registrations) {}

  std::string private_table;
  ProcessFinder find_process;
  Tree tree;
  CommitGroups groups{tree};
  RefIndex refs;
  PartLoader loader;
  TableAccessCache access;
  RenameGate rename_gate;
  PolicySet policies;
  std::map<Inode, NodePointer> open_nodes;
};

}  // namespace blobpool::filesystem
