#include "blobpool/part_comparison.h"

#include "base/errors.h"
#include "member/feed/tracked_part.h"

namespace blobpool {

Task<Result<std::set<std::string>>> list_equal_files(std::shared_ptr<PartHandle> left,
                                                     std::shared_ptr<PartHandle> right) {
  const auto left_part = std::dynamic_pointer_cast<TrackedPart>(left);
  const auto right_part = std::dynamic_pointer_cast<TrackedPart>(right);
  if (!left_part || !right_part)
    co_return make_error(ErrorCode::invalid_argument, "a part handle is not from a feed");
  const auto compare_manifests = [left_part, right_part]() -> Task<Result<std::set<std::string>>> {
    CO_ASSIGN_OR_RETURN(const LoadedManifest left_loaded, co_await left_part->load_manifest());
    CO_ASSIGN_OR_RETURN(const LoadedManifest right_loaded, co_await right_part->load_manifest());
    std::set<std::string> paths;
    for (const ManifestFile& file : left_loaded.manifest->files) {
      const ManifestFile* other = right_loaded.manifest->find_file(file.path);
      if (other != nullptr &&
          std::ranges::equal(file.chunks, other->chunks, {}, &Chunk::hash, &Chunk::hash)) {
        paths.insert(file.path);
      }
    }
    co_return paths;
  };
  co_return co_await left_part->get_services().runtime.call(compare_manifests());
}

}  // namespace blobpool
