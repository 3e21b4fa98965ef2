#pragma once

#include "api/table_health_documents.h"
#include "server/readiness.h"

// The state of one member's tables. It is computed for each request, without the store.

namespace blobpool::server {

struct MemberTable : api::TableCondition {
  std::string name;
  std::vector<std::string> writers;
  std::uint64_t part_count = 0;
  std::uint64_t bytes = 0;
};
BOOST_DESCRIBE_STRUCT(MemberTable, (api::TableCondition), (name, writers, part_count, bytes))

/// False for the tables that only hold a mount's own files, and for ClickHouse's temporary ones.
bool is_user_table(std::string_view name);

bool is_healthy(const api::TableCondition& condition);
/// Orders by the severity of the state, and then by lag. Healthy conditions are equivalent, so that
/// a list of healthy tables keeps its order.
bool is_worse(const api::TableCondition& left, const api::TableCondition& right);

/// Sorted by name. Fails unless the member is live.
Task<Result<std::vector<MemberTable>>> list_member_tables(Readiness host);

/// Keeps the `limit` worst of `tables`, the worst first, and otherwise in their order.
void keep_worst_tables(std::vector<MemberTable>& tables, std::size_t limit);

}  // namespace blobpool::server
