#pragma once

#include <string>
#include <variant>

namespace blobpool::filesystem {

/// Of a file that defines a table or a database.
struct DefinitionState {
  std::string uuid;
  /// Its table is known to have all its files on the mount.
  bool is_pooled = false;
  /// Its table is local and has no file on the mount, so its ref is in the private table.
  bool is_private = false;
};

/// Of a part that has the rows of the parts that it has made obsolete.
struct SuccessorState {};

/// Of a part that another has replaced. It has no ref, and stays readable.
struct ObsoleteState {};

/// Of a part that is published in an open commit group, until the pool has it under its name.
struct UncommittedState {};

/// Of a file that is valid only together with the next definition of its table.
struct SchemaChangeState {};

/// Of a removed node that keeps its ref until its commit group ends.
struct HeldRemovalState {};

/// Of a directory in kViewDirectory: see ViewEntry::is_removable.
struct RemovableViewState {};

/// What a Policy has learned about a ref root, beyond its path.
using PolicyState =
    std::variant<std::monostate, DefinitionState, SuccessorState, ObsoleteState, SchemaChangeState,
                 HeldRemovalState, RemovableViewState, UncommittedState>;

}  // namespace blobpool::filesystem
