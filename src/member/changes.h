#pragma once

#include "member/request_services.h"

namespace blobpool {

/// The implementation of Member::read_changes().
Task<Result<ChangeList>> read_changes(const CatalogServices& services, std::string after_position,
                                      Duration timeout);

}  // namespace blobpool
