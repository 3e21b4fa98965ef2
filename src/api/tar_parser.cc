#include "api/tar_parser.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/context/fiber.hpp>
#include <cerrno>
#include <optional>
#include <utility>

#include "api/libarchive.h"
#include "base/buffer_pool.h"
#include "base/errors.h"
#include "blobpool/part.h"

namespace blobpool::api {
namespace {

constexpr std::int64_t kEndMarkerSize = 1024;
// Leaves room for a directory entry beside each file.
constexpr std::size_t kMaxEntryCount = 2 * kMaxFilesPerPart + 1;
// libarchive keeps an entry's sparse map in memory, at up to eight times its size in the tar.
constexpr std::int64_t kMaxEntryHeaderSize = 2 * kMiB;

/// libarchive's tar reader is not recursive and uses a few KiB. The other pages of a pooled buffer
/// never become resident, while those from malloc usually are already.
struct PooledStack {
  /// A size that few other buffers have.
  static constexpr std::size_t kSize = 176 * kKiB;

  boost::context::stack_context allocate() {
    memory = allocate_buffer(kSize);
    boost::context::stack_context stack;
    stack.size = kSize;
    stack.sp = memory.get() + kSize;
    return stack;
  }
  void deallocate(boost::context::stack_context& /*stack*/) { memory.reset(); }

  std::shared_ptr<char> memory;
};

/// Removes empty and "." components. The result is empty for the archive's root.
Result<std::string> normalize_path(const char* raw_path) {
  const std::string_view path = raw_path != nullptr ? raw_path : "";
  const std::string_view shown_path = path.substr(0, kMaxNameSize);
  if (path.starts_with('/')) {
    return make_error(ErrorCode::invalid_argument, "tar entry {:?} has an absolute path",
                      shown_path);
  }
  std::vector<std::string_view> components = absl::StrSplit(path, '/', absl::SkipEmpty());
  if (std::ranges::contains(components, "..")) {
    return make_error(ErrorCode::invalid_argument, "tar entry {:?} has a '..' path component",
                      shown_path);
  }
  std::erase(components, ".");
  return absl::StrJoin(components, "/");
}

}  // namespace

/// libarchive pulls its input through a callback, so it runs on its own stack, and the callback
/// switches back to the caller of resume() until there is more input.
class TarParser::Fiber {
 public:
  Fiber()
      : parser_(std::allocator_arg, PooledStack(), [this](boost::context::fiber&& caller) {
          caller_ = std::move(caller);
          status_ = parse_archive();
          return std::move(caller_);
        }) {}
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  // Destroying a suspended fiber would throw through libarchive's C frames. The end of the input
  // makes it return instead.
  ~Fiber() {
    if (parser_) std::ignore = resume({});
  }

  Result<std::vector<TarEvent>> resume(Bytes input) {
    if (parser_) {
      next_input_ = std::move(input);
      parser_ = std::move(parser_).resume();
    }
    RETURN_IF_ERROR(status_);
    return std::exchange(events_, {});
  }

 private:
  /// Replaces `input_`. Returns false at the end of the stream.
  bool receive_input() {
    if (has_input_ended_) return false;
    input_ = {};  // It would keep its buffer allocated while the sender stalls.
    if (!next_input_) caller_ = std::move(caller_).resume();
    input_ = std::exchange(next_input_, std::nullopt).value_or(Bytes());
    if (const std::size_t index = input_.get_view().find_last_not_of('\0');
        index != std::string_view::npos) {
      nonzero_end_offset_ = received_size_ + index + 1;
    }
    received_size_ += input_.size();
    has_input_ended_ = input_.empty();
    return !has_input_ended_;
  }

  static la_ssize_t read_block(archive* /*archive*/, void* context, const void** block) {
    auto& fiber = *static_cast<Fiber*>(context);
    fiber.has_refused_input_ =
        fiber.is_header_too_large(static_cast<std::int64_t>(fiber.received_size_));
    if (fiber.has_refused_input_) return -1;
    fiber.receive_input();
    *block = fiber.input_.data();
    return static_cast<la_ssize_t>(fiber.input_.size());
  }

  [[nodiscard]] bool is_header_too_large(std::int64_t end_offset) const {
    return header_offset_ && end_offset - *header_offset_ > kMaxEntryHeaderSize;
  }

  Status parse_archive() {
    archive_read_support_format_tar(archive_.get());
    if (archive_read_open(archive_.get(), this, nullptr, read_block, nullptr) != ARCHIVE_OK) {
      return make_syntax_error();
    }
    for (std::size_t entry_count = 0; entry_count <= kMaxEntryCount; ++entry_count) {
      archive_entry* entry = nullptr;
      header_offset_ = archive_filter_bytes(archive_.get(), 0);
      const int code = archive_read_next_header(archive_.get(), &entry);
      if (has_refused_input_ || is_header_too_large(archive_filter_bytes(archive_.get(), 0))) {
        return make_error(ErrorCode::too_large,
                          "a tar entry's header and sparse map exceed max_size={} bytes; create "
                          "the tar without --sparse",
                          kMaxEntryHeaderSize);
      }
      header_offset_.reset();
      if (code == ARCHIVE_EOF) return check_end_of_archive();
      // In the "C" locale libarchive warns about a non-ASCII pax name and keeps its bytes. In a
      // UTF-8 locale it would normalize them.
      const bool has_raw_name = code == ARCHIVE_WARN && archive_errno(archive_.get()) == EILSEQ;
      if (code != ARCHIVE_OK && !has_raw_name) return make_syntax_error();
      RETURN_IF_ERROR(parse_entry(entry));
    }
    return make_error(ErrorCode::too_large, "the tar has more than max_entry_count={} entries",
                      kMaxEntryCount);
  }

