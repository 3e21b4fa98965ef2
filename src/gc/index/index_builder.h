#pragma once

#include <functional>
#include <optional>

#include "gc/index/index_cursors.h"
#include "gc/index/index_store.h"

namespace blobpool::gc {

/// Stores the key of a SavedRound in pool/state.
using RoundSaver = std::function<Task<Status>(ContentKey)>;

struct BuildRequest {
  Generation generation = 0;
  /// If false, the logs are applied to `published`, and must continue from its cursors.
  bool is_full = true;
  proto::PublishedIndex published;
  /// An interrupted build of the same generation and kind.
  std::optional<proto::SavedRound> saved_round;
  /// Called from time to time, if it is set.
  RoundSaver save_round;
};

struct BuiltIndex {
  /// Its blob table still holds the blobs that have left the window in this generation.
  IndexRoot root;
  IndexCursors cursors;
  proto::IndexDamage damage;
  std::uint64_t read_manifest_count = 0;
};

/// Builds the index of `heads`. A full build is an incremental one from the empty index, in
/// which every live ref counts as a put. Of all damage, only that of an index object is an error.
Task<Result<BuiltIndex>> build_index(IndexStore& store, const HeadSet& heads, BuildRequest request);

}  // namespace blobpool::gc
