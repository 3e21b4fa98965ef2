#pragma once

#include "blobpool/part_renames.h"
#include "member/request_services.h"

namespace blobpool {

/// See restore_with_renames().
Task<Result<RestoreResult>> restore_snapshot(const CatalogServices& services, std::string name,
                                             std::string idempotency_key, RestoreOptions options,
                                             PartRenames renames);

}  // namespace blobpool
