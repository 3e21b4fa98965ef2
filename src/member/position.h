#pragma once

#include <string>

#include "member/request_services.h"

// A position names a transaction of a namespace, as "<namespace id>-<sequence>".

namespace blobpool {

/// The position of a transaction of this member, which must be registered.
std::string format_position(const CatalogServices& services, Sequence sequence);
/// Ignores the suffix that a position of the change feed can have, from "." on.
Result<Version> parse_position(std::string_view position);

/// Returns the state of the live member, once the write at `min_position`, if any, is applied.
/// `table` is the one that the caller reads, if there is just one. The caller must use it before
/// its next suspension.
Task<Result<const NamespaceState*>> wait_for_position(const CatalogServices& services,
                                                      std::string min_position,
                                                      std::string table = {});

}  // namespace blobpool
