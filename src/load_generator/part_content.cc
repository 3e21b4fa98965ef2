#include "load_generator/part_content.h"

#include <fmt/format.h>

#include "base/hashing.h"
#include "base/seeded_block.h"

namespace blobpool::bench {
namespace {

// A compact part has one data file. In a wide one about a third of the files hold columns.
constexpr std::uint32_t kMaxCompactFileCount = 10;
constexpr std::uint64_t kMaxMetadataFileSize = 512;

std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t index) {
  return compute_checksum(std::to_string(index), seed);
}

}  // namespace

ByteChain GeneratedFile::generate_range(ByteRange range) const {
  ByteChain content;
  while (content.size() < range.length) {
    const std::uint64_t offset = range.offset + content.size();
    const ByteChain block = generate_seeded_block(derive_seed(seed, offset / kSeededBlockSize));
    content.append(block.get_slice(offset % kSeededBlockSize, range.length - content.size()));
  }
  return content;
}

bool GeneratedFile::has_content(ByteRange range, const ByteChain& content) const {
  return generate_range(range).flatten() == content.flatten();
}

std::vector<GeneratedFile> PartContent::list_files() const {
  const std::uint32_t column_count = file_count <= kMaxCompactFileCount ? 1 : file_count / 3;
  const std::uint64_t max_metadata_size = std::min(kMaxMetadataFileSize, size / file_count / 2);
  std::vector<GeneratedFile> files(file_count);
  std::uint64_t remaining_size = size;
  for (std::uint32_t index = file_count; index-- > 0;) {
    GeneratedFile& file = files[index];
    const bool is_column = index < column_count;
    file.path = fmt::format("c{}.{}", index, is_column ? "bin" : "cmrk2");
    file.seed = derive_seed(seed, index);
    // Sizes fall with the index, and the first column takes what remains.
    const std::uint64_t column_size =
        index == 0 ? remaining_size : remaining_size / (2 * std::uint64_t{index} + 2);
    file.size = is_column ? column_size : file.seed % (max_metadata_size + 1);
    remaining_size -= file.size;
  }
  return files;
}

}  // namespace blobpool::bench
