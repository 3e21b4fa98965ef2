#include "filesystem/content/spool.h"

#include "base/log.h"

namespace blobpool::filesystem {
namespace {

// One large merge leaves the rest of the memory to inserts.
constexpr std::uint64_t kAccountMemoryDivisor = 4;
// An extent, its block and their allocations.
constexpr std::uint64_t kBlockOverhead = 256;
constexpr std::uint64_t kMaxSharedAccountSize = 4 * kMiB;
constexpr std::uint64_t kMaxSharedFileSize = 64 * kMiB;
// The disk cache needs a fraction of this to notice a full disk, and to evict.
constexpr Duration kFullDiskTimeout = 3s;
constexpr Duration kFullDiskRetryInterval = 20ms;

}  // namespace

SpoolFile::~SpoolFile() { total_size_ -= size_; }

ByteRange SpoolFile::allocate_range(std::uint64_t length) {
  total_size_ += length;
  return {std::exchange(size_, size_ + length), length};
}

Task<FileResult<Extent>> Spool::store_bytes(SpoolAccount& account, Bytes bytes) {
  const std::uint64_t size = bytes.size();
  account.written_bytes += size;
  if (account.written_bytes <= memory_limit_ / kAccountMemoryDivisor) {
    if (auto memory = memory_.try_acquire(size + kBlockOverhead)) {
      co_return Extent{std::make_shared<const MemoryBlock>(std::move(bytes), *std::move(memory)),
                       {0, size}};
    }
  }
  account.disk_bytes += size;
  const bool is_small = account.written_bytes <= kMaxSharedAccountSize;
  std::weak_ptr<SpoolFile>& current_file = is_small ? shared_file_ : account.file;
  std::shared_ptr<SpoolFile> file = current_file.lock();
  if (!file || (is_small && file->get_size() >= kMaxSharedFileSize)) {
    file = std::make_shared<SpoolFile>(*disk_, directory_, disk_size_);
    current_file = file;
  }
  const ByteRange range = file->allocate_range(size);
  const auto status = co_await write_range(*file, range.offset, std::move(bytes));
  if (status) co_return Extent{std::move(file), range};
  log_event(LogLevel::error, "spool_write_failed", "directory={} error={}", directory_.native(),
            status.error().message());
  co_return make_errno(status.error().value());
}

Task<IoResult<void>> Spool::write_range(const SpoolFile& file, std::uint64_t offset, Bytes bytes) {
  const TimePoint deadline = runtime_.get_time() + kFullDiskTimeout;
  while (true) {
    const IoResult<void> status = co_await file.write_bytes(offset, bytes);
    if (status || status.error() != std::errc::no_space_on_device ||
        runtime_.get_time() >= deadline)
      co_return status;
    co_await runtime_.sleep_for(kFullDiskRetryInterval);
  }
}

Task<Result<Bytes>> Spool::read_range(const SpoolFile& file, ByteRange range) {
  auto bytes = co_await file.read_bytes(range);
  if (bytes) co_return *std::move(bytes);
  co_return make_error(ErrorCode::internal, "cannot read the spool in directory={}: {}",
                       directory_.native(), bytes.error().message());
}

}  // namespace blobpool::filesystem
