#pragma once

#include "blobpool/member.h"
#include "s3/list_page.h"

namespace blobpool::gateway {

/// Lists one page of a table's keys (object_mapping.h). It reads a part's manifest only if the
/// page shows that part's files.
Task<Result<s3::ListPage>> list_keys(Member& member, std::string table, s3::ListQuery query);

}  // namespace blobpool::gateway
