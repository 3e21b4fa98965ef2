#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <shared_mutex>

#include "blobpool/bytes.h"
#include "s3/list_page.h"

namespace blobpool::emulator {

struct StoredObject {
  s3::ObjectInfo info;
  ByteChain body;
};

struct BucketUsage {
  std::uint64_t object_count = 0;
  std::uint64_t stored_bytes = 0;
};

struct BucketOptions {
  /// Applies every write, as some S3-compatible stores do.
  bool is_ignoring_conditions = false;
};

/// The objects of one bucket, with the conditional writes of Amazon S3. Thread-safe.
class Bucket {
 public:
  using Clock = std::function<WallTime()>;

  /// `clock` stamps Last-Modified.
  Bucket(Clock clock, const BucketOptions& options) : clock_(std::move(clock)), options_(options) {}

  /// Evaluates `condition`, stamps the object and stores it, atomically.
  Result<std::shared_ptr<const StoredObject>> put_object(const std::string& key,
                                                         StoredObject object,
                                                         const s3::WriteCondition& condition = {});
  /// Returns whether the key existed.
  Result<bool> delete_object(const std::string& key, const s3::WriteCondition& condition = {});

  /// Returns null for an absent key.
  [[nodiscard]] std::shared_ptr<const StoredObject> find_object(std::string_view key) const;
  [[nodiscard]] s3::ListPage list_objects(s3::ListQuery query) const;
  [[nodiscard]] BucketUsage get_usage(std::string_view key_prefix = {}) const;

 private:
  [[nodiscard]] Status evaluate_condition(std::string_view key,
                                          const s3::WriteCondition& condition) const;

  Clock clock_;
  BucketOptions options_;
  mutable std::shared_mutex mutex_;
  absl::btree_map<std::string, std::shared_ptr<const StoredObject>> objects_;
};

}  // namespace blobpool::emulator
