#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "s3/server/backend.h"

namespace blobpool::s3 {

/// How the checksum of a multipart object is formed. Both fields are empty if it has none.
struct ChecksumScheme {
  std::string algorithm;
  /// FULL_OBJECT or COMPOSITE.
  std::string type;
};

struct MultipartUpload {
  ObjectName name;
  std::string id;
  Metadata metadata;
  ChecksumScheme checksum_scheme;
  WallTime creation_time;
  TimePoint last_use_time;
  std::map<std::uint32_t, OpenObject> parts;
  /// The key was written or deleted after the upload was created.
  bool has_key_changed = false;
  std::size_t running_completion_count = 0;
};

/// The unfinished multipart uploads of one service. They live in memory only. Thread-safe.
class MultipartUploads {
 public:
  static constexpr std::size_t kMaxUploadCount = 10'000;
  /// An abandoned upload pins its parts, so it is aborted after this time without a request.
  static constexpr Duration kMaxIdleTime = 24h;

  Reply<std::string> create_upload(const ObjectName& name, Metadata metadata,
                                   ChecksumScheme checksum_scheme);

  /// Each of these fails with NoSuchUpload.
  Reply<ChecksumScheme> get_checksum_scheme(const ObjectName& name, const std::string& id);
  Reply<MultipartUpload> get_upload(const ObjectName& name, const std::string& id);
  Reply<> put_part(const ObjectName& name, const std::string& id, std::uint32_t number,
                   OpenObject part);
  /// Fails with `overloaded` while a completion runs, which may still create the object.
  Reply<> remove_upload(const ObjectName& name, const std::string& id);
  /// After a success, call end_completion().
  Reply<MultipartUpload> begin_completion(const ObjectName& name, const std::string& id);

  void end_completion(const ObjectName& name, const std::string& id);

  /// Removes the upload, if it still exists, and remembers the ETag of its object.
  void record_completion(const ObjectName& name, const std::string& id, std::string etag);
  /// Returns the ETag of a recent completion, for a client that repeats it after a lost reply.
  std::optional<std::string> find_completion(const ObjectName& name, const std::string& id);

  /// Sorted by key and id, and without their parts.
  std::vector<MultipartUpload> list_uploads(const ObjectName& prefix);
  /// True if an unfinished upload has had a request since `time`.
  bool has_upload_used_since(TimePoint time);
  void record_key_change(const ObjectName& name);

 private:
  Reply<MultipartUpload*> find_upload(const ObjectName& name, const std::string& id);
  void remove_idle_uploads();

  std::mutex mutex_;
  std::map<std::pair<ObjectName, std::string>, MultipartUpload> uploads_;
  /// At most kMaxUploadCount, by id, which sorts by creation time.
  std::map<std::pair<std::string, ObjectName>, std::string> completed_etags_;
  TimePoint next_expiry_check_;
};

}  // namespace blobpool::s3
