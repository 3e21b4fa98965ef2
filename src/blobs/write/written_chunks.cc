#include "blobs/write/written_chunks.h"

#include <map>

namespace blobpool {
namespace {

// The memory of a larger chunk must be freed with its pack.
constexpr std::uint64_t kMaxRetainedSize = 64 * kKiB;
// A smaller chunk is not worth a file, and is cached in memory.
constexpr std::uint64_t kMinDiskChunkSize = 16 * kKiB;

}  // namespace

void WrittenChunks::add_chunk(std::shared_ptr<const Chunk> chunk, const ChunkContent& content) {
  if (content.bytes.size() <= kMaxRetainedSize) chunks_.emplace_back(std::move(chunk), content);
}

Task<> WrittenChunks::fill_caches(const Manifest& manifest) {
  absl::flat_hash_set<Hash> hashes;
  for (const ManifestFile& file : manifest.files) {
    for (const Chunk& chunk : file.chunks) {
      hashes.insert(chunk.hash);
      disk_.set_tag(chunk.hash, manifest.checksum);
    }
  }
  absl::linked_hash_map<std::shared_ptr<const LocalFile>, std::map<std::uint64_t, Chunk>> by_file;
  for (const auto& [chunk, content] : std::exchange(chunks_, {})) {
    if (!hashes.contains(chunk->hash)) continue;  // Its scratch file was not used.
    if (content.file) {
      by_file[content.file][content.range.offset] = *chunk;
      continue;
    }
    const BlockRun run = BlockRun::cover_range(*chunk, {0, chunk->size});
    const Bytes bytes = content.bytes.copy_bytes();
    if (chunk->size < kMinDiskChunkSize || !disk_.add_blocks(run, bytes, manifest.checksum))
      blocks_.add_blocks(run, bytes, manifest.checksum);
  }
  std::vector<DiskCache::WrittenFile> files;
  for (auto& [file, chunks_by_offset] : by_file) {
    std::vector<Chunk> chunks;
    std::uint64_t size = 0;
    for (auto& [offset, chunk] : chunks_by_offset) {
      if (offset == size) size += chunks.emplace_back(std::move(chunk)).size;
    }
    // Any other bytes would escape the cache's size limit and its erasure.
    if (size == file->get_size()) files.push_back({file, std::move(chunks)});
  }
  co_await disk_.adopt_files(std::move(files), manifest.checksum);
}

}  // namespace blobpool
