#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "blobpool/bytes.h"

namespace blobpool::bench {

/// A file whose bytes are a function of `seed`. They are incompressible, and no aligned 256 KiB of
/// them repeats in any file with another seed.
struct GeneratedFile {
  std::string path;
  std::uint64_t size = 0;
  std::uint64_t seed = 0;

  /// Copies nothing: the result is mostly slices of one shared block of random bytes.
  [[nodiscard]] ByteChain generate_range(ByteRange range) const;
  [[nodiscard]] bool has_content(ByteRange range, const ByteChain& content) const;
};

/// A part's files. As in a real part, most are tiny and a few hold nearly all bytes.
struct PartContent {
  std::uint64_t seed = 0;
  /// The sum of the files' sizes.
  std::uint64_t size = 0;
  std::uint32_t file_count = 1;

  /// The largest file is the first.
  [[nodiscard]] std::vector<GeneratedFile> list_files() const;
};

}  // namespace blobpool::bench
