#pragma once

#include <vector>

#include "blobpool/part.h"

namespace blobpool {

/// The bytes of a chunk: `range` of `file`, or `bytes` if that is null.
struct ChunkContent {
  ByteChain bytes;
  std::shared_ptr<const LocalFile> file;
  ByteRange range;

  [[nodiscard]] std::uint64_t get_size() const { return file ? range.length : bytes.size(); }
};

/// Streams the concatenation of `contents`, on any executor.
std::shared_ptr<ByteSource> make_content_stream(std::span<const ChunkContent> contents);

}  // namespace blobpool
