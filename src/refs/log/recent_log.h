#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "blobpool/bytes.h"
#include "format/keys.h"

namespace blobpool {

/// The newest confirmed batches, encoded, for followers and change readers.
class RecentLog {
 public:
  explicit RecentLog(std::uint64_t max_size) : max_size_(max_size) {}

  /// Empties the log. The next batch follows `sequence`.
  void reset(Sequence sequence);
  void append_batch(Sequence last_sequence, Bytes encoded);

  /// Returns the next batches that have transactions after `sequence`, about a megabyte at most, or
  /// nullopt if the first of them has been evicted.
  [[nodiscard]] std::optional<std::vector<Bytes>> read_batches(Sequence sequence) const;

 private:
  struct Entry {
    Sequence last_sequence = 0;
    Bytes encoded;
  };

  std::uint64_t max_size_;
  std::uint64_t size_ = 0;
  Sequence evicted_sequence_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace blobpool
