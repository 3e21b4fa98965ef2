#pragma once

#include "gateway/empty_buckets.h"
#include "gateway/object_writer.h"
#include "s3/server/action.h"

namespace blobpool::gateway {

/// Commits the changes of these buckets and keys that have returned on the member's mount. An empty
/// key stands for all.
using MountBarrier = std::function<Task<Status>(std::vector<std::pair<std::string, std::string>>)>;

/// Executes one request on a member. A bucket is a table.
class MemberBackend final : public s3::Backend {
 public:
  struct RequestState {
    s3::Action action;
    ObjectWriter writer;
    /// One for each key that the request writes or deletes.
    std::vector<WriteOrder::Ticket> tickets;
    ReadOptions read_options;
  };

  MemberBackend(Member& member, EmptyBuckets& empty_buckets,
                const MountBarrier& commit_mount_changes, RequestState request)
      : member_(member),
        empty_buckets_(empty_buckets),
        commit_mount_changes_(commit_mount_changes),
        request_(std::move(request)) {}

  Task<s3::Reply<std::vector<s3::BucketInfo>>> list_buckets() override;
  Task<s3::Reply<>> check_bucket(const std::string& bucket) override;
  Task<s3::Reply<>> create_bucket(const std::string& bucket) override;
  Task<s3::Reply<>> delete_bucket(const std::string& bucket) override;
  Task<s3::Reply<std::string>> get_configuration(const std::string& bucket,
                                                 const std::string& name) override;
  Task<s3::Reply<>> set_configuration(const std::string& bucket, const std::string& name,
                                      const std::string& xml) override;
  Task<s3::Reply<s3::ListPage>> list_objects(const std::string& bucket,
                                             const s3::ListQuery& query) override;
  Task<s3::Reply<s3::OpenObject>> open_object(const s3::ObjectName& name) override;
  Task<s3::Reply<http::Body>> read_object(const s3::OpenObject& object, ByteRange range) override;
  Task<s3::Reply<s3::ContentPointer>> stage_content(ByteSource& source) override;
  Task<s3::Reply<WallTime>> commit_object(const s3::ObjectWrite& write) override;
  Task<s3::Reply<std::vector<s3::Reply<>>>> delete_objects(
      const std::string& bucket, const std::vector<s3::KeyDelete>& keys) override;

 private:
  Task<Result<bool>> has_parts(const std::string& table);

  Member& member_;
  EmptyBuckets& empty_buckets_;
  /// A write calls it before it reads a key.
  const MountBarrier& commit_mount_changes_;
  RequestState request_;
};

}  // namespace blobpool::gateway
