#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "blobpool/bytes.h"
#include "emulator/placeholder_set.h"
#include "s3/list_page.h"

namespace blobpool::emulator {

class BodyPiece;
class DataFile;

struct StoredObject {
  s3::ObjectInfo info;
  /// The content in memory. If it is shorter than the object, it is the object's last bytes.
  ByteChain body;
  /// The content on disk, instead of `body`.
  std::vector<std::shared_ptr<const DataFile>> files;
  /// The content, instead of `body`, if other processes hold any of it.
  std::vector<std::shared_ptr<const BodyPiece>> pieces;
};

struct BucketUsage {
  std::uint64_t object_count = 0;
  std::uint64_t stored_bytes = 0;

  BucketUsage& operator+=(const BucketUsage& other) {
    object_count += other.object_count;
    stored_bytes += other.stored_bytes;
    return *this;
  }
};

struct BucketOptions {
  /// Applies every write, as some S3-compatible stores do.
  bool is_ignoring_conditions = false;
  /// Last-Modified is the time at which a PUT's request began, not the time of its application.
  bool has_arrival_stamps = false;
  /// By how much Last-Modified is ahead of Date.
  Duration stamp_offset{};
};

/// The objects of one bucket, with the conditional writes of Amazon S3. Thread-safe.
class Bucket {
 public:
  using Clock = std::function<WallTime()>;
  /// Called with the bucket's lock held. `object` is null for a delete.
  using ChangeObserver = std::function<void(const std::string& key, const StoredObject* object)>;

  /// `clock` stamps Last-Modified.
  Bucket(Clock clock, const BucketOptions& options) : clock_(std::move(clock)), options_(options) {}

  /// Call it before the bucket is shared between threads.
  void set_change_observer(ChangeObserver observer) { observer_ = std::move(observer); }

  /// Evaluates `condition`, stamps the object unless it has a time, and stores it, atomically.
  /// `request_age` is the time since the request began.
  Result<std::shared_ptr<const StoredObject>> put_object(const std::string& key,
                                                         StoredObject object,
                                                         const s3::WriteCondition& condition = {},
                                                         Duration request_age = {});
  /// Returns whether the key existed.
  Result<bool> delete_object(const std::string& key, const s3::WriteCondition& condition = {});
  /// Adds objects without content, and skips keys that exist. Large batches take the least memory.
  Status add_placeholders(const std::string& directory, std::vector<Placeholder> placeholders);

  /// Returns null for an absent key.
  [[nodiscard]] std::shared_ptr<const StoredObject> find_object(std::string_view key) const;
  [[nodiscard]] s3::ListPage list_objects(s3::ListQuery query) const;
  /// `key_prefix` is empty or a directory.
  [[nodiscard]] BucketUsage get_usage(std::string_view key_prefix = {}) const;

 private:
  // These require `mutex_`.
  [[nodiscard]] std::shared_ptr<const StoredObject> look_up_key(std::string_view key) const;
  [[nodiscard]] Status evaluate_condition(std::string_view key,
                                          const s3::WriteCondition& condition) const;
  /// Moves the erased object to `erased`, so that the caller can free it outside the lock.
  bool erase_key(const std::string& key, std::shared_ptr<const StoredObject>& erased);

  Clock clock_;
  BucketOptions options_;
  ChangeObserver observer_;
  mutable std::shared_mutex mutex_;
  absl::btree_map<std::string, std::shared_ptr<const StoredObject>> objects_;
  PlaceholderSet placeholders_;
  absl::btree_map<std::string, BucketUsage> usage_by_directory_;
};

}  // namespace blobpool::emulator
