#pragma once

#include <memory>
#include <vector>

#include "blobpool/bytes.h"
#include "blobpool/time.h"

namespace blobpool::filesystem {

struct StoredFile;

/// Predicts the next reads in one part. A columnar engine reads the same rows from one file after
/// another, and waits for each, so a cold read of many columns would take a round trip per column.
class ColumnPredictor {
 public:
  /// Smaller files are marks, indexes and metadata.
  static constexpr std::uint64_t kMinColumnSize = 32 * kKiB;

  struct Prediction {
    std::shared_ptr<const StoredFile> file;
    std::uint64_t offset = 0;
  };

  void add_file(const std::shared_ptr<const StoredFile>& file);

  /// Once a quarter of the large files have missed the cache at the same relative position, returns
  /// that position in the others. A wrong guess thus fetches at most three times what was read.
  std::vector<Prediction> record_miss(const StoredFile& file, std::uint64_t offset, TimePoint now);

 private:
  struct Miss {
    /// Only compared.
    const StoredFile* file = nullptr;
    double position = 0;
    TimePoint time;
  };

  void remove_expired_files();

  std::vector<std::weak_ptr<const StoredFile>> files_;
  std::vector<Miss> misses_;
};

}  // namespace blobpool::filesystem
