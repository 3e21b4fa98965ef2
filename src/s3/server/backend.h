#pragma once

#include <compare>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "http/message.h"
#include "s3/list_page.h"
#include "s3/server/service_error.h"

namespace blobpool::s3 {

struct ObjectName {
  std::string bucket;
  std::string key;

  friend auto operator<=>(const ObjectName&, const ObjectName&) = default;
};

/// Bytes that a backend holds: an upload that no key names yet, or one version of an object. Only
/// the backend that made it looks inside.
class Content {
 public:
  virtual ~Content() = default;
};
using ContentPointer = std::shared_ptr<const Content>;

struct OpenObject {
  ObjectInfo info;
  ContentPointer content;
};

struct ObjectWrite {
  ObjectName name;
  /// Concatenated, they are the object.
  std::vector<ContentPointer> pieces;
  /// The backend stamps `last_modified` unless it is set.
  ObjectInfo info;
  WriteCondition condition;
  /// Of the multipart upload that the write completes, or empty.
  std::string upload_id;
};

struct KeyDelete {
  std::string key;
  WriteCondition condition;
};

struct BucketInfo {
  std::string name;
  WallTime creation_time;
};

/// The storage behind an S3 service. PUT is stage_content and commit_object; COPY is open_object
/// and commit_object. Arguments outlive each call.
class Backend {
 public:
  virtual ~Backend() = default;

  /// Sorted by name.
  virtual Task<Reply<std::vector<BucketInfo>>> list_buckets() = 0;
  /// Fails with NoSuchBucket. Every operation in a bucket begins with this call.
  virtual Task<Reply<>> check_bucket(const std::string& bucket) = 0;
  /// An existing bucket is no error.
  virtual Task<Reply<>> create_bucket(const std::string& bucket) = 0;
  virtual Task<Reply<>> delete_bucket(const std::string& bucket) = 0;

  /// The XML document of the subresource `name`, "lifecycle" or "versioning"; empty if unset.
  virtual Task<Reply<std::string>> get_configuration(const std::string& bucket,
                                                     const std::string& name) = 0;
  virtual Task<Reply<>> set_configuration(const std::string& bucket, const std::string& name,
                                          const std::string& xml) = 0;

  virtual Task<Reply<ListPage>> list_objects(const std::string& bucket, const ListQuery& query) = 0;
  virtual Task<Reply<OpenObject>> open_object(const ObjectName& name) = 0;
  /// `range` lies inside the object. The body may outlive the backend object.
  virtual Task<Reply<http::Body>> read_object(const OpenObject& object, ByteRange range) = 0;

  /// Reads `source` to its end.
  virtual Task<Reply<ContentPointer>> stage_content(ByteSource& source) = 0;
  /// Returns the object's Last-Modified once it is durable.
  virtual Task<Reply<WallTime>> commit_object(const ObjectWrite& write) = 0;
  /// Returns one outcome per key. An absent key without a condition counts as deleted.
  virtual Task<Reply<std::vector<Reply<>>>> delete_objects(const std::string& bucket,
                                                           const std::vector<KeyDelete>& keys) = 0;
};

}  // namespace blobpool::s3
