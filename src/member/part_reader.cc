#include "member/part_reader.h"

#include <algorithm>

#include "member/catalog.h"
#include "member/runtime_pointer.h"
#include "member/snapshots/snapshot_tables.h"
#include "refs/runs/record_scanner.h"

namespace blobpool {
namespace {

/// Returns the ref to which the content of `ref` has moved, if `error` says that a blob of `ref` is
/// gone. Otherwise returns what `error` means for the caller.
Task<Result<Ref>> find_relocated_ref(const PartServices& services, RefName name, Ref ref,
                                     Error error) {
  if (error.code != ErrorCode::not_found) co_return std::unexpected(std::move(error));
  CO_ASSIGN_OR_RETURN(const RefList refs, co_await read_live_refs(services, name));
  if (std::ranges::contains(refs, ref.manifest, &Ref::manifest)) {
    co_return make_missing_blob_error(name, error);
  }
  const auto* const relocated = std::ranges::find(refs, ref.content_hash, &Ref::content_hash);
  if (relocated != refs.end()) co_return *relocated;
  if (refs.empty()) co_return make_part_not_found(name);
  // An overwritten name has existed throughout, so `not_found` would be a wrong answer.
  co_return make_error(ErrorCode::storage_unavailable,
                       "{} was replaced during the read; open it again", describe_ref_name(name));
}

/// Searches every table for a relocation of `ref`, whose part may have been renamed.
Task<Result<std::optional<NamedRef>>> search_relocated_ref(const PartServices& services, Ref ref) {
  CO_ASSIGN_OR_RETURN(const NamespaceState* state, services.own_namespace.get_live_state());
  LayeredRefs refs(state->refs.get_cache());
  for (const auto& [name, table] : state->refs.get_tables()) refs.add_table(name, table);
  std::optional<NamedRef> newest;
  const Status status = co_await scan_tables(
      std::move(refs), {RequestClass::background}, [&](std::vector<NamedRef> page) -> Task<Status> {
        for (NamedRef& named : page) {
          // A relocation has the greater manifest, so a reader never returns to an earlier one.
          if (named.ref.content_hash == ref.content_hash &&
              named.ref.manifest > (newest ? newest->ref : ref).manifest) {
            newest = std::move(named);
          }
        }
        co_return Status();
      });
  CO_RETURN_IF_ERROR(status.transform_error(make_node_error_transient));
  co_return newest;
}

/// As find_relocated_ref(), but under any name.
Task<Result<NamedRef>> find_current_ref(const PartServices& services, RefName name, Ref ref,
                                        Error error) {
  const Result<Ref> relocated = co_await find_relocated_ref(services, name, ref, std::move(error));
  if (relocated) co_return NamedRef{name.first, name.second, *relocated};
  if (!has_error(relocated, ErrorCode::corrupt)) {
    CO_ASSIGN_OR_RETURN(const auto renamed, co_await search_relocated_ref(services, ref));
    if (renamed) co_return *renamed;
  }
  co_return std::unexpected(relocated.error());
}

/// Shared by a PartReader and its streams. Only the member's thread may use `current`, which
/// follows the part's relocations.
struct OpenedPart {
  const PartServices& services;
  RefName name;
  LoadedManifest current;
  RelocationFinder find_relocation;

  /// Succeeds if a read through the manifest `id` has failed only because the part was repacked.
  Task<Status> follow_relocation(ManifestId id, Error error) {
    if (error.code != ErrorCode::not_found) co_return std::unexpected(std::move(error));
    CO_ASSIGN_OR_RETURN(current, co_await find_relocation(id, std::move(error)));
    services.runtime.record_probe("read_follows_relocation");
    co_return Status();
  }
};

Task<Result<ByteChain>> read_part_range(std::shared_ptr<OpenedPart> part, std::size_t file_index,
                                        ByteRange range) {
  while (true) {
    const LoadedManifest loaded = part->current;
    auto content = co_await part->services.blobs.read_range(loaded.manifest, file_index, range);
    if (content) co_return content;
    CO_RETURN_IF_ERROR(co_await part->follow_relocation(loaded.id, content.error()));
  }
}

/// Moves the reads of a BlobStore stream to the member's thread.
class FileStream final : public ByteSource {
 public:
  FileStream(std::shared_ptr<OpenedPart> part, std::size_t file_index, ByteRange range)
      : part_(std::move(part)), file_index_(file_index), remaining_range_(range) {}

  Task<Result<Bytes>> read_next() override {
    if (remaining_range_.length == 0) co_return Bytes();
    co_return co_await part_->services.runtime.call(read_on_runtime());
  }

  // The next read and the destructor run on the member's thread too, and therefore later.
  void release_memory() override {
    asio::dispatch(part_->services.runtime.get_executor(), [this] {
      if (source_) source_->release_memory();
    });
  }

 private:
  Task<Result<Bytes>> read_on_runtime() {
    while (true) {
      if (!source_) {
        source_ =
            part_->services.blobs.read_file(part_->current.manifest, file_index_, remaining_range_);
        source_id_ = part_->current.id;
      }
      Result<Bytes> bytes = co_await source_->read_next();
      if (bytes) {
        remaining_range_.offset += bytes->size();
        remaining_range_.length -= bytes->size();
        co_return bytes;
      }
      CO_RETURN_IF_ERROR(co_await part_->follow_relocation(source_id_, bytes.error()));
      source_.reset();
    }
  }

