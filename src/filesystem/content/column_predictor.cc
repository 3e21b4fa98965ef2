#include "filesystem/content/column_predictor.h"

#include <set>

#include "filesystem/content/file_content.h"

namespace blobpool::filesystem {
namespace {

constexpr std::size_t kMinMissedFileCount = 2;
constexpr std::size_t kMissedFileDivisor = 4;
// Of a file's size. Columns do not compress evenly.
constexpr double kPositionTolerance = 0.03;
constexpr Duration kMissLifetime = 3s;
constexpr std::size_t kMaxMissCount = 256;

}  // namespace

void ColumnPredictor::add_file(const std::shared_ptr<const StoredFile>& file) {
  if (files_.size() == files_.capacity()) remove_expired_files();
  files_.push_back(file);
}

void ColumnPredictor::remove_expired_files() {
  std::erase_if(files_, [](const auto& other) { return other.expired(); });
}

std::vector<ColumnPredictor::Prediction> ColumnPredictor::record_miss(const StoredFile& file,
                                                                      std::uint64_t offset,
                                                                      TimePoint now) {
  if (file.size < kMinColumnSize) return {};
  const double position = static_cast<double>(offset) / static_cast<double>(file.size);
  std::erase_if(misses_, [&](const Miss& miss) { return miss.time + kMissLifetime < now; });
  if (misses_.size() == kMaxMissCount) misses_.erase(misses_.begin());
  misses_.push_back({&file, position, now});

  std::set<const StoredFile*> missed_files;
  for (const Miss& miss : misses_) {
    if (std::abs(miss.position - position) <= kPositionTolerance) missed_files.insert(miss.file);
  }
  if (missed_files.size() < kMinMissedFileCount) return {};
  remove_expired_files();
  if (missed_files.size() * kMissedFileDivisor < files_.size()) return {};

  std::vector<Prediction> predictions;
  for (const std::weak_ptr<const StoredFile>& weak_file : files_) {
    const std::shared_ptr<const StoredFile> other = weak_file.lock();
    if (missed_files.contains(other.get())) continue;
    predictions.push_back(
        {other, static_cast<std::uint64_t>(position * static_cast<double>(other->size))});
  }
  return predictions;
}

}  // namespace blobpool::filesystem
