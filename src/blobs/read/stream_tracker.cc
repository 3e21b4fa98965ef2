#include "blobs/read/stream_tracker.h"

#include <algorithm>

namespace blobpool {
namespace {

// The buffer of ClickHouse and of coreutils. A caller that asks for less usually needs no more.
constexpr std::uint64_t kMinStreamReadSize = 128 * kKiB;
// A shorter stream may be one small read that crosses a block boundary.
constexpr std::uint64_t kMinSequentialLength = 3 * StreamTracker::kGranularity;
// A stream is expected to read this multiple of what it has read.
constexpr std::uint64_t kGrowthFactor = 4;
// Most streams from a file's start are scans, the more so if several parts have one.
constexpr std::uint64_t kFirstScanLength = 4 * kMiB;
constexpr std::uint64_t kRepeatedScanLength = 16 * kMiB;
// 1 GiB of recent reads.
constexpr std::uint64_t kMaxLengthCount = 4096;
constexpr std::uint64_t kMaxPathCount = 4096;
constexpr Duration kLongestStreamLifetime = 1s;
// Longer than nearly every GET, for which a stream may be waiting.
constexpr Duration kActivityTimeout = 250ms;

}  // namespace

StreamTracker::StreamTracker() : lengths_(kMaxLengthCount), longest_streams_(kMaxPathCount) {}

StreamTracker::Stream StreamTracker::record_read(const Manifest& manifest, std::size_t file_index,
                                                 ByteRange range, TimePoint now) {
  const ManifestFile& file = manifest.files[file_index];
  const FileKey key(manifest.checksum, file_index);
  std::uint64_t position = range.offset / kGranularity;
  const std::uint64_t* previous_length = lengths_.find_value({key, position - 1});
  Stream stream{.is_new = previous_length == nullptr};
  if (previous_length != nullptr) stream.length = *previous_length;
  for (; position * kGranularity < range.get_end(); ++position) {
    stream.length += kGranularity;
    lengths_.insert_value({key, position}, stream.length, 1);
  }
  const bool is_sequential = stream.length >= kMinSequentialLength;
  stream.is_likely = is_sequential || range.length >= std::min(kMinStreamReadSize, file.size);
  update_active_files(key, stream.is_likely && range.get_end() < file.size, now);
  if (!stream.is_likely || range.length == file.size) return stream;

  if (is_sequential) stream.expected_length = stream.length * kGrowthFactor;
  // A scan reads the same column of many parts, and would wait for a slow start in each.
  const std::uint64_t longest_length = exchange_longest_stream(file.path, {stream.length, now});
  if (stream.is_new && longest_length >= kMinSequentialLength)
    stream.expected_length = std::max(stream.expected_length, longest_length);
  if (range.offset == 0) {
    const std::uint64_t scan_length = longest_length == 0 ? kFirstScanLength : kRepeatedScanLength;
    stream.expected_length =
        std::max(stream.expected_length, scan_length - std::min(scan_length, range.length));
  }
  return stream;
}

std::uint64_t StreamTracker::exchange_longest_stream(const std::string& path,
                                                     LongestStream stream) {
  const LongestStream* longest = longest_streams_.find_value(path);
  const bool is_recent = longest != nullptr && stream.time < longest->time + kLongestStreamLifetime;
  const std::uint64_t length = is_recent ? longest->length : 0;
  if (stream.length >= length) longest_streams_.insert_value(path, stream, 1);
  return length;
}

void StreamTracker::update_active_files(FileKey file, bool is_active, TimePoint now) {
  active_files_.erase(file);
  if (is_active) active_files_.emplace(file, now);
  while (!active_files_.empty() && active_files_.front().second + kActivityTimeout < now)
    active_files_.pop_front();
}

std::uint64_t StreamTracker::find_read_offset(const Manifest& manifest, std::size_t file_index,
                                              ByteRange window) {
  const std::uint64_t end = std::min(window.get_end(), manifest.files[file_index].size);
  std::uint64_t position = window.offset / kGranularity;
  while (position * kGranularity < end &&
         lengths_.find_value({{manifest.checksum, file_index}, position}) == nullptr)
    ++position;
  return position * kGranularity;
}

}  // namespace blobpool
