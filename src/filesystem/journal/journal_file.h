#pragma once

#include <optional>

#include "base/file_descriptor.h"
#include "blobpool/bytes.h"

namespace blobpool::filesystem {

/// Appends a record to `transaction`. Without a value, it erases `key`.
void add_journal_record(std::string& transaction, std::string_view key,
                        std::optional<std::string_view> value);

/// A map of strings in a memory file: a snapshot, and a log of transactions. If the process is
/// killed at any instruction, the file has every transaction whose append has returned.
class JournalFile {
 public:
  struct Content {
    /// Keys and values, which are valid until the next compact(). Those that were written together
    /// are adjacent, so a reader has few cache misses.
    std::vector<std::pair<std::string_view, std::string_view>> records;
    std::vector<std::shared_ptr<char>> mappings;
  };

  /// `layout` identifies the encoding of the records.
  static Result<std::unique_ptr<JournalFile>> create(std::uint64_t layout);
  /// Fails with `unsupported` if `file` has another layout.
  static Result<std::unique_ptr<JournalFile>> open(FileDescriptor file, std::uint64_t layout);
  explicit JournalFile(FileDescriptor file);

  [[nodiscard]] int get_descriptor() const { return file_.get(); }
  /// Whether `file` is this one, and nothing has been appended since it was opened.
  [[nodiscard]] bool is_unchanged(int file) const;
  /// Fails with `corrupt`.
  [[nodiscard]] Result<Content> read_content() const;
  void append_transaction(std::string_view records);

  [[nodiscard]] std::uint64_t get_size() const;
  [[nodiscard]] bool needs_compaction() const;
  /// Moves the log into the snapshot. One other thread may append meanwhile.
  Status compact();

 private:
  struct Snapshot;
  struct Header;

  [[nodiscard]] Header& get_header() const;
  [[nodiscard]] Result<Content> read_until(std::uint64_t log_end) const;
  void write_log(std::uint64_t offset, std::string_view bytes);

  FileDescriptor file_;
  std::shared_ptr<char> header_;
  /// When the file was opened.
  std::string initial_header_;
  /// The part of the log that is being written.
  std::shared_ptr<char> window_;
  std::uint64_t window_index_ = 0;
};

}  // namespace blobpool::filesystem
