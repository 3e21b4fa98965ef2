#pragma once

#include <mutex>
#include <set>
#include <string>

namespace blobpool::gateway {

/// A table exists only while it has parts. These buckets are reported even without any, from
/// their creation or last delete until DeleteBucket or the end of the process. Thread-safe.
class EmptyBuckets {
 public:
  void add_bucket(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    if (names_.size() < kMaxBucketCount) names_.insert(name);
  }
  void remove_bucket(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    names_.erase(name);
  }
  [[nodiscard]] bool has_bucket(const std::string& name) const {
    const std::scoped_lock lock(mutex_);
    return names_.contains(name);
  }
  [[nodiscard]] std::set<std::string> get_names() const {
    const std::scoped_lock lock(mutex_);
    return names_;
  }

 private:
  /// The default quota of an AWS account.
  static constexpr std::size_t kMaxBucketCount = 10'000;

  mutable std::mutex mutex_;
  std::set<std::string> names_;
};

}  // namespace blobpool::gateway
