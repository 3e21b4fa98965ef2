#include "filesystem/commit/part_version.h"

#include "filesystem/content/retry.h"

namespace blobpool::filesystem {
namespace {

// The member gives a larger part a blob of its own.
constexpr std::uint64_t kMaxSmallPartSize = 256 * kKiB;

}  // namespace

PartVersion::PartVersion(UploadContext& context, std::vector<PartFile> files,
                         std::shared_ptr<PartUpload> upload)
    : context_(context),
      files_(std::move(files)),
      upload_(upload ? std::move(upload) : std::make_shared<PartUpload>(context)) {}

PartVersion::PartVersion(UploadContext& context, std::shared_ptr<PartHandle> handle)
    : context_(context), stored_(std::make_shared<StoredPart>(std::move(handle))) {}

PartVersion::Staging PartVersion::start_staging() {
  if (staging_) return *staging_;
  const Staging staging = staging_.emplace(context_.runtime);
  context_.runtime.spawn(run_staging(shared_from_this(), staging));
  return staging;
}

PartVersion::Staging PartVersion::prepare_commit() {
  std::uint64_t size = 0;
  for (const PartFile& file : files_) size += file.content->get_size();
  if (stored_ || size > kMaxSmallPartSize) return start_staging();
  const Staging ready(context_.runtime);
  ready.set_value(nullptr);
  return ready;
}

Task<> PartVersion::run_staging(std::shared_ptr<PartVersion> version, Staging staging) {
  UploadContext& context = version->context_;
  const auto stage_part = [&]() -> Task<Result<std::shared_ptr<const StagedPart>>> {
    const auto slot = co_await context.staging_slots.acquire(1);
    if (version.use_count() == 1) co_return nullptr;  // Its node was changed or removed.
    if (version->stored_) {
      const std::shared_ptr<PartHandle> handle = version->stored_->handle;
      co_return co_await handle->stage_part();
    }
    const std::shared_ptr<PartUpload> upload = version->upload_;
    co_return co_await upload->finish(version->files_);
  };
  staging.set_value(
      co_await retry_while_transient(context.runtime, "mount_upload_failed", stage_part));
}

void PartVersion::adopt_handle(std::shared_ptr<PartHandle> handle) {
  if (!stored_) stored_ = std::make_shared<StoredPart>();
  stored_->handle = std::move(handle);
  upload_.reset();
  for (auto& [path, content] : std::exchange(files_, {})) {
    StoredFile file{stored_, std::move(path), content->get_size()};
    if (const auto bytes = content->find_in_memory())
      context_.contents.cache.add_file(file, *bytes);
    *content = FileContent(std::move(file));
  }
}

}  // namespace blobpool::filesystem
