#include "blobs/write/part_rewrite.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace blobpool {
namespace {

/// Reads a list of chunks as one file, so that adjacent chunks share a GET.
class ChunkStream {
 public:
  ChunkStream(BlobStore& store, ManifestFile chunks) {
    const ByteRange range{0, chunks.size};
    source_ = store.read_file(std::make_shared<Manifest>(std::vector{std::move(chunks)}), 0, range);
  }

  /// Appends the next chunk, of `size` bytes, to `uploader`.
  Task<Status> copy_chunk(std::size_t size, PartUploader& uploader) {
    while (size > 0) {
      if (unread_.empty()) {
        CO_ASSIGN_OR_RETURN(unread_, co_await source_->read_next());
      }
      const Bytes piece = unread_.get_slice(0, size);
      unread_ = unread_.get_slice(piece.size());
      size -= piece.size();
      CO_RETURN_IF_ERROR(co_await uploader.append_bytes(piece));
    }
    uploader.end_chunk();
    co_return Status();
  }

 private:
  std::unique_ptr<ByteSource> source_;
  Bytes unread_;
};

/// Sorts the files by the location of their last chunk, which is where small files are adjacent.
std::vector<const ManifestFile*> list_files_in_storage_order(const Manifest& manifest) {
  std::multimap<std::pair<BlobKey, std::uint32_t>, const ManifestFile*> files;
  for (const ManifestFile& file : manifest.files) {
    const ChunkLocation location =
        file.chunks.empty() ? ChunkLocation() : file.chunks.back().location;
    files.emplace(std::pair(location.blob, location.offset), &file);
  }
  return files | std::views::values | std::ranges::to<std::vector>();
}

}  // namespace

Task<Result<UploadedPart>> rewrite_part(BlobStore& store, PartUploader& uploader,
                                        const Manifest& manifest, Generation evidence,
                                        const std::set<BlobKey>& copied_blobs) {
  const std::vector<const ManifestFile*> files = list_files_in_storage_order(manifest);
  ManifestFile copied_chunks;
  for (const ManifestFile* file : files) {
    for (const Chunk& chunk : file->chunks) {
      if (!copied_blobs.contains(chunk.location.blob)) continue;
      copied_chunks.chunks.push_back(chunk);
      copied_chunks.size += chunk.size;
    }
  }
  ChunkStream stream(store, std::move(copied_chunks));
  for (const ManifestFile* file : files) {
    CO_RETURN_IF_ERROR(uploader.begin_file(file->path));
    for (const Chunk& chunk : file->chunks) {
      if (copied_blobs.contains(chunk.location.blob)) {
        CO_RETURN_IF_ERROR(co_await stream.copy_chunk(chunk.size, uploader));
      } else {
        CO_RETURN_IF_ERROR(
            co_await uploader.append_stored_file({file->path, chunk.size, {chunk}}, evidence));
      }
    }
  }
  CO_ASSIGN_OR_RETURN(UploadedPart part, co_await uploader.finish());
  if (part.content_hash != compute_content_hash(manifest)) {
    co_return make_error(ErrorCode::corrupt, "the rewritten part has another content_hash={}",
                         part.content_hash.to_hex());
  }
  co_return part;
}

}  // namespace blobpool
