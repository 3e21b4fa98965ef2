#include "gc/index/scratch_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <utility>

#include "base/errors.h"

namespace blobpool::gc {
namespace {

// A short write to a regular file means that the disk is full.
std::unexpected<Error> make_file_error(std::string_view action, ssize_t result) {
  return make_error(ErrorCode::internal, "cannot {} a temporary file (see TMPDIR): {}", action,
                    std::generic_category().message(result < 0 ? errno : ENOSPC));
}

}  // namespace

Result<std::unique_ptr<ScratchFile>> ScratchFile::create() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "blobpool-XXXXXX";
  const int descriptor = error ? -1 : ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_file_error("create", descriptor);
  ::unlink(path.c_str());
  return std::make_unique<ScratchFile>(descriptor);
}

ScratchFile::~ScratchFile() { ::close(descriptor_); }

Status ScratchFile::write_at(std::uint64_t offset, const Bytes& content) const {
  const ssize_t size =
      ::pwrite(descriptor_, content.data(), content.size(), static_cast<off_t>(offset));
  if (std::cmp_not_equal(size, content.size())) return make_file_error("write", size);
  return {};
}

Result<Bytes> ScratchFile::read_range(ByteRange range) const {
  const MutableBuffer buffer(range.length);
  const ssize_t size =
      ::pread(descriptor_, buffer.data(), range.length, static_cast<off_t>(range.offset));
  if (std::cmp_not_equal(size, range.length)) return make_file_error("read", size);
  return buffer.share_range(0, range.length);
}

}  // namespace blobpool::gc
