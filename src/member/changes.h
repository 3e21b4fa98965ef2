#pragma once

#include "member/services.h"

namespace blobpool {

/// The implementation of Member::read_changes().
Task<Result<ChangeList>> read_changes(Services& services, std::string after_position,
                                      Duration timeout);

}  // namespace blobpool
