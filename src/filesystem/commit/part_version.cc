#include "filesystem/commit/part_version.h"

#include "filesystem/store_retry.h"
#include "format/object_part.h"
#include "s3/object_attributes.h"

namespace blobpool::filesystem {
namespace {

// The member gives a larger part a blob of its own.
constexpr std::uint64_t kMaxSmallPartSize = 256 * kKiB;

}  // namespace

PartVersion::PartVersion(UploadContext& context, std::vector<PartFile> files,
                         std::shared_ptr<PartUpload> upload)
    : context_(context),
      new_content_(std::make_unique<NewContent>(
          std::move(files), upload ? std::move(upload) : std::make_shared<PartUpload>(context))) {}

PartVersion::PartVersion(UploadContext& context, std::shared_ptr<PartHandle> handle)
    : context_(context), stored_(std::make_shared<StoredPart>(std::move(handle))) {}

PartVersion::Staging PartVersion::start_staging() {
  if (staging_) return *staging_;
  const Staging staging(context_.runtime);
  staging_ = std::make_unique<Staging>(staging);
  context_.runtime.spawn(run_staging(shared_from_this(), staging));
  return staging;
}

PartVersion::Staging PartVersion::prepare_commit() {
  if (stored_) return start_staging();
  std::uint64_t size = 0;
  for (const PartFile& file : new_content_->files) size += file.content->get_size();
  if (size > kMaxSmallPartSize) return start_staging();
  const Staging ready(context_.runtime);
  ready.set_value(nullptr);
  return ready;
}

Task<> PartVersion::run_staging(std::shared_ptr<PartVersion> version, Staging staging) {
  UploadContext& context = version->context_;
  const auto slot = co_await context.staging_slots.acquire(1);
  const auto stage_part = [&]() -> Task<Result<std::shared_ptr<const StagedPart>>> {
    if (version.use_count() == 1) co_return nullptr;  // Its node was changed or removed.
    if (version->stored_) {
      const std::shared_ptr<PartHandle> handle = version->stored_->handle;
      auto part = co_await handle->stage_part();
      const PartInfo& info = handle->get_info();
      if (!has_error(part, ErrorCode::corrupt) || info.byte_count > 0 || !s3::is_object_part(info))
        co_return part;
      // Each change of a directory's entries commits its marker, so a damaged one is written again.
      const auto upload = std::make_shared<PartUpload>(context);
      std::vector<PartFile> files{{std::string(kObjectPath), std::make_shared<FileContent>()}};
      co_return co_await upload->finish(std::move(files));
    }
    const std::shared_ptr<PartUpload> upload = version->new_content_->upload;
    co_return co_await upload->finish(version->new_content_->files);
  };
  staging.set_value(
      co_await retry_through_outages(context.runtime, "mount_upload_failed", stage_part));
}

void PartVersion::adopt_handle(std::shared_ptr<PartHandle> handle,
                               const SuccessorFiles& successors) {
  if (!stored_) stored_ = std::make_shared<StoredPart>();
  stored_->handle = std::move(handle);
  context_.journal.mark_changed(stored_.get());
  const std::unique_ptr<NewContent> new_content = std::exchange(new_content_, nullptr);
  if (!new_content) return;
  context_.journal.mark_changed(this);
  for (auto& [path, content] : new_content->files) {
    if (content->is_resident()) continue;
    const StoredFile file{stored_, path, content->get_size()};
    for (auto [entry, end] = successors.equal_range(path); entry != end; ++entry) {
      if (entry->second == content) continue;
      entry->second->rebase_extents(*content, file);
      context_.journal.mark_changed(entry->second.get());
    }
    *content = FileContent(file);
    context_.journal.mark_changed(content.get());
  }
}

}  // namespace blobpool::filesystem
