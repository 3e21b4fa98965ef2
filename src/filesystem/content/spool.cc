#include "filesystem/content/spool.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"

namespace blobpool::filesystem {
namespace {

// One large merge leaves the rest of the memory to inserts.
constexpr std::uint64_t kAccountMemoryDivisor = 4;
// An extent, its block and their allocations.
constexpr std::uint64_t kBlockOverhead = 256;
constexpr std::uint64_t kMaxSharedAccountSize = 4 * kMiB;
constexpr std::uint64_t kMaxSharedFileSize = 64 * kMiB;

/// Calls `transfer(done_size)`, a pread or pwrite, until `size` bytes are done.
FileStatus transfer_all(std::size_t size, const auto& transfer) {
  for (std::size_t done_size = 0; done_size < size;) {
    const ssize_t count = transfer(done_size);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return make_errno(count < 0 ? errno : EIO);
    done_size += count;
  }
  return {};
}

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
  const bool is_small = account.written_bytes <= kMaxSharedAccountSize;
  std::weak_ptr<SpoolFile>& current_file = is_small ? shared_file_ : account.file;
  std::shared_ptr<SpoolFile> file = current_file.lock();
  if (!file || (is_small && file->get_size() >= kMaxSharedFileSize)) {
    CO_ASSIGN_OR_RETURN(file, co_await create_file());
    current_file = file;
  }
  const ByteRange range = file->allocate_range(size);
  const FileStatus status = co_await runtime_.offload([&] {
    return transfer_all(size, [&](std::size_t done_size) {
      return ::pwrite(file->get_descriptor(), bytes.data() + done_size, size - done_size,
                      static_cast<off_t>(range.offset + done_size));
    });
  });
  if (status) co_return Extent{std::move(file), range};
  log_event(LogLevel::error, "spool_write_failed", "directory={} error={}", directory_.native(),
            std::generic_category().message(status.error()));
  co_return make_errno(status.error());
}

Task<FileResult<std::shared_ptr<SpoolFile>>> Spool::create_file() {
  CO_ASSIGN_OR_RETURN(const int descriptor, co_await runtime_.offload([&]() -> FileResult<int> {
    std::string path = directory_ / "spool-XXXXXX";
    const int created = ::mkostemp(path.data(), O_CLOEXEC);
    if (created < 0) return make_errno(errno);
    ::unlink(path.c_str());
    return created;
  }));
  // Closing a file of gigabytes frees its pages, which takes seconds.
  const auto destroy_file = [&runtime = runtime_](SpoolFile* file) {
    const std::unique_ptr<SpoolFile> owned(file);
    const auto close_file = [closed = file->get_descriptor()] { ::close(closed); };
    runtime.is_stopped() ? close_file()
                         : runtime.spawn(runtime.offload(close_file, WorkerPool::background));
  };
  co_return std::shared_ptr<SpoolFile>(new SpoolFile(descriptor, disk_size_), destroy_file);
}

Task<Result<Bytes>> Spool::read_range(const SpoolFile& file, ByteRange range) {
  const MutableBuffer buffer(range.length);
  const FileStatus status = co_await runtime_.offload([&] {
    return transfer_all(range.length, [&](std::size_t done_size) {
      return ::pread(file.get_descriptor(), buffer.data() + done_size, range.length - done_size,
                     static_cast<off_t>(range.offset + done_size));
    });
  });
  if (status) co_return buffer.share_range(0, range.length);
  co_return make_error(ErrorCode::internal, "cannot read the spool in directory={}: {}",
                       directory_.native(), std::generic_category().message(status.error()));
}

}  // namespace blobpool::filesystem
