#pragma once

#include <functional>

#include "base/clock.h"
#include "emulator/peers/body_piece.h"
#include "emulator/request_plan.h"
#include "emulator/server/storage.h"

namespace blobpool::emulator {

/// Executes one request on the storage, with the listing and delete faults of its plan.
class StorageBackend final : public s3::Backend {
 public:
  struct UploadOptions {
    /// If it is set, only this many final bytes of the upload are kept.
    std::optional<std::uint64_t> kept_size;
    /// Awaited once the upload has arrived, with its size. An error discards the upload.
    std::function<Task<s3::Reply<>>(std::uint64_t)> admit_upload;
    /// If it is set, it replaces the reading of the upload.
    std::function<Task<Result<StoredObject>>()> receive_remote_upload;
  };

  StorageBackend(Storage& storage, const RequestPlan& plan, UploadOptions upload_options,
                 RemoteBodies& remote_bodies)
      : storage_(storage),
        plan_(plan),
        upload_options_(std::move(upload_options)),
        remote_bodies_(remote_bodies) {}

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
  Task<Result<StoredObject>> receive_upload(ByteSource& source) const;
  Task<s3::Reply<http::Body>> read_pieces(const BodyPieces& pieces, ByteRange range);

  Storage& storage_;
  const RequestPlan& plan_;
  UploadOptions upload_options_;
  RemoteBodies& remote_bodies_;
  TimePoint arrival_time_ = get_boot_time();
};

}  // namespace blobpool::emulator
