#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "emulator/bucket.h"
#include "emulator/server/data_directory.h"
#include "s3/server/backend.h"

namespace blobpool::emulator {

/// The emulator's buckets, in memory or in a data directory. A change is visible at once, so a
/// caller must await make_durable() before it reveals anything that it has read. Thread-safe.
class Storage {
 public:
  explicit Storage(const BucketOptions& options) : options_(options) {}

  /// Loads `path`, and stores every later change there. Call it first, or never.
  Status open_directory(const std::filesystem::path& path);
  /// Null for memory storage.
  [[nodiscard]] DataDirectory* get_directory() const { return directory_.get(); }
  Task<> make_durable();

  void create_bucket(const std::string& name);
  s3::Reply<> delete_bucket(const std::string& name);
  [[nodiscard]] s3::Reply<std::shared_ptr<Bucket>> find_bucket(const std::string& name) const;
  [[nodiscard]] std::vector<s3::BucketInfo> list_buckets() const;
  [[nodiscard]] BucketUsage get_usage(std::string_view key_prefix) const;

  [[nodiscard]] std::string get_configuration(const std::string& bucket,
                                              const std::string& name) const;
  void set_configuration(const std::string& bucket, const std::string& name,
                         const std::string& xml);

 private:
  struct BucketState {
    std::shared_ptr<Bucket> objects;
    WallTime creation_time;
    std::map<std::string, std::string> configurations;
  };

  BucketState& add_bucket(const std::string& name, WallTime creation_time);
  void record_bucket(const std::string& name, const BucketState& state);
  void record_changes(const std::string& name, Bucket& bucket);

  BucketOptions options_;
  std::unique_ptr<DataDirectory> directory_;
  mutable std::shared_mutex mutex_;
  std::map<std::string, BucketState> buckets_;
};

}  // namespace blobpool::emulator
