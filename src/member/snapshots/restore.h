#pragma once

#include "blobpool/snapshot.h"
#include "member/request_services.h"

namespace blobpool {

/// See Member::restore_snapshot().
Task<Result<RestoreResult>> restore_snapshot(const CatalogServices& services, std::string name,
                                             std::string idempotency_key, RestoreOptions options);

}  // namespace blobpool
