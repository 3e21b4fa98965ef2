#include "server/monitoring/member_tables.h"

#include <algorithm>
#include <array>

#include "clickhouse/disk/ref_names.h"
#include "format/private_table.h"
#include "server/monitoring/health.h"
#include "server/pool_documents.h"

namespace blobpool::server {
namespace {

/// The worst first. The other states are healthy.
constexpr auto kUnhealthyStates = std::to_array<std::string_view>(
    {"ambiguous", "no_writer", "conflicted", "unloaded", "unavailable", "missing", "stale",
     "in_doubt", "reloading", "promoting", "demoting", "moving", "loading"});

auto find_state(const api::TableCondition& condition) {
  return std::ranges::find(kUnhealthyStates, condition.state);
}

/// A table whose writer is no source arrives through another member, which may be any source.
const api::SourceDocument* find_slowest_source(const api::StatusDocument& status,
                                               const TableInfo& table) {
  const auto source = std::ranges::max_element(status.sources, {}, [&](const auto& candidate) {
    return std::pair(std::ranges::contains(table.writers, candidate.member), candidate.lag_seconds);
  });
  return table.is_replica && source != status.sources.end() ? &*source : nullptr;
}

api::TableCondition describe_refs(const api::StatusDocument& status, const TableInfo& table) {
  const api::SourceDocument* source = find_slowest_source(status, table);
  const double lag_seconds = source != nullptr ? source->lag_seconds : 0;
  if (std::ranges::contains(status.conflicted_tables, table.name))
    return {"conflicted", lag_seconds, "its writers have given a part different content"};
  if (lag_seconds > kMaxHealthyLagSeconds) {
    return {"stale", lag_seconds,
            fmt::format("the member is behind {}: {}", source->member,
                        describe_lag_cause(status, *source))};
  }
  if (std::ranges::contains(table.writers, status.member)) return {"writable", lag_seconds};
  return {table.is_replica ? "current" : "unfollowed", lag_seconds};
}

}  // namespace

bool is_user_table(std::string_view name) {
  return !name.starts_with(kPrivateTablePrefix) && !clickhouse::is_temporary_table(name);
}

bool is_healthy(const api::TableCondition& condition) {
  return find_state(condition) == kUnhealthyStates.end();
}

bool is_worse(const api::TableCondition& left, const api::TableCondition& right) {
  if (left.state != right.state) return find_state(left) < find_state(right);
  return !is_healthy(left) && left.lag_seconds > right.lag_seconds;
}

Task<Result<std::vector<MemberTable>>> list_member_tables(Readiness host) {
  CO_ASSIGN_OR_RETURN(std::vector<TableInfo> infos,
                      co_await host.member.list_tables({.includes_writers = true}));
  const api::StatusDocument status = describe_status(co_await host.member.get_status());
  clickhouse::TableConditions engine_conditions;
  if (host.agent != nullptr) {
    fuse::MountStatus mount = co_await host.mount->get_status();
    CO_ASSIGN_OR_RETURN(engine_conditions, co_await host.agent->list_table_conditions(
                                               std::move(mount.file_system.unloaded_tables)));
  }
  std::vector<MemberTable> tables;
  for (TableInfo& info : infos) {
    if (!is_user_table(info.name)) continue;
    api::TableCondition condition = describe_refs(status, info);
    if (const auto entry = engine_conditions.find(info.name); entry != engine_conditions.end()) {
      const double lag_seconds = std::max(condition.lag_seconds, entry->second.lag_seconds);
      // ClickHouse's lag includes the member's, whose cause is then the relevant one.
      if (find_state(entry->second) < find_state(condition)) condition = std::move(entry->second);
      condition.lag_seconds = lag_seconds;
    }
    tables.push_back({std::move(condition), std::move(info.name), std::move(info.writers),
                      info.part_count, info.byte_count});
  }
  co_return tables;
}

void keep_worst_tables(std::vector<MemberTable>& tables, std::size_t limit) {
  const auto healthy_tables = std::ranges::stable_partition(tables, std::not_fn(is_healthy));
  std::ranges::stable_sort(tables.begin(), healthy_tables.begin(), is_worse);
  tables.resize(std::min(tables.size(), limit));
}

}  // namespace blobpool::server