  std::shared_ptr<OpenedPart> part_;
  std::size_t file_index_;
  ByteRange remaining_range_;
  std::unique_ptr<ByteSource> source_;
  /// The manifest that `source_` reads.
  ManifestId source_id_;
};

class ManifestPartReader final : public PartReader {
 public:
  ManifestPartReader(OpenedPart part, PartInfo info)
      : part_(std::make_shared<OpenedPart>(std::move(part))),
        manifest_(part_->current.manifest),
        info_(std::move(info)) {}

  [[nodiscard]] const PartInfo& get_info() const override { return info_; }

  [[nodiscard]] std::vector<FileInfo> list_files() const override {
    std::vector<FileInfo> files;
    files.reserve(manifest_->files.size());
    for (const ManifestFile& file : manifest_->files) files.push_back({file.path, file.size});
    return files;
  }

  [[nodiscard]] Result<FileInfo> find_file(std::string_view path) const override {
    ASSIGN_OR_RETURN(const std::size_t index, find_file_index(*manifest_, part_->name, path));
    return FileInfo{std::string(path), manifest_->files[index].size};
  }

  [[nodiscard]] Result<std::shared_ptr<ByteSource>> read_file(std::string_view path,
                                                              ByteRange range) const override {
    ASSIGN_OR_RETURN(const std::size_t index, find_file_with_range(path, range));
    return make_shared_on<FileStream>(part_->services.runtime, part_, index, range);
  }

  Task<Result<ByteChain>> read_range(std::string path, ByteRange range) const override {
    CO_ASSIGN_OR_RETURN(const std::size_t index, find_file_with_range(path, range));
    co_return co_await part_->services.runtime.call(read_part_range(part_, index, range));
  }

 private:
  [[nodiscard]] Result<std::size_t> find_file_with_range(std::string_view path,
                                                         ByteRange range) const {
    ASSIGN_OR_RETURN(const std::size_t index, find_file_index(*manifest_, part_->name, path));
    const std::uint64_t size = manifest_->files[index].size;
    if (range.offset <= size && range.length <= size - range.offset) return index;
    return make_error(ErrorCode::invalid_range, "offset={} length={} exceeds the file size={}",
                      range.offset, range.length, size);
  }

  std::shared_ptr<OpenedPart> part_;
  /// As of the opening. A relocation changes no path, size or file index.
  std::shared_ptr<const Manifest> manifest_;
  PartInfo info_;
};

}  // namespace

Task<Result<std::shared_ptr<const PartReader>>> open_part(const PartServices& services,
                                                          RefName name, ReadOptions options) {
  CO_ASSIGN_OR_RETURN(const Ref ref, co_await find_ref(services, name, options));
  if (!options.snapshot.empty()) name.first.insert(0, make_snapshot_prefix(options.snapshot));
  CO_ASSIGN_OR_RETURN(auto manifest, co_await load_part_manifest(services, name, ref));
  const auto find_relocation = [&services, name, ref](ManifestId id,
                                                      Error error) -> Task<Result<LoadedManifest>> {
    Ref failed = ref;
    failed.manifest = id;
    CO_ASSIGN_OR_RETURN(const NamedRef current,
                        co_await find_current_ref(services, name, failed, std::move(error)));
    CO_ASSIGN_OR_RETURN(auto loaded,
                        co_await load_part_manifest(services, current.get_name(), current.ref));
    co_return LoadedManifest{current.ref.manifest, std::move(loaded)};
  };
  co_return make_part_reader(services, name.first, make_part_info(name.second, ref),
                             {ref.manifest, std::move(manifest)}, find_relocation);
}

std::shared_ptr<const PartReader> make_part_reader(const PartServices& services, std::string table,
                                                   PartInfo info, LoadedManifest manifest,
                                                   RelocationFinder find_relocation) {
  OpenedPart part{
      services, {std::move(table), info.name}, std::move(manifest), std::move(find_relocation)};
  return std::make_shared<ManifestPartReader>(std::move(part), std::move(info));
}

std::unexpected<Error> make_missing_blob_error(const RefName& name, const Error& cause) {
  return make_error(ErrorCode::corrupt, "{} lacks a blob: {}", describe_ref_name(name),
                    cause.message);
}

Task<Result<std::shared_ptr<const Manifest>>> load_part_manifest(const PartServices& services,
                                                                 RefName name, Ref ref) {
  auto manifest = co_await services.blobs.load_manifest(ref.manifest);
  if (manifest) co_return manifest;
  CO_RETURN_IF_ERROR(co_await find_relocated_ref(services, name, ref, manifest.error()));
  co_return make_error(ErrorCode::storage_unavailable,
                       "{} was repacked while its manifest was loading", describe_ref_name(name));
}

Result<std::size_t> find_file_index(const Manifest& manifest, const RefName& name,
                                    std::string_view path) {
  if (const ManifestFile* file = manifest.find_file(path)) return file - manifest.files.data();
  return make_error(ErrorCode::not_found, "{} has no file={:?}", describe_ref_name(name), path);
}

}  // namespace blobpool
