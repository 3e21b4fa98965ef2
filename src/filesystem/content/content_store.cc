#include "filesystem/content/content_store.h"

#include "filesystem/store_retry.h"

namespace blobpool::filesystem {

Task<Result<ByteChain>> ContentStore::read_extents(std::vector<Extent> extents,
                                                   FetchWaiter waiter) {
  ByteChain content;
  for (const Extent& extent : extents) {
    if (const auto* block = extent.get_source<const MemoryBlock>()) {
      content.append(block->bytes.get_slice(extent.range.offset, extent.range.length));
    } else if (const auto* spool_file = extent.get_source<SpoolFile>()) {
      CO_ASSIGN_OR_RETURN(Bytes bytes, co_await spool_file->get_file()->read_range(extent.range));
      content.append(std::move(bytes));
    } else if (const auto* file = std::get_if<std::shared_ptr<const StoredFile>>(&extent.source)) {
      CO_ASSIGN_OR_RETURN(const ByteChain bytes,
                          co_await read_stored_range(*file, extent.range, waiter));
      content.append(bytes);
    } else {
      content.append(Bytes(std::string(extent.range.length, '\0')));
    }
  }
  co_return content;
}

ContentStore::Fetch ContentStore::start_fetch(const std::shared_ptr<const StoredFile>& file,
                                              ByteRange range) {
  std::pair key(file->part->handle->get_info().content_hash, file->path);
  for (auto [entry, end] = fetches_.equal_range(key); entry != end; ++entry) {
    const ByteRange pending = entry->second.range;
    if (pending.offset <= range.offset && range.get_end() <= pending.get_end())
      return entry->second;
  }
  const auto entry = fetches_.emplace(
      std::move(key), Fetch{range, Future<Result<ByteChain>>(runtime_), runtime_.get_time()});
  runtime_.spawn([this, file, range, entry]() -> Task<> {
    entry->second.content.set_value(co_await retry_through_outages(
        runtime_, "mount_read_failed",
        [&] { return file->part->handle->read_file(file->path, range); }));
    fetches_.erase(entry);
  });
  return entry->second;
}

Task<Result<ByteChain>> ContentStore::read_stored_range(std::shared_ptr<const StoredFile> file,
                                                        ByteRange range,
                                                        const FetchWaiter& waiter) {
  if (auto cached = file->part->handle->find_cached_range(file->path, range))
    co_return *std::move(cached);
  const Fetch fetch = start_fetch(file, range);
  if (waiter && !co_await waiter(fetch.content, fetch.start_time)) {
    co_return make_error(ErrorCode::storage_unavailable, "the read of file={} was abandoned",
                         file->path);
  }
  co_await fetch.content.wait();
  co_return fetch.content.get_value().transform([&](const ByteChain& bytes) {
    return bytes.get_slice(range.offset - fetch.range.offset, range.length);
  });
}

Task<FileResult<std::string>> ContentStore::read_text(const FileContent& content,
                                                      std::uint64_t max_size) {
  const Result<ByteChain> bytes = co_await read_extents(content.get_extents({0, max_size}));
  if (!bytes) co_return make_errno(EIO);
  co_return std::string(bytes->flatten().get_view());
}

}  // namespace blobpool::filesystem
