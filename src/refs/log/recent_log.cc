#include "refs/log/recent_log.h"

#include <algorithm>

namespace blobpool {

void RecentLog::reset(Sequence sequence) {
  entries_.clear();
  size_ = 0;
  evicted_sequence_ = sequence;
}

void RecentLog::append_batch(Sequence last_sequence, Bytes encoded) {
  size_ += encoded.size();
  entries_.push_back({last_sequence, std::move(encoded)});
  while (size_ > max_size_) {
    size_ -= entries_.front().encoded.size();
    evicted_sequence_ = entries_.front().last_sequence;
    entries_.pop_front();
  }
}

std::optional<std::vector<Bytes>> RecentLog::read_batches(Sequence sequence) const {
  if (sequence < evicted_sequence_) return std::nullopt;
  std::vector<Bytes> batches;
  std::uint64_t size = 0;
  for (auto entry = std::ranges::upper_bound(entries_, sequence, {}, &Entry::last_sequence);
       entry != entries_.end() && size < kMiB; ++entry) {
    batches.push_back(entry->encoded);
    size += entry->encoded.size();
  }
  return batches;
}

}  // namespace blobpool
