#pragma once

#include "member/services.h"

namespace blobpool {

Task<Result<std::shared_ptr<const PartReader>>> open_part(Services& services, RefName name,
                                                          ReadOptions options);

/// A missing blob means that the part was dropped, or else that the pool is damaged: the error is
/// `not_found` or `corrupt` accordingly. It is transient if the part was repacked.
Task<Result<std::shared_ptr<const Manifest>>> load_part_manifest(Services& services, RefName name,
                                                                 Ref ref);

/// Fails with `not_found`.
Result<std::size_t> find_file_index(const Manifest& manifest, const RefName& name,
                                    std::string_view path);

}  // namespace blobpool
