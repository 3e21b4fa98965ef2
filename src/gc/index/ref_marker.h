#pragma once

#include "gc/index/index_cursors.h"
#include "gc/index/mark_output.h"

namespace blobpool::gc {

struct MarkRequest {
  Generation generation = 0;
  /// The cursors of the index to update. Null for a full build, in which every live ref is a put.
  const IndexCursors* base_cursors = nullptr;
  /// The result of advance_cursors().
  const IndexCursors& cursors;
};

/// Reads the namespaces' logs and checkpoints. It skips unreadable objects, and records them.
Task<Status> mark_namespaces(Job& job, const HeadSet& heads, MarkRequest request,
                             MarkOutput output);

}  // namespace blobpool::gc
