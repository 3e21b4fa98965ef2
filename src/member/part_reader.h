#pragma once

#include "member/request_services.h"

namespace blobpool {

Task<Result<std::shared_ptr<const PartReader>>> open_part(const PartServices& services,
                                                          RefName name, ReadOptions options);

/// A missing blob means that the part was dropped, or else that the pool is damaged: the error is
/// `not_found` or `corrupt` accordingly. It is transient if the part was repacked.
Task<Result<std::shared_ptr<const Manifest>>> load_part_manifest(const PartServices& services,
                                                                 RefName name, Ref ref);

struct LoadedManifest {
  ManifestId id;
  std::shared_ptr<const Manifest> manifest;
};

/// Called when a blob of a manifest is `not_found`. Returns the manifest to which the part has been
/// repacked, or what the error means for the reader.
using RelocationFinder = std::function<Task<Result<LoadedManifest>>(ManifestId, Error)>;

std::shared_ptr<const PartReader> make_part_reader(const PartServices& services, std::string table,
                                                   PartInfo info, LoadedManifest manifest,
                                                   RelocationFinder find_relocation);

std::unexpected<Error> make_missing_blob_error(const RefName& name, const Error& cause);

/// Fails with `not_found`.
Result<std::size_t> find_file_index(const Manifest& manifest, const RefName& name,
                                    std::string_view path);

}  // namespace blobpool
