#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <memory>
#include <set>

#include "base/concurrency.h"
#include "base/lru_cache.h"
#include "format/run_nodes.h"
#include "pool/pool.h"
#include "refs/runs/node_files.h"

namespace blobpool {

/// A node pack in memory.
struct NodePack {
  Bytes payload;
  /// The index nodes that have been decoded, by offset.
  absl::node_hash_map<std::uint32_t, RunIndex> indexes;

  /// Cut short if the range exceeds the payload, which the node's decoder then reports.
  [[nodiscard]] Bytes get_node(std::size_t offset, std::size_t length) const {
    return payload.get_slice(std::min(offset, payload.size()), length);
  }
};

using NodePacks = std::map<ContentKey, std::shared_ptr<NodePack>>;

/// The recently used node packs. Use it from the runtime's executor.
class NodeCache {
 public:
  /// Enough for a reader that passes over each pack once.
  static constexpr std::uint64_t kScanCapacity = 32 * kMiB;

  explicit NodeCache(Pool& pool, std::uint64_t capacity = kScanCapacity, NodeFiles files = {})
      : pool_(pool), capacity_(capacity), files_(std::move(files)), packs_(capacity) {}

  [[nodiscard]] Pool& get_pool() const { return pool_; }
  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_; }
  [[nodiscard]] std::uint64_t get_size() const { return packs_.get_total_cost(); }
  [[nodiscard]] const NodeFiles& get_files() const { return files_; }
  /// Returns a predicate that holds until the next call, so that one prefetch ends the previous
  /// one.
  auto begin_prefetch() {
    return [this, count = ++prefetch_count_] { return prefetch_count_ == count; };
  }

  /// Also finds an evicted pack that is still in use. Returns nullptr after a miss.
  std::shared_ptr<NodePack> find_pack(const ContentKey& key);
  std::shared_ptr<NodePack> add_pack(const ContentKey& key, Bytes payload);

  /// The result stays usable after an eviction. Fails with `not_found` if a pack is gone.
  Task<Result<NodePacks>> load_packs(std::set<ContentKey> keys, RequestOptions options);
  /// Reads a pack's payload from the disk or the bucket, and does not cache it.
  Task<Result<Bytes>> fetch_payload(ContentKey key, RequestOptions options);

 private:
  using PackResult = Result<std::shared_ptr<NodePack>>;

  Task<PackResult> load_pack(ContentKey key, RequestOptions options);

  Pool& pool_;
  std::uint64_t capacity_;
  NodeFiles files_;
  std::uint64_t prefetch_count_ = 0;
  LruCache<ContentKey, std::shared_ptr<NodePack>> packs_;
  std::map<ContentKey, std::weak_ptr<NodePack>> live_packs_;
  /// The size of `live_packs_` after the last removal of its expired entries.
  std::size_t pruned_pack_count_ = 0;
  /// A request waits only for one of its own class.
  std::map<std::pair<ContentKey, RequestClass>, Future<PackResult>> pending_loads_;
};

}  // namespace blobpool
