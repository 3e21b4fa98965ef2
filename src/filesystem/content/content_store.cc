#include "filesystem/content/content_store.h"

namespace blobpool::filesystem {

Task<Result<ByteChain>> ContentStore::read_extents(std::vector<Extent> extents,
                                                   BlockWaiter waiter) {
  ByteChain content;
  for (const Extent& extent : extents) {
    if (const auto* block = extent.get_source<const MemoryBlock>()) {
      content.append(block->bytes.get_slice(extent.range.offset, extent.range.length));
    } else if (const auto* spool_file = extent.get_source<SpoolFile>()) {
      CO_ASSIGN_OR_RETURN(Bytes bytes, co_await spool.read_range(*spool_file, extent.range));
      content.append(std::move(bytes));
    } else if (const auto* file = std::get_if<std::shared_ptr<const StoredFile>>(&extent.source)) {
      CO_ASSIGN_OR_RETURN(const ByteChain bytes,
                          co_await cache.read_range(*file, extent.range, waiter));
      content.append(bytes);
    } else {
      content.append(Bytes(std::string(extent.range.length, '\0')));
    }
  }
  co_return content;
}

Task<FileResult<std::string>> ContentStore::read_text(const FileContent& content,
                                                      std::uint64_t max_size) {
  const Result<ByteChain> bytes = co_await read_extents(content.get_extents({0, max_size}));
  if (!bytes) co_return make_errno(EIO);
  co_return std::string(bytes->flatten().get_view());
}

}  // namespace blobpool::filesystem
