#pragma once

#include <vector>

#include "api/documents.h"
#include "blobpool/maintenance.h"

// The JSON forms of the pool's state, shared by the HTTP API and the CLI.

namespace blobpool::server {

/// Returns {"members": [...]}.
json::object describe_members(std::vector<MemberInfo> members);
json::object describe_collector(const CollectorStatus& collector);

}  // namespace blobpool::server
