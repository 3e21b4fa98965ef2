#pragma once

#include <vector>

#include "api/status_documents.h"
#include "blobpool/member.h"

// The JSON forms of a member's and the pool's state, shared by the HTTP API and the CLI.

namespace blobpool::server {

api::ErrorDocument describe_error(const Error& error);
std::vector<api::OperationDocument> describe_operations(const OperationCounts& counts);
api::StatusDocument describe_status(const MemberStatus& status);
/// Sorted by name.
std::vector<api::MemberDocument> describe_members(std::vector<MemberInfo> members);
api::CollectorDocument describe_collector(const CollectorStatus& collector);

}  // namespace blobpool::server
