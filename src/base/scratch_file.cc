#include "base/scratch_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/random.h"

namespace blobpool {
namespace {

constexpr std::string_view kFilePrefix = "spool-";
constexpr std::size_t kIdLength = 16;

std::unexpected<std::error_code> make_io_error(int number) {
  return std::unexpected(std::error_code(number, std::generic_category()));
}

/// Calls `transfer`, which is pread or pwrite, until `size` bytes are done.
IoResult<void> transfer_all(auto transfer, int descriptor, auto* data, std::size_t size,
                            std::uint64_t offset) {
  for (std::size_t done_size = 0; done_size < size;) {
    const ssize_t count = transfer(descriptor, data + done_size, size - done_size,
                                   static_cast<off_t>(offset + done_size));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return make_io_error(count < 0 ? errno : EIO);
    done_size += count;
  }
  return {};
}

bool is_generated_name(std::string_view name) {
  return name.starts_with(kFilePrefix) && name.size() == kFilePrefix.size() + kIdLength &&
         name.find_first_not_of("0123456789abcdef", kFilePrefix.size()) == std::string_view::npos;
}

std::shared_ptr<BlockingScratchFile> make_shared_file(const std::filesystem::path& directory) {
  // Nothing would remove an orphaned file from the system's temporary directory.
  if (directory.empty()) return std::make_shared<BlockingScratchFile>();
  const std::string name =
      fmt::format("{}{:0{}x}", kFilePrefix, SystemRandomGenerator().generate_bits(), kIdLength);
  const auto close_and_unlink = [path = directory / name](const BlockingScratchFile* file) {
    delete file;
    ::unlink(path.c_str());
  };
  return {new BlockingScratchFile(directory, name), close_and_unlink};
}

}  // namespace

IoResult<int> BlockingScratchFile::open_file() {
  const std::scoped_lock lock(mutex_);
  if (!file_ && !name_.empty()) {
    file_.reset(
        ::open((directory_ / name_).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!file_) return make_io_error(errno);
  } else if (!file_) {
    std::error_code error;
    if (directory_.empty()) directory_ = std::filesystem::temp_directory_path(error);
    if (error) return std::unexpected(error);
    std::string path = directory_ / fmt::format("{}XXXXXX", kFilePrefix);
    file_.reset(::mkostemp(path.data(), O_CLOEXEC));
    if (!file_) return make_io_error(errno);
    ::unlink(path.c_str());
  }
  return file_.get();
}

IoResult<void> BlockingScratchFile::write_bytes(std::uint64_t offset, const ByteChain& content) {
  ASSIGN_OR_RETURN(const int descriptor, open_file());
  for (const Bytes& bytes : content.get_segments()) {
    RETURN_IF_ERROR(transfer_all(::pwrite, descriptor, bytes.data(), bytes.size(), offset));
    offset += bytes.size();
  }
  return {};
}

IoResult<Bytes> BlockingScratchFile::read_bytes(ByteRange range) {
  ASSIGN_OR_RETURN(const int descriptor, open_file());
  const MutableBuffer buffer(range.length);
  RETURN_IF_ERROR(transfer_all(::pread, descriptor, buffer.data(), range.length, range.offset));
  return buffer.share_range(0, range.length);
}

ScratchFile::ScratchFile(DiskQueue& disk, const std::filesystem::path& directory)
    : disk_(disk), file_(make_shared_file(directory)) {}

// Closing a file of gigabytes frees its pages, which takes seconds.
ScratchFile::~ScratchFile() {
  disk_.post_call([file = std::move(file_)] {});
}

void ScratchFile::remove_orphaned_files(DiskQueue& disk, std::filesystem::path directory) {
  disk.post_call([directory = std::move(directory)] {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      if (is_generated_name(entry->path().filename().native())) ::unlink(entry->path().c_str());
    }
  });
}

Task<IoResult<void>> ScratchFile::write_bytes(std::uint64_t offset, ByteChain content,
                                              Duration timeout) const {
  auto write = [file = file_, offset, content = std::move(content)] {
    return file->write_bytes(offset, content);
  };
  co_return (co_await disk_.run_call(std::move(write), timeout)).value_or(make_io_error(EIO));
}

Task<IoResult<Bytes>> ScratchFile::read_bytes(ByteRange range, Duration timeout) const {
  auto read = [file = file_, range] { return file->read_bytes(range); };
  co_return (co_await disk_.run_call(std::move(read), timeout)).value_or(make_io_error(EIO));
}

}  // namespace blobpool
