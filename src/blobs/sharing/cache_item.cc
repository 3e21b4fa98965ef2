#include "blobs/sharing/cache_item.h"

#include "base/errors.h"
#include "base/hashing.h"

namespace blobpool {
namespace {

// If at most this much precedes a manifest in its blob, the same GET fetches it. That takes 1.5 ms
// longer, and saves a GET for each file of a small part.
constexpr std::uint32_t kMaxPrefetchSize = 128 * kKiB;
// Otherwise it fetches this much. A writer that knows its files' sizes puts the smallest there.
constexpr std::uint32_t kTailPrefetchSize = 32 * kKiB;

}  // namespace

ByteRange CacheItem::get_blob_range(std::uint32_t index, std::uint32_t count) const {
  if (manifest) {
    const std::uint64_t prefix_size =
        manifest->offset <= kMaxPrefetchSize ? manifest->offset : kTailPrefetchSize;
    return {manifest->offset - prefix_size, prefix_size + manifest->length};
  }
  const ByteRange range = BlockRun{&chunk, first_block + index, count}.get_range();
  return {chunk.location.offset + range.offset, range.length};
}

std::uint64_t CacheItem::get_placement_key() const {
  return manifest ? manifest->checksum : compute_checksum(chunk.hash.get_view());
}

Status CacheItem::verify_content(const Bytes& content) const {
  if (content.size() != get_blob_range().length) {
    return make_error(ErrorCode::corrupt, "size={} differs from expected_size={}", content.size(),
                      get_blob_range().length);
  }
  if (!manifest) return get_run().verify_content(content.get_view());
  return verify_manifest(*manifest, content.get_slice(content.size() - manifest->length));
}

}  // namespace blobpool
