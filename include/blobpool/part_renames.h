#pragma once

#include <map>

#include "blobpool/member.h"

namespace blobpool {

/// New part names, by a snapshot's table and part.
using PartRenames = std::map<std::string, std::map<std::string, std::string>>;

/// As Member::restore_snapshot(), but a table's transaction also renames some of its parts.
Task<Result<RestoreResult>> restore_with_renames(Member& member, std::string name,
                                                 std::string idempotency_key,
                                                 RestoreOptions options, PartRenames renames);

}  // namespace blobpool
