#include "filesystem/content/spool.h"

#include "base/log.h"

namespace blobpool::filesystem {
namespace {

// A small insert then does not wait for the disk.
constexpr std::uint64_t kMaxMemoryFileSize = 64 * kKiB;
// An extent, its block and their allocations.
constexpr std::uint64_t kBlockOverhead = 256;
// The disk cache needs a fraction of this to notice a full disk, and to evict.
constexpr Duration kFullDiskTimeout = 3s;
constexpr Duration kFullDiskRetryInterval = 20ms;

constexpr std::string_view kFilePrefix = "written-";

std::string format_file_name(SpoolFileId id) { return fmt::format("{}{:016x}", kFilePrefix, id); }

}  // namespace

SpoolFile::SpoolFile(Spool& spool, SpoolFileId id)
    : spool_(spool),
      id_(id),
      file_(std::make_shared<WrittenFile>(spool.disk_, spool.directory_ / format_file_name(id),
                                          spool.list_segments(id))) {
  spool.written_sizes_[id] = file_->get_size();
  spool.disk_size_ += file_->get_size();
  spool.unclaimed_files_.erase(id);
}

SpoolFile::~SpoolFile() {
  spool_.disk_size_ -= file_->get_size();
  spool_.erase_records(id_);
  spool_.released_files_.push_back({file_->get_path(), file_});
}

Spool::~Spool() {
  if (are_files_kept_) return;
  for (const ReleasedFile& released : released_files_) ::unlink(released.path.c_str());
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

std::vector<WrittenFile::Segment> Spool::list_segments(SpoolFileId id) const {
  std::vector<WrittenFile::Segment> segments;
  for (auto entry = segments_.get_map().lower_bound({id, 0});
       entry != segments_.end() && entry->first.first == id; ++entry)
    segments.push_back(entry->second);
  return segments;
}

void Spool::erase_records(SpoolFileId id) {
  written_sizes_.erase(id);
  for (const auto& segment : list_segments(id))
    segments_.erase(std::pair(id, segment.range.offset));
}

void Spool::release_unknown_files() {
  for (const SpoolFileId id : std::exchange(unclaimed_files_, {})) erase_records(id);
  const auto names = written_sizes_ | std::views::keys | std::views::transform(format_file_name) |
                     std::ranges::to<std::set>();
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kFilePrefix) && !names.contains(name))
      released_files_.push_back({entry.path()});
  }
}

void Spool::remove_released_files() {
  if (are_files_kept_) return;
  std::vector<std::string> paths;
  std::erase_if(released_files_, [&](const ReleasedFile& released) {
    const bool is_unused = released.file.expired();
    if (is_unused) paths.push_back(released.path);
    return is_unused;
  });
  if (paths.empty()) return;
  disk_->post_call([paths = std::move(paths)] {
    for (const std::string& path : paths) ::unlink(path.c_str());
  });
}

std::optional<StoredWrite> Spool::try_store_in_memory(const Bytes& bytes) {
  auto memory = memory_.try_acquire(bytes.size() + kBlockOverhead);
  if (!memory) return std::nullopt;
  return StoredWrite{
      {std::make_shared<const MemoryBlock>(bytes, *std::move(memory)), {0, bytes.size()}}};
}

Task<FileResult<StoredWrite>> Spool::store_write(std::shared_ptr<const FileContent> content,
                                                 std::uint64_t offset, Bytes bytes) {
  SpoolCursor& cursor = content->spool_cursor;
  cursor.written_size += bytes.size();
  std::shared_ptr<SpoolFile> file = cursor.file.lock();
  if (!file && cursor.written_size <= kMaxMemoryFileSize) {
    if (auto write = try_store_in_memory(bytes)) co_return *std::move(write);
  }
  StoredWrite write;
  ByteChain output;
  if (!file || file->is_sealed()) {
    cursor.file = file =
        std::make_shared<SpoolFile>(*this, SystemRandomGenerator().generate_bits());
    // With the earlier bytes, the new file is a copy of `content`, and can become a cache file.
    if (offset == content->get_size() && offset <= kMaxMemoryFileSize)
      output = content->find_in_memory().value_or(ByteChain());
    write.copied_extents = content->get_extents({0, output.size()});
  }
  output.append(bytes);
  disk_size_ += output.size();
  const ByteRange range = file->get_file()->allocate_range(output.size());
  write.extent = {file, {range.get_end() - bytes.size(), bytes.size()}};

  const TimePoint deadline = runtime_.get_time() + kFullDiskTimeout;
  while (true) {
    const IoResult<void> status = co_await file->get_file()->write_bytes(range.offset, output);
    if (status) break;
    // The copy frees the caller's buffer, which may be far larger than `bytes`.
    if (auto in_memory = try_store_in_memory(Bytes(std::string(bytes.get_view()))))
      co_return *std::move(in_memory);
    if (status.error() != std::errc::no_space_on_device || runtime_.get_time() >= deadline) {
      log_event(LogLevel::error, "spool_write_failed", "directory={} error={}", directory_.native(),
                status.error().message());
      co_return make_errno(status.error().value());
    }
    co_await runtime_.sleep_for(kFullDiskRetryInterval);
  }
  std::uint64_t& written_size = written_sizes_.at(file->get_id());
  written_size = std::max(written_size, range.get_end());
  for (const auto& segment : file->get_file()->list_segments(range))
    segments_[{file->get_id(), segment.range.offset}] = segment;
  co_return write;
}

}  // namespace blobpool::filesystem
