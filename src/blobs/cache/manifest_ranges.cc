#include "blobs/cache/manifest_ranges.h"

#include "blobs/sharing/cache_item.h"

namespace blobpool {
namespace {

// The GET of a single manifest fetches twice as much before it.
constexpr std::uint64_t kMaxGapSize = 16 * kKiB;
// Its transfer adds an eighth to the latency of a GET.
constexpr std::uint64_t kMaxRangeSize = 256 * kKiB;

ByteRange get_metadata_range(const ManifestId& id) {
  const ByteRange range = CacheItem::describe_manifest(id).get_blob_range();
  if (id.self_contained_size < id.length || id.self_contained_size >= range.length) return range;
  return {range.get_end() - id.self_contained_size, id.self_contained_size};
}

}  // namespace

std::vector<ManifestRange> coalesce_manifests(const std::vector<ManifestId>& ids) {
  std::vector<ManifestRange> ranges;
  for (const ManifestId& id : ids) {
    const ByteRange range = get_metadata_range(id);
    if (!ranges.empty() && ranges.back().ids.back().blob == id.blob) {
      ManifestRange& last = ranges.back();
      const std::uint64_t start = std::min(last.range.offset, range.offset);
      const std::uint64_t end = std::max(last.range.get_end(), range.get_end());
      if (range.offset <= last.range.get_end() + kMaxGapSize && end - start <= kMaxRangeSize) {
        last.range = {start, end - start};
        last.ids.push_back(id);
        continue;
      }
    }
    ranges.push_back({range, {id}});
  }
  return ranges;
}

}  // namespace blobpool