  Status parse_entry(archive_entry* entry) {
    ASSIGN_OR_RETURN(std::string path, normalize_path(archive_entry_pathname(entry)));
    if (archive_entry_hardlink_is_set(entry) != 0 && archive_entry_size(entry) == 0) {
      ASSIGN_OR_RETURN(std::string target_path, normalize_path(archive_entry_hardlink(entry)));
      events_.emplace_back(TarFile{std::move(path)});
      events_.emplace_back(TarHardLink{std::move(target_path)});
      return {};
    }
    if (archive_entry_filetype(entry) == AE_IFDIR) return {};
    if (archive_entry_filetype(entry) != AE_IFREG) {
      return make_error(ErrorCode::invalid_argument,
                        "tar entry {:?} is {}; a part holds only regular files",
                        path.substr(0, kMaxNameSize),
                        archive_entry_filetype(entry) == AE_IFLNK
                            ? "a symbolic link (tar --dereference stores its target)"
                            : "a special file");
    }
    events_.emplace_back(TarFile{std::move(path)});
    return parse_content(archive_entry_size(entry));
  }

  Status parse_content(std::int64_t file_size) {
    std::int64_t end_offset = 0;
    while (true) {
      const void* block = nullptr;
      std::size_t size = 0;
      la_int64_t offset = 0;
      const int code = archive_read_data_block(archive_.get(), &block, &size, &offset);
      if (code == ARCHIVE_EOF) return add_hole(end_offset, file_size);
      if (code != ARCHIVE_OK) return make_syntax_error();
      if (size == 0) continue;
      RETURN_IF_ERROR(add_hole(end_offset, offset));
      events_.emplace_back(share_or_copy(input_, {static_cast<const char*>(block), size}));
      end_offset = offset + static_cast<std::int64_t>(size);
    }
  }

  Status add_hole(std::int64_t begin_offset, std::int64_t end_offset) {
    if (end_offset == begin_offset) return {};
    if (end_offset < begin_offset) {
      return make_error(ErrorCode::invalid_argument,
                        "malformed tar: a sparse map goes back from offset={} to offset={}",
                        begin_offset, end_offset);
    }
    const auto size = static_cast<std::uint64_t>(end_offset - begin_offset);
    hole_bytes_ += size;
    if (hole_bytes_ > kMaxTarHoleBytes) {
      return make_error(ErrorCode::too_large, "the tar's sparse entries exceed max_hole_bytes={}",
                        kMaxTarHoleBytes);
    }
    events_.emplace_back(TarHole{size});
    return {};
  }

  /// libarchive also reports the end if the input stops between entries, or at one zero block,
  /// even one that follows an extended header.
  Status check_end_of_archive() {
    const std::int64_t marker_offset = archive_read_header_position(archive_.get());
    if (archive_filter_bytes(archive_.get(), 0) - marker_offset != kEndMarkerSize) {
      return make_error(ErrorCode::invalid_argument,
                        "truncated or malformed tar: no end-of-archive marker at offset={}",
                        marker_offset);
    }
    do {  // NOLINT(cppcoreguidelines-avoid-do-while)
      if (std::cmp_greater(nonzero_end_offset_, marker_offset)) {
        return make_error(ErrorCode::invalid_argument,
                          "malformed tar: data follows the end-of-archive marker at offset={}",
                          marker_offset);
      }
    } while (receive_input());
    return {};
  }

  [[nodiscard]] std::unexpected<Error> make_syntax_error() const {
    if (has_input_ended_) {
      return make_error(ErrorCode::invalid_argument,
                        "truncated tar: the body ends after {} bytes, before the end-of-archive "
                        "marker",
                        received_size_);
    }
    const char* reason = archive_error_string(archive_.get());
    return make_error(ErrorCode::invalid_argument,
                      "malformed tar at offset={}: {} (expected an uncompressed ustar, GNU or pax "
                      "archive)",
                      archive_read_header_position(archive_.get()),
                      reason != nullptr ? reason : "invalid header");
  }

  ArchiveHandle archive_{archive_read_new(), archive_read_free};
  std::optional<Bytes> next_input_;
  Bytes input_;
  std::size_t received_size_ = 0;
  /// Every received byte from this offset on is zero.
  std::size_t nonzero_end_offset_ = 0;
  bool has_input_ended_ = false;
  /// Set while libarchive reads the header that begins there.
  std::optional<std::int64_t> header_offset_;
  bool has_refused_input_ = false;
  std::uint64_t hole_bytes_ = 0;
  std::vector<TarEvent> events_;
  Status status_;
  boost::context::fiber caller_;
  boost::context::fiber parser_;
};

TarParser::TarParser() : fiber_(std::make_unique<Fiber>()) {}

TarParser::~TarParser() = default;

Result<std::vector<TarEvent>> TarParser::parse_next(Bytes input) {
  return fiber_->resume(std::move(input));
}

}  // namespace blobpool::api
