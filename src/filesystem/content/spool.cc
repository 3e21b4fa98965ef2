#include "filesystem/content/spool.h"

#include "base/log.h"

namespace blobpool::filesystem {
namespace {

// A small insert then does not wait for the disk.
constexpr std::uint64_t kMaxAccountMemorySize = 64 * kKiB;
// An extent, its block and their allocations.
constexpr std::uint64_t kBlockOverhead = 256;
constexpr std::uint64_t kMaxSharedAccountSize = 4 * kMiB;
constexpr std::uint64_t kMaxSharedFileSize = 64 * kMiB;
// The disk cache needs a fraction of this to notice a full disk, and to evict.
constexpr Duration kFullDiskTimeout = 3s;
constexpr Duration kFullDiskRetryInterval = 20ms;

constexpr std::string_view kFilePrefix = "written-";

std::string format_file_name(SpoolFileId id) { return fmt::format("{}{:016x}", kFilePrefix, id); }

}  // namespace

SpoolFile::SpoolFile(Spool& spool, SpoolFileId id)
    : ScratchFile(*spool.disk_, spool.directory_, format_file_name(id)), spool_(spool), id_(id) {
  allocate_range(spool.written_sizes_[id]);
  spool.unclaimed_files_.erase(id);
}

SpoolFile::~SpoolFile() {
  spool_.disk_size_ -= size_;
  spool_.written_sizes_.erase(id_);
  spool_.released_files_.push_back(spool_.directory_ / format_file_name(id_));
}

ByteRange SpoolFile::allocate_range(std::uint64_t length) {
  spool_.disk_size_ += length;
  return {std::exchange(size_, size_ + length), length};
}

Spool::~Spool() {
  if (are_files_kept_) return;
  for (const std::filesystem::path& path : released_files_) ::unlink(path.c_str());
}

Status Spool::check_saved_files(Journal& journal, const std::filesystem::path& directory) {
  for (const auto& [id, size] :
       journal.list_saved_records<SpoolFileId, std::uint64_t>(kSectionName)) {
    const std::filesystem::path path = directory / format_file_name(id);
    if (std::error_code error;
        size > 0 && (std::filesystem::file_size(path, error) < size || error))
      return make_error(ErrorCode::corrupt, "file={} lacks some of its {} bytes", path.native(),
                        size);
  }
  return {};
}

void Spool::release_unknown_files() {
  for (const SpoolFileId id : std::exchange(unclaimed_files_, {})) written_sizes_.erase(id);
  const auto names = written_sizes_ | std::views::keys | std::views::transform(format_file_name) |
                     std::ranges::to<std::set>();
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kFilePrefix) && !names.contains(name)) released_files_.push_back(entry);
  }
}

void Spool::remove_released_files() {
  if (are_files_kept_) return;
  for (std::filesystem::path& path : std::exchange(released_files_, {}))
    disk_->post_call([path = std::move(path)] { ::unlink(path.c_str()); });
}

Task<FileResult<Extent>> Spool::store_bytes(SpoolAccount& account, Bytes bytes) {
  const std::uint64_t size = bytes.size();
  account.written_bytes += size;
  if (account.written_bytes <= kMaxAccountMemorySize) {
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
    file = std::make_shared<SpoolFile>(*this, SystemRandomGenerator().generate_bits());
    current_file = file;
  }
  const ByteRange range = file->allocate_range(size);
  const auto status = co_await write_range(*file, range.offset, std::move(bytes));
  if (status) {
    std::uint64_t& written_size = written_sizes_.at(file->get_id());
    written_size = std::max(written_size, range.get_end());
    co_return Extent{std::move(file), range};
  }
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
