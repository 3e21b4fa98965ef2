#pragma once

#include "format/collector.pb.h"
#include "gc/round/head_set.h"

// How far an index reflects each namespace, and whether the heads continue from there.

namespace blobpool::gc {

using IndexCursors = google::protobuf::RepeatedPtrField<proto::LogCursor>;

/// A namespace that has registered since has an empty cursor, and retains its whole log.
const proto::LogCursor& find_index_cursor(const IndexCursors& cursors, NamespaceId id);

/// Returns the cursors of the index that round `generation` builds from `heads`, in their order.
IndexCursors advance_cursors(const IndexCursors& previous, const HeadSet& heads,
                             Generation generation);

/// In ascending order of severity.
enum class HistoryRelation : std::uint8_t {
  /// Every log continues from its cursor.
  continued,
  /// The index cannot be updated: it has an older format, or has skipped a head that is readable
  /// now.
  unknown,
  /// A head has another history, so refs may have vanished without a drop.
  diverged,
};

Task<Result<HistoryRelation>> compare_histories(Job& job, const IndexCursors& cursors,
                                                const HeadSet& heads);

}  // namespace blobpool::gc
