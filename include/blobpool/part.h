#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "blobpool/bytes.h"
#include "blobpool/hash.h"
#include "blobpool/time.h"

namespace blobpool {

/// Table, part and file names are non-empty UTF-8 without NUL, of at most this many bytes. A file
/// path is relative, and has no empty, "." or ".." component.
inline constexpr std::size_t kMaxNameSize = 1024;
inline constexpr std::size_t kMaxFilesPerPart = 100'000;
inline constexpr std::size_t kMaxAttributesSize = 4096;
/// The time of a part of format version 1. Some S3 clients take 1970 for a missing value.
inline constexpr WallTime kUnknownTime = std::chrono::sys_days(std::chrono::January / 1 / 2000);

struct TableInfo {
  std::string name;
  std::uint64_t part_count = 0;
  std::uint64_t byte_count = 0;
  /// These two are set only with ListOptions::includes_writers. See TableAccess::writer.
  std::vector<std::string> writers;
  /// The member follows the table.
  bool is_replica = false;
};

struct PartInfo {
  std::string name;
  std::uint64_t byte_count = 0;
  /// Covers paths and contents.
  Hash content_hash;
  /// What the part's InsertOperation gave.
  std::string attributes;
  /// When the name got this content, on its writer's clock; equal on every member. A replacement
  /// is always later than what it replaces.
  WallTime modified_at = kUnknownTime;
  /// Several origins have given the name different content: see ReadOptions::origin. The other
  /// fields describe one of the contents, the same on every member.
  bool is_conflicted = false;
  /// Of a conflicted part, sorted.
  std::vector<std::string> origins;
};

struct FileInfo {
  std::string path;
  std::uint64_t size = 0;
};

/// One version of a part. If the part is dropped it stays readable for at least a grace window.
/// Thread-safe.
class PartReader {
 public:
  virtual ~PartReader() = default;

  [[nodiscard]] virtual const PartInfo& get_info() const = 0;
  /// Sorted by path.
  [[nodiscard]] virtual std::vector<FileInfo> list_files() const = 0;
  /// Fails with `not_found`.
  [[nodiscard]] virtual Result<FileInfo> find_file(std::string_view path) const = 0;

  /// Streams verified bytes. Fails with `not_found`, or with `invalid_range` unless the range lies
  /// inside the file. The stream may outlive the reader.
  [[nodiscard]] virtual Result<std::shared_ptr<ByteSource>> read_file(std::string_view path,
                                                                      ByteRange range) const = 0;
  /// For a caller that does not know how far it will read. Consecutive ranges, also those of
  /// different readers of the part, start a read-ahead.
  virtual Task<Result<ByteChain>> read_range(std::string path, ByteRange range) const = 0;
};

/// Files that no ref names yet. Their last PUTs may be in flight: a commit runs beside them, and
/// succeeds only after them. They are safe from the collector for as long as this
/// object lives, and can be committed until the member's lease lapses. Thread-safe.
class StagedPart {
 public:
  virtual ~StagedPart() = default;

  [[nodiscard]] virtual const Hash& get_content_hash() const = 0;
  [[nodiscard]] virtual std::uint64_t get_byte_count() const = 0;
};

class PartHandle;

/// A file on a local disk, whose written bytes never change. Thread-safe.
class LocalFile {
 public:
  virtual ~LocalFile() = default;

  [[nodiscard]] virtual const std::string& get_path() const = 0;
  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  virtual Task<Result<Bytes>> read_range(ByteRange range) const = 0;
};

/// Streams the files of a new part to the pool. Usable from any executor, one call at a time.
/// Small writes are buffered, so an error can come from a later call. After an error, or to abandon
/// the part, destroy the writer.
///
/// A part that append_stored_file() or keep_files() reads by name is a *base*. The commit fails
/// with `conflict` if a base has other content by then, and with `not_found` if it has been
/// dropped.
class PartWriter : public ByteConsumer {
 public:
  /// An optional estimate of the part's size. A large part then needs fewer PUTs.
  virtual void set_expected_size(std::uint64_t /*byte_count*/) {}
  /// Ends the previous file and begins another. A duplicate or invalid path is `invalid_argument`.
  virtual Task<Status> begin_file(std::string path) = 0;
  /// Appends an earlier file of this part to the current file, without copying bytes.
  virtual Task<Status> append_written_file(std::string path) = 0;
  /// Appends all files of `part` to the current file, without copying bytes.
  virtual Task<Status> append_staged_part(std::shared_ptr<const StagedPart> part) = 0;
  /// Appends a file of a committed part to the current file, without copying bytes.
  Task<Status> append_stored_file(std::string table, std::string part, std::string path) {
    return append_stored_version(std::move(table), std::move(part), std::move(path), std::nullopt);
  }
  /// As append_stored_file(), but fails with `precondition_failed` if the part's content hash
  /// differs from a given `content_hash`.
  virtual Task<Status> append_stored_version(std::string table, std::string part, std::string path,
                                             std::optional<Hash> content_hash) = 0;
  /// Adds, without copying bytes, each file of a committed part that has not been written and is
  /// not in `removed_paths`. Call it last. Fails with `not_found` if the part is absent. The writer
  /// can then keep another part's files instead, or finish and repeat a committed request.
  virtual Task<Status> keep_files(std::string table, std::string part,
                                  std::vector<std::string> removed_paths) = 0;

  /// As append_stored_file(), but the part is no base: it may be dropped or replaced.
  virtual Task<Status> append_part_file(std::shared_ptr<PartHandle> part, std::string path) = 0;

  /// Appends `range` of `file`, at most 4 MiB, to the current file as one chunk. The writer reads
  /// it when it hashes and sends it, so it takes no upload memory.
  virtual Task<Status> append_local_chunk(std::shared_ptr<const LocalFile> file,
                                          ByteRange range) = 0;
  /// Makes finish() add the part to the member's cache. A LocalFile all of which is in the part
  /// gets a hard link there, and must not change afterwards.
  virtual void enable_caching() {}

  /// A *scratch file* has a number instead of a path, and is not in the part. It lets a caller
  /// upload many files at once, before it knows their paths. This ends the current file, and
  /// appends to a scratch file. Use multiples of 4 MiB, because each call ends a chunk.
  virtual Task<Status> write_scratch_file(std::uint64_t id, ByteChain bytes) = 0;
  /// Appends a scratch file to the current file, without copying bytes.
  virtual Task<Status> append_scratch_file(std::uint64_t id) = 0;
  /// Starts the upload of all buffered bytes, so that an idle writer holds no memory. Unlike
  /// release_memory(), it ends the current chunk, on which the content hash depends.
  virtual Task<Status> flush_chunks() = 0;

  virtual Task<Result<std::shared_ptr<const StagedPart>>> finish() = 0;
};

}  // namespace blobpool
