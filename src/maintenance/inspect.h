#pragma once

#include <string>

#include "pool/pool.h"

namespace blobpool::gc {

/// See Maintenance.
Task<Result<std::string>> inspect_object(Pool& pool, std::string key);

}  // namespace blobpool::gc
