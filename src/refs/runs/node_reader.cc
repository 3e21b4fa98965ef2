#include "refs/runs/node_reader.h"

#include <ranges>

#include "base/errors.h"

namespace blobpool {

const RunIndex* NodeReader::find_index(const RefRun& run) {
  NodePack* pack = find_pack(run.index.pack);
  if (pack == nullptr) return nullptr;
  if (const auto entry = pack->indexes.find(run.index.offset); entry != pack->indexes.end()) {
    return &entry->second;
  }
  Result<RunIndex> index =
      decode_run_index(pack->get_node(run.index.offset, run.index.length), run);
  if (index) return &pack->indexes.emplace(run.index.offset, *std::move(index)).first->second;
  set_error(index.error());
  return nullptr;
}

std::optional<Bytes> NodeReader::find_leaf(const RefRun& run, const RunIndex::Leaf& leaf,
                                           std::size_t read_ahead_count) {
  const NodeRange& extent = run.extents.at(leaf.extent_index);
  if (const NodePack* pack = find_pack(extent.pack)) {
    return pack->get_node(extent.offset + leaf.offset, leaf.length);
  }
  for (const NodeRange& next :
       run.extents | std::views::drop(leaf.extent_index + 1) | std::views::take(read_ahead_count)) {
    find_pack(next.pack);
  }
  return std::nullopt;
}

Task<Status> NodeReader::load_missing_packs(RequestOptions options) {
  if (error_) co_return std::unexpected(*error_);
  CO_ASSIGN_OR_RETURN(NodePacks packs, co_await cache_->load_packs(missing_keys_, options));
  for (const ContentKey& key : packs | std::views::keys) missing_keys_.erase(key);
  pinned_packs_.merge(packs);
  co_return Status();
}

NodePack* NodeReader::find_pack(const ContentKey& key) {
  if (const auto pinned = pinned_packs_.find(key); pinned != pinned_packs_.end()) {
    return pinned->second.get();
  }
  NodePack* pack = cache_->find_pack(key).get();
  if (pack == nullptr) missing_keys_.insert(key);
  return pack;
}

}  // namespace blobpool
