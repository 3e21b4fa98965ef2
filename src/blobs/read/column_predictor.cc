#include "blobs/read/column_predictor.h"

#include <set>

namespace blobpool {
namespace {

// Smaller files are marks, indexes and metadata.
constexpr std::uint64_t kMinColumnSize = 32 * kKiB;
constexpr std::size_t kMinMissedFileCount = 2;
constexpr std::size_t kMissedFileDivisor = 4;
// Of a file's size. Columns do not compress evenly.
constexpr double kPositionTolerance = 0.03;
constexpr Duration kMissLifetime = 3s;
constexpr std::size_t kMaxMissCount = 256;

}  // namespace

std::vector<ColumnPredictor::Position> ColumnPredictor::record_miss(const Manifest& manifest,
                                                                    Position miss, TimePoint now) {
  const std::uint64_t file_size = manifest.files[miss.file_index].size;
  if (file_size < kMinColumnSize) return {};
  const double fraction = static_cast<double>(miss.offset) / static_cast<double>(file_size);
  std::erase_if(misses_, [&](const Miss& other) { return other.time + kMissLifetime < now; });
  if (misses_.size() == kMaxMissCount) misses_.erase(misses_.begin());
  misses_.push_back({miss.file_index, fraction, now});

  std::set<std::size_t> missed_files;
  for (const Miss& other : misses_) {
    if (std::abs(other.fraction - fraction) <= kPositionTolerance)
      missed_files.insert(other.file_index);
  }
  if (missed_files.size() < kMinMissedFileCount) return {};

  std::vector<Position> predictions;
  for (std::size_t index = 0; index < manifest.files.size(); ++index) {
    const std::uint64_t size = manifest.files[index].size;
    if (size < kMinColumnSize || missed_files.contains(index)) continue;
    predictions.push_back(
        {index, static_cast<std::uint64_t>(fraction * static_cast<double>(size))});
    if (missed_files.size() * (kMissedFileDivisor - 1) < predictions.size()) return {};
  }
  return predictions;
}

}  // namespace blobpool
