#include "refs/runs/node_cache.h"

#include "format/envelope.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

// 600 MB/s of full packs, at 25 ms a request.
constexpr std::size_t kMaxLoadConcurrency = 64;

}  // namespace

std::shared_ptr<NodePack> NodeCache::find_pack(const ContentKey& key) {
  if (const std::shared_ptr<NodePack>* pack = packs_.find_value(key)) return *pack;
  const auto entry = live_packs_.find(key);
  return entry == live_packs_.end() ? nullptr : entry->second.lock();
}

std::shared_ptr<NodePack> NodeCache::add_pack(const ContentKey& key, Bytes payload) {
  auto pack = std::make_shared<NodePack>(std::move(payload));
  packs_.insert_value(key, pack, sizeof(NodePack) + pack->payload.size());
  live_packs_[key] = pack;
  if (live_packs_.size() > 2 * pruned_pack_count_) {
    std::erase_if(live_packs_, [](const auto& entry) { return entry.second.expired(); });
    pruned_pack_count_ = live_packs_.size();
  }
  return pack;
}

Task<Result<NodePacks>> NodeCache::load_packs(std::set<ContentKey> keys, RequestOptions options) {
  NodePacks packs;
  std::vector<ContentKey> missing_keys;
  for (const ContentKey& key : keys) {
    if (!packs.emplace(key, find_pack(key)).first->second) missing_keys.push_back(key);
  }
  CO_RETURN_IF_ERROR(
      co_await run_in_parallel(pool_.get_runtime(), missing_keys.size(), kMaxLoadConcurrency,
                               [&](std::size_t index) -> Task<Status> {
                                 const ContentKey& key = missing_keys[index];
                                 CO_ASSIGN_OR_RETURN(packs[key], co_await load_pack(key, options));
                                 co_return Status();
                               }));
  co_return packs;
}

Task<Result<Bytes>> NodeCache::fetch_payload(ContentKey key, RequestOptions options) {
  Runtime& runtime = pool_.get_runtime();
  if (auto payload = co_await files_.read_payload(key.hash)) co_return *std::move(payload);
  runtime.record_probe("node_pack_loaded");
  // The reply's buffer can be much larger than its body.
  const auto open_pack = [](const Bytes& object) {
    return open_envelope(ObjectType::node_pack, Bytes(std::string(object.get_view())));
  };
  co_return co_await get_by_hash(runtime, pool_.get_store(), make_node_pack_key(key), key.hash,
                                 options, open_pack);
}

Task<NodeCache::PackResult> NodeCache::load_pack(ContentKey key, RequestOptions options) {
  if (std::shared_ptr<NodePack> pack = find_pack(key)) co_return pack;
  const auto [entry, is_new] =
      pending_loads_.try_emplace({key, options.request_class}, pool_.get_runtime());
  const Future<PackResult> result = entry->second;
  if (is_new) {
    const Result<Bytes> payload = co_await fetch_payload(key, options);
    pending_loads_.erase(entry);
    result.set_value(payload.transform(std::bind_front(&NodeCache::add_pack, this, key)));
  }
  if (co_await result.wait(options.deadline)) co_return result.get_value();
  co_return make_error(ErrorCode::storage_unavailable, "GET key={} timed out",
                       make_node_pack_key(key));
}

}  // namespace blobpool
