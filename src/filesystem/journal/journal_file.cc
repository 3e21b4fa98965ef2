#include "filesystem/journal/journal_file.h"

#include <absl/container/flat_hash_map.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <cstring>

#include "base/hashing.h"
#include "base/shared_memory.h"
#include "base/state_codec.h"

namespace blobpool::filesystem {
namespace {

// The file is sparse. It has the header, two areas for snapshots, and the log, which never wraps.
constexpr std::uint64_t kAreaSize = 1024 * kGiB;
constexpr std::uint64_t kLogOffset = 3 * kAreaSize;
constexpr std::uint64_t kFileSize = std::uint64_t{1} << 62U;
// A multiple of every page size.
constexpr std::uint64_t kWindowSize = 256 * kKiB;
constexpr std::uint64_t kMinCompactedSize = 4 * kMiB;

struct TransactionHeader {
  std::uint64_t size = 0;
  /// Its seed is the transaction's position in the log.
  std::uint64_t checksum = 0;
};

std::uint64_t get_snapshot_offset(std::uint64_t index) { return (1 + (index % 2)) * kAreaSize; }

using RecordMap = absl::flat_hash_map<std::string_view, std::string_view>;

void apply_records(std::string_view records, RecordMap& map) {
  for (StateReader reader{records}; !reader.bytes.empty();) {
    const std::string_view key = reader.read_bytes(reader.read_number());
    if (const std::uint64_t size = reader.read_number(); size > 0) {
      map[key] = reader.read_bytes(size - 1);
    } else {
      map.erase(key);
    }
  }
}

std::string_view map_range(int file, ByteRange range, JournalFile::Content& content) {
  const std::uint64_t skipped_size = range.offset % kWindowSize;
  content.mappings.push_back(
      map_memory_file(file, {range.offset - skipped_size, skipped_size + range.length + 1}));
  return {content.mappings.back().get() + skipped_size, range.length};
}

}  // namespace

struct JournalFile::Snapshot {
  std::uint64_t size = 0;
  /// The position of the first transaction that it lacks, and the seed of its checksum.
  std::uint64_t log_start = 0;
  std::uint64_t checksum = 0;
};

struct JournalFile::Header {
  [[nodiscard]] const Snapshot& get_snapshot() const { return snapshots.at(snapshot_index % 2); }

