#pragma once

#include <vector>

#include "blobpool/time.h"
#include "format/manifest.h"

namespace blobpool {

/// Predicts the next reads in one part. A columnar engine reads the same rows from one file after
/// another, and waits for each, so a cold read of many columns would take a round trip per column.
class ColumnPredictor {
 public:
  struct Position {
    std::size_t file_index = 0;
    std::uint64_t offset = 0;
  };

  /// Once a quarter of the large files have missed the cache at the same relative position, returns
  /// that position in the others.
  std::vector<Position> record_miss(const Manifest& manifest, Position miss, TimePoint now);

 private:
  struct Miss {
    std::size_t file_index = 0;
    double fraction = 0;
    TimePoint time;
  };

  std::vector<Miss> misses_;
};

}  // namespace blobpool
