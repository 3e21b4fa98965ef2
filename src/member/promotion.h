#pragma once

#include "member/services.h"

namespace blobpool {

/// The implementation of Member::promote(). Fails with `conflict` if both members write a matching
/// table under different definitions, because one table's parts would then replace the other's.
Task<Result<Promotion>> promote_member(Services& services, std::string old_writer,
                                       std::string table_pattern);

}  // namespace blobpool
