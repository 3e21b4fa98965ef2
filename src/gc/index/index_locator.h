#pragma once

#include <map>
#include <memory>
#include <vector>

#include "blobs/deduplication/chunk_locator.h"
#include "format/index.h"
#include "gc/job.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// Finds chunks in the published pool index. It keeps the filters of the chunk runs in memory, so
/// that a miss costs no request, and a hit one round trip.
///
/// The filters load in the background, and until then every lookup misses. A process that has
/// never looked a chunk up loads only those of a small pool.
class IndexLocator final : public ChunkLocator {
 public:
  /// Starts the background task. `tuning` must outlive the locator.
  IndexLocator(SharedState& shared, const CollectorTuning& tuning);

  Task<std::vector<std::optional<StoredChunk>>> find_chunks(std::vector<Hash> hashes,
                                                            TimePoint deadline) override;
  [[nodiscard]] bool is_damaged(const BlobKey& blob) const override;
  /// Returns those of `hashes` that several manifests use. It waits for the filters of the current
  /// index, and omits a chunk whose lookup fails.
  Task<std::vector<Hash>> select_shared_chunks(std::vector<Hash> hashes);

 private:
  /// The filters of one version of the index.
  struct Filters {
    std::map<ContentKey, std::shared_ptr<const proto::FilterPage>> pages;
    /// They point into `pages`.
    std::vector<std::vector<const proto::ChunkFilter*>> runs;
  };

  [[nodiscard]] bool is_outdated() const;
  Task<> follow_index();
  Task<Status> load_filters(proto::PublishedIndex index);
  void mark_used();
  /// Calls `visit` with the index of each hash that is found, and its result of read_record().
  Task<> visit_records(const std::vector<Hash>& hashes, TimePoint deadline,
                       std::function<void(std::size_t, const ChunkRecord&)> visit);
  /// Returns the chunk's newest location, with the count of all its locations.
  Task<Result<std::optional<ChunkRecord>>> read_record(std::vector<GetRequest> requests, Hash hash,
                                                       TimePoint deadline);

  SharedState& shared_;
  const CollectorTuning& tuning_;
  Runtime& runtime_ = shared_.get_pool().get_runtime();
  bool is_used_ = false;
  Filters filters_;
  ContentKey root_key_;
  /// The newest round that published `root_key_`, and the newest that has been examined.
  Generation evidence_ = 0;
  Generation examined_generation_ = 0;
  Condition examined_{runtime_};
};

}  // namespace blobpool::gc
