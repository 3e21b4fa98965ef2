#pragma once

#include "gc/job.h"

namespace blobpool::gc {

/// Returns why pool/catalog is damaged, or an empty string. It is damaged if it is missing, corrupt
/// or older than the copies in the members' logs. Unless `is_dry_run`, rebuilds it from those.
Task<Result<std::string>> repair_catalog(Job& job, bool is_dry_run);

}  // namespace blobpool::gc
