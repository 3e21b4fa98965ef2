#pragma once

#include <functional>
#include <optional>

#include "gc/round/head_set.h"

namespace blobpool::gc {

struct BuildRequest {
  Generation generation = 0;
  /// The published index, to which the log since its cursors is applied. Null for a full build.
  const proto::PublishedIndex* base = nullptr;
  /// An interrupted build of the same generation and kind.
  std::optional<proto::SavedRound> saved_round;
  /// Called from time to time, if it is set.
  std::function<Task<Status>(proto::SavedRound)> save_round;
};

struct BuiltIndex {
  /// Its blob table still holds the blobs that have left the window in this generation.
  IndexRoot root;
  google::protobuf::RepeatedPtrField<proto::LogCursor> cursors;
  std::uint64_t read_manifest_count = 0;
};

/// Builds the index of `heads`. A full build is an incremental one from the empty index, in
/// which every live ref counts as a put. If is_unreadable_error() holds for the error, it names the
/// damage.
Task<Result<BuiltIndex>> build_index(Job& job, const HeadSet& heads, BuildRequest request);

}  // namespace blobpool::gc
