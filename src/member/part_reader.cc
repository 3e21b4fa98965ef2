#include "member/part_reader.h"

#include <algorithm>

#include "member/catalog.h"
#include "member/runtime_pointer.h"

namespace blobpool {
namespace {

Error explain_read_error(Services& services, const RefName& name, const ManifestId& manifest_id,
                         Error error) {
  if (error.code != ErrorCode::not_found) return error;
  const Result<const NamespaceState*> state = services.get_live_state();
  if (!state) return state.error();
  if (!std::ranges::contains((*state)->refs.get_refs(name.first, name.second), manifest_id,
                             &Ref::manifest)) {
    return make_part_not_found(name).error();
  }
  return {ErrorCode::corrupt,
          fmt::format("table={} part={} lacks a blob: {}", name.first, name.second, error.message)};
}

struct OpenedPart {
  Services& services;
  RefName name;
  ManifestId manifest_id;
  std::shared_ptr<const Manifest> manifest;
};

/// Moves the reads of a BlobStore stream to the member's thread.
class FileStream final : public ByteSource {
 public:
  FileStream(OpenedPart part, std::size_t file_index, ByteRange range)
      : part_(std::move(part)),
        file_index_(file_index),
        range_(range),
        remaining_size_(range.length) {}

  Task<Result<Bytes>> read_next() override {
    if (remaining_size_ == 0) co_return Bytes();
    co_return co_await part_.services.runtime.call(read_on_runtime());
  }

 private:
  Task<Result<Bytes>> read_on_runtime() {
    if (!source_) source_ = part_.services.blobs->read_file(part_.manifest, file_index_, range_);
    Result<Bytes> bytes = co_await source_->read_next();
    if (!bytes) {
      co_return std::unexpected(
          explain_read_error(part_.services, part_.name, part_.manifest_id, bytes.error()));
    }
    remaining_size_ -= bytes->size();
    co_return bytes;
  }

  OpenedPart part_;
  std::size_t file_index_;
  ByteRange range_;
  std::uint64_t remaining_size_;
  std::unique_ptr<ByteSource> source_;
};

class ManifestPartReader final : public PartReader {
 public:
  ManifestPartReader(OpenedPart part, PartInfo info)
      : part_(std::move(part)), info_(std::move(info)) {}

  [[nodiscard]] const PartInfo& get_info() const override { return info_; }

  [[nodiscard]] std::vector<FileInfo> list_files() const override {
    std::vector<FileInfo> files;
    files.reserve(part_.manifest->files.size());
    for (const ManifestFile& file : part_.manifest->files) files.push_back({file.path, file.size});
    return files;
  }

  [[nodiscard]] Result<FileInfo> find_file(std::string_view path) const override {
    ASSIGN_OR_RETURN(const std::size_t index, find_file_index(*part_.manifest, part_.name, path));
    return FileInfo{std::string(path), part_.manifest->files[index].size};
  }

  [[nodiscard]] Result<std::shared_ptr<ByteSource>> read_file(std::string_view path,
                                                              ByteRange range) const override {
    ASSIGN_OR_RETURN(const std::size_t index, find_file_index(*part_.manifest, part_.name, path));
    const std::uint64_t size = part_.manifest->files[index].size;
    if (range.offset > size || range.length > size - range.offset) {
      return make_error(ErrorCode::invalid_range, "offset={} length={} exceeds the file size={}",
                        range.offset, range.length, size);
    }
    return make_shared_on<FileStream>(part_.services.runtime, part_, index, range);
  }

 private:
  OpenedPart part_;
  PartInfo info_;
};

}  // namespace

Task<Result<std::shared_ptr<const PartReader>>> open_part(Services& services, RefName name,
                                                          ReadOptions options) {
  CO_ASSIGN_OR_RETURN(const Ref ref, co_await find_ref(services, name, std::move(options)));
  CO_ASSIGN_OR_RETURN(auto manifest, co_await load_part_manifest(services, name, ref.manifest));
  PartInfo info = make_part_info(name.second, ref);
  co_return std::make_shared<ManifestPartReader>(
      OpenedPart{services, std::move(name), ref.manifest, std::move(manifest)}, std::move(info));
}

Task<Result<std::shared_ptr<const Manifest>>> load_part_manifest(Services& services, RefName name,
                                                                 ManifestId manifest_id) {
  co_return (co_await services.blobs->load_manifest(manifest_id)).transform_error([&](Error error) {
    return explain_read_error(services, name, manifest_id, std::move(error));
  });
}

Result<std::size_t> find_file_index(const Manifest& manifest, const RefName& name,
                                    std::string_view path) {
  if (const ManifestFile* file = manifest.find_file(path)) return file - manifest.files.data();
  return make_error(ErrorCode::not_found, "table={} part={} has no file={:?}", name.first,
                    name.second, path);
}

}  // namespace blobpool
