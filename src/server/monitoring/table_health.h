#pragma once

#include "server/monitoring/member_tables.h"

// The state of the pool's tables on all members. No message's size grows with the number of tables.

namespace blobpool::server {

inline constexpr std::uint64_t kMaxTableHealthLimit = 1000;

/// Reads the catalog and the heads, and asks each live member. Returns the `limit` worst of the
/// tables whose name contains `search`.
Task<Result<api::TableHealthListDocument>> read_table_health(Readiness host, std::string search,
                                                             std::uint64_t limit);

/// Whether a request to MemberHost::handle_peer_call() is from read_table_health().
bool is_table_query(const Bytes& request);
Task<Result<Bytes>> answer_table_query(Readiness host, Bytes request);

}  // namespace blobpool::server
