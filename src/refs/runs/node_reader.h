#pragma once

#include "refs/runs/node_cache.h"

namespace blobpool {

/// Gives synchronous code access to nodes that may not be cached.
///
/// After a miss it returns nothing and is incomplete. Its user then discards what it has computed,
/// calls load_missing_packs(), and starts again. Loaded packs stay pinned, so that loop ends
/// however small the cache is.
class NodeReader {
 public:
  explicit NodeReader(std::shared_ptr<NodeCache> cache) : cache_(std::move(cache)) {}

  /// The index is valid until the next suspension.
  const RunIndex* find_index(const RefRun& run);
  /// A miss also requests the next `read_ahead_count` extents.
  std::optional<Bytes> find_leaf(const RefRun& run, const RunIndex::Leaf& leaf,
                                 std::size_t read_ahead_count);
  /// Makes load_missing_packs() fail.
  void set_error(Error error) { error_ = std::move(error); }

  [[nodiscard]] bool is_complete() const { return missing_keys_.empty() && !error_; }
  Task<Status> load_missing_packs(RequestOptions options);

 private:
  NodePack* find_pack(const ContentKey& key);

  std::shared_ptr<NodeCache> cache_;
  NodePacks pinned_packs_;
  std::set<ContentKey> missing_keys_;
  std::optional<Error> error_;
};

}  // namespace blobpool
