#include "emulator/service_limits.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace blobpool::emulator {
namespace {

constexpr double kWritesPerSecond = 3500;
constexpr double kReadsPerSecond = 5500;
constexpr std::array<std::string_view, 4> kPoolDirectories{"pool", "heads", "logs", "index"};

/// The pool's prefix is unknown, so the partition ends at the last directory of a pool's layout.
/// Any other key belongs to its first directory.
std::string_view get_partition(std::string_view key) {
  std::size_t partition_size = key.find('/') + 1;
  std::size_t offset = 0;
  std::string_view parent;
  for (const std::string_view name : absl::StrSplit(get_key_directory(key), '/')) {
    offset += name.size() + 1;
    if (std::ranges::contains(kPoolDirectories, name) || (parent == "blobs" && name.size() == 1)) {
      partition_size = offset;
    }
    parent = name;
  }
  return key.substr(0, partition_size);
}

}  // namespace

bool TokenBucket::has_tokens(std::size_t count, TimePoint now) {
  const double capacity = std::max(rate_, 1.0);
  if (now > refill_time_) {
    token_count_ = std::min(capacity, token_count_ + (rate_ * to_seconds(now - refill_time_)));
    refill_time_ = now;
  }
  return token_count_ >= std::min(static_cast<double>(count), capacity);
}

std::optional<int> ServiceLimits::admit_request(const RequestInfo& request, TimePoint now,
                                                Duration duration) {
  if (!charge_partitions(request, now)) {
    ++refusal_counts_.slow_down_count;
    return kSlowDownStatus;
  }
  if (request.kind != RequestKind::put || !request.is_conditional) return std::nullopt;
  std::erase_if(write_end_times_, [now](const auto& entry) { return entry.second <= now; });
  if (write_end_times_.emplace(request.keys.front(), now + duration).second) return std::nullopt;
  ++refusal_counts_.conflict_count;
  return kConflictStatus;
}

// A batch delete is admitted as one request to its first key's partition, and then charged per key.
bool ServiceLimits::charge_partitions(const RequestInfo& request, TimePoint now) {
  const double rate = is_write(request.kind) ? kWritesPerSecond : kReadsPerSecond;
  for (const std::string& key : request.keys) {
    const std::pair id(std::string(get_partition(key)), is_write(request.kind));
    TokenBucket& tokens = partitions_.try_emplace(id, rate, now).first->second;
    if (!tokens.has_tokens(1, now) && &key == &request.keys.front()) return false;
    tokens.charge_tokens(1);
  }
  return true;
}

}  // namespace blobpool::emulator
