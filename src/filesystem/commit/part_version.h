#pragma once

#include <memory>
#include <vector>

#include "filesystem/commit/part_upload.h"

namespace blobpool::filesystem {

/// By path, the later contents of a version's files.
using SuccessorFiles = std::multimap<std::string, std::shared_ptr<FileContent>>;

/// The immutable content of one ref. It holds the files' bytes until the part is committed, and a
/// handle afterwards, so it can be staged again at any time.
class PartVersion : public std::enable_shared_from_this<PartVersion> {
 public:
  /// `upload` has streamed some of `files`, or is null.
  PartVersion(UploadContext& context, std::vector<PartFile> files,
              std::shared_ptr<PartUpload> upload);
  PartVersion(UploadContext& context, std::shared_ptr<PartHandle> handle);
  PartVersion(UploadContext& context, std::shared_ptr<StoredPart> stored)
      : context_(context), stored_(std::move(stored)) {}

  /// Empty once the part is committed.
  [[nodiscard]] std::vector<PartFile> list_new_files() const {
    return new_content_ ? new_content_->files : std::vector<PartFile>();
  }
  /// Null until the part is committed.
  [[nodiscard]] const std::shared_ptr<StoredPart>& get_stored_part() const { return stored_; }
  /// The last committed ref with this content, or null.
  [[nodiscard]] const PartInfo* find_info() const {
    return stored_ ? &stored_->handle->get_info() : nullptr;
  }

  using Staging = Future<Result<std::shared_ptr<const StagedPart>>>;
  /// Stages the part in the background, unless that has begun. An error is permanent.
  Staging start_staging();
  /// The same, except that a small new part is ready at once, without a value. Its commit stages it
  /// with the others, so that they share one blob.
  Staging prepare_commit();
  /// Call it after a commit, and when the lease under which the part was staged has lapsed. An
  /// attempt in progress continues.
  void discard_staging() {
    if (staging_ && staging_->is_ready()) staging_.reset();
  }

  /// Records a committed ref with this content. The files then refer to it instead of their bytes.
  /// So do `successors`, where they are unchanged, because a lapse can lose the replaced ref.
  void adopt_handle(std::shared_ptr<PartHandle> handle, const SuccessorFiles& successors = {});

 private:
  struct NewContent {
    std::vector<PartFile> files;
    std::shared_ptr<PartUpload> upload;
  };

  static Task<> run_staging(std::shared_ptr<PartVersion> version, Staging staging);

  UploadContext& context_;
  /// Null once `stored_` is set.
  std::unique_ptr<NewContent> new_content_;
  std::shared_ptr<StoredPart> stored_;
  std::unique_ptr<Staging> staging_;
};

}  // namespace blobpool::filesystem
