#include "blobs/cache/written_parts.h"

#include <algorithm>

namespace blobpool {

void WrittenParts::record_ref(CacheTag tag) {
  if (const auto entry = parts_.find(tag); entry != parts_.end()) ++entry->second.added_ref_count;
}

void WrittenParts::record_drop(CacheTag tag, std::weak_ptr<const void> handle) {
  if (const auto entry = parts_.find(tag); entry != parts_.end())
    entry->second.handles.push_back(std::move(handle));
}

std::vector<Hash> WrittenParts::take_unused_chunks(
    absl::FunctionRef<bool(CacheTag, const Hash&)> is_cached) {
  std::vector<Hash> unused_hashes;
  for (auto entry = parts_.begin(); entry != parts_.end();) {
    auto& [hashes, added_ref_count, handles] = entry->second;
    const bool is_unused =
        added_ref_count > 0 && handles.size() == added_ref_count &&
        std::ranges::all_of(handles, [](const auto& handle) { return handle.expired(); });
    for (; !hashes.empty(); hashes.pop_back()) {
      if (!is_cached(entry->first, hashes.back())) continue;
      if (!is_unused) break;
      unused_hashes.push_back(hashes.back());
    }
    entry = hashes.empty() ? parts_.erase(entry) : std::next(entry);
  }
  return unused_hashes;
}

}  // namespace blobpool