  std::uint64_t layout = 0;
  std::atomic<std::uint64_t> log_end;
  /// Written after `log_end`, which it would show to have gone back.
  std::atomic<std::uint64_t> inverted_log_end;
  std::atomic<std::uint64_t> snapshot_index;
  std::array<Snapshot, 2> snapshots;
};

void add_journal_record(std::string& transaction, std::string_view key,
                        std::optional<std::string_view> value) {
  StateWriter writer{std::move(transaction)};
  writer.write_number(key.size());
  writer.bytes += key;
  writer.write_number(value ? value->size() + 1 : 0);
  writer.bytes += value.value_or("");
  transaction = std::move(writer.bytes);
}

Result<std::unique_ptr<JournalFile>> JournalFile::create(std::uint64_t layout) {
  ASSIGN_OR_RETURN(FileDescriptor file, create_memory_file("blobpool-journal", kFileSize));
  auto journal = std::make_unique<JournalFile>(std::move(file));
  Header& header = journal->get_header();
  header.layout = layout;
  header.inverted_log_end = ~header.log_end;
  header.snapshots[0].checksum = compute_checksum("");
  return journal;
}

Result<std::unique_ptr<JournalFile>> JournalFile::open(FileDescriptor file, std::uint64_t layout) {
  if (std::cmp_not_equal(::lseek(file.get(), 0, SEEK_END), kFileSize))
    return make_error(ErrorCode::corrupt, "the journal is truncated");
  auto journal = std::make_unique<JournalFile>(std::move(file));
  if (journal->get_header().layout == layout) return journal;
  return make_error(ErrorCode::unsupported, "the journal has layout={:x}, and this version {:x}",
                    journal->get_header().layout, layout);
}

JournalFile::JournalFile(FileDescriptor file)
    : file_(std::move(file)),
      header_(map_memory_file(file_.get(), {0, sizeof(Header)})),
      initial_header_(header_.get(), sizeof(Header)) {}

bool JournalFile::is_unchanged(int file) const {
  struct stat own{};
  struct stat other{};
  return ::fstat(file_.get(), &own) == 0 && ::fstat(file, &other) == 0 &&
         own.st_ino == other.st_ino &&
         initial_header_ == std::string_view(header_.get(), sizeof(Header));
}

JournalFile::Header& JournalFile::get_header() const {
  return *reinterpret_cast<Header*>(header_.get());
}

Result<JournalFile::Content> JournalFile::read_content() const {
  if (get_header().log_end < ~get_header().inverted_log_end)
    return make_error(ErrorCode::corrupt, "the journal has lost its last transactions");
  return read_until(get_header().log_end);
}

Result<JournalFile::Content> JournalFile::read_until(std::uint64_t log_end) const {
  const auto [size, log_start, checksum] = get_header().get_snapshot();
  if (size > kAreaSize || log_end - log_start > kAreaSize || log_end > kFileSize - kLogOffset)
    return make_error(ErrorCode::corrupt, "the journal's header is damaged");
  const ByteRange snapshot_range{get_snapshot_offset(get_header().snapshot_index), size};
  const ByteRange log_range{kLogOffset + log_start, log_end - log_start};
  // Reading a hole would allocate it.
  for (const ByteRange range : {snapshot_range, log_range}) {
    if (std::cmp_less(::lseek(file_.get(), static_cast<off_t>(range.offset), SEEK_HOLE),
                      range.get_end()))
      return make_error(ErrorCode::corrupt, "the journal lacks bytes after offset={}",
                        range.offset);
  }
  Content content;
  const std::string_view snapshot = map_range(file_.get(), snapshot_range, content);
  if (compute_checksum(snapshot, log_start) != checksum)
    return make_error(ErrorCode::corrupt, "the journal's snapshot is damaged");
  RecordMap map;
  apply_records(snapshot, map);
  for (std::string_view log = map_range(file_.get(), log_range, content); !log.empty();) {
    const std::uint64_t position = log_end - log.size();
    TransactionHeader header;
    log.remove_prefix(log.copy(reinterpret_cast<char*>(&header), sizeof(header)));
    const std::string_view records = log.substr(0, header.size);
    if (compute_checksum(records, position) != header.checksum)
      return make_error(ErrorCode::corrupt, "the journal is damaged at position={}", position);
    apply_records(records, map);
    log.remove_prefix(records.size());
  }
  content.records.assign(map.begin(), map.end());
  std::ranges::sort(content.records, {}, [](const auto& record) { return record.second.data(); });
  return content;
}

void JournalFile::append_transaction(std::string_view records) {
  const std::uint64_t position = get_header().log_end;
  const TransactionHeader header{records.size(), compute_checksum(records, position)};
  write_log(position, {reinterpret_cast<const char*>(&header), sizeof(header)});
  write_log(position + sizeof(header), records);
  const std::uint64_t end = position + sizeof(header) + records.size();
  get_header().log_end.store(end, std::memory_order_release);
  get_header().inverted_log_end.store(~end, std::memory_order_release);
}

void JournalFile::write_log(std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    if (std::exchange(window_index_, offset / kWindowSize) != offset / kWindowSize || !window_) {
      window_ =
          map_memory_file(file_.get(), {kLogOffset + (window_index_ * kWindowSize), kWindowSize});
      // Saves a page fault for each page.
      ::madvise(window_.get(), kWindowSize, MADV_POPULATE_WRITE);
    }
    const std::size_t size =
        bytes.copy(window_.get() + (offset % kWindowSize), kWindowSize - (offset % kWindowSize));
    bytes.remove_prefix(size);
    offset += size;
  }
}

std::uint64_t JournalFile::get_size() const {
  const Snapshot& snapshot = get_header().get_snapshot();
  return snapshot.size + get_header().log_end - snapshot.log_start;
}

bool JournalFile::needs_compaction() const {
  return get_size() > (2 * get_header().get_snapshot().size) + kMinCompactedSize;
}

Status JournalFile::compact() {
  Header& header = get_header();
  const std::uint64_t log_end = header.log_end;
  const std::uint64_t index = header.snapshot_index + 1;
  ASSIGN_OR_RETURN(const Content content, read_until(log_end));
  const auto area = map_memory_file(file_.get(), {get_snapshot_offset(index), get_size() + 1});
  std::uint64_t size = 0;
  std::string record;
  for (const auto& [key, value] : content.records) {
    record.clear();
    add_journal_record(record, key, value);
    size += record.copy(area.get() + size, record.size());
  }
  header.snapshots.at(index % 2) = {size, log_end, compute_checksum({area.get(), size}, log_end)};
  header.snapshot_index = index;
  clear_memory_file(file_.get(), {get_snapshot_offset(index + 1), kAreaSize});
  clear_memory_file(file_.get(), {kLogOffset, log_end - (log_end % kWindowSize)});
  return {};
}

}  // namespace blobpool::filesystem
