#include "server/pool_documents.h"

#include <algorithm>
#include <cstring>

#include "api/error_mapping.h"
#include "http/fields.h"
#include "s3/prices.h"
#include "server/follow_rules.h"
#include "server/monitoring/health.h"

namespace blobpool::server {
namespace {

api::RoundDocument describe_round(const RoundReport& round) {
  return {.generation = round.generation,
          .is_full = round.is_full,
          .started_at = http::format_time("%Y-%m-%dT%H:%M:%SZ", round.started_at),
          .duration_seconds = to_seconds(round.duration),
          .read_manifest_count = round.read_manifest_count,
          .dead_blob_count = round.dead_blob_count,
          .dead_bytes = round.dead_bytes,
          .deleted_blob_count = round.deleted_blob_count,
          .deleted_bytes = round.deleted_bytes,
          .error = round.error};
}

std::optional<Error> find_table_error(const std::vector<HealthProblem>& problems) {
  for (const HealthProblem& problem : problems) {
    if (problem.kind == "clickhouse_table_missing") return {{ErrorCode::conflict, problem.message}};
    if (problem.kind == "clickhouse_table_stale") return {{ErrorCode::overloaded, problem.message}};
  }
  return std::nullopt;
}

}  // namespace

api::ErrorDocument describe_error(const Error& error) {
  return json::value_to<api::ErrorDocument>(api::encode_error(error).at("error"));
}

std::vector<api::OperationDocument> describe_operations(const OperationCounts& counts) {
  const auto describe_operation = [](const char* name, std::uint64_t count, double price_usd) {
    return api::OperationDocument{name, count, static_cast<double>(count) * price_usd};
  };
  return {describe_operation("PUT", counts.put_count, s3::kWritePriceUsd),
          describe_operation("GET", counts.get_count, s3::kReadPriceUsd),
          describe_operation("LIST", counts.list_count, s3::kWritePriceUsd),
          describe_operation("DELETE", counts.delete_count, 0)};
}

api::StatusDocument describe_status(const MemberStatus& status) {
  std::vector<api::SourceDocument> sources;
  for (const FollowStatistics& source : status.statistics.replication.sources) {
    sources.push_back({.member = source.source,
                       .lag_seconds = to_seconds(source.lag),
                       .is_peer_connected = source.is_peer_connected});
  }
  const StoreHealthStatus& store = status.statistics.store.health;
  api::StatusDocument document{
      .member = status.name,
      .state = std::string(get_member_state_name(status.state)),
      .epoch = status.epoch,
      .generation = status.generation,
      .lease_lapse_count = status.lease_lapse_count,
      .table_count = status.table_count,
      .part_count = status.part_count,
      .is_gc_leader = status.is_gc_leader,
      .bytes = status.byte_count,
      .lease_margin_seconds = to_seconds(status.statistics.refs.lease_margin),
      .follows = format_follow_rules(status.follow_rules),
      .sources = std::move(sources),
      .uncommitted_relink_age_seconds =
          to_seconds(status.statistics.replication.uncommitted_relink_age),
      .has_successor = status.has_successor,
      .void_snapshots = std::ranges::to<std::vector>(status.void_snapshots),
      .unknown_sources = status.unknown_sources,
      .conflicted_part_count = status.conflicted_part_count,
      .conflicted_tables = status.conflicted_tables,
      .store = {.state = std::string(get_store_state_name(store.state)),
                .state_age_seconds = to_seconds(store.state_age),
                .last_error = store.last_error,
                .operations = describe_operations(status.statistics.store.operations)},
      .mount_error = status.mount_error.transform(describe_error),
      .snapshot_error = status.snapshot_error.transform(describe_error),
      .engine_error = find_table_error(status.host_problems).transform(describe_error),
      .version = status.version};
  document.problems = find_member_problems(document, status.host_problems);
  return document;
}

std::vector<api::MemberDocument> describe_members(std::vector<MemberInfo> members) {
  // strverscmp puts reader-2 before reader-10.
  std::ranges::sort(members, [](const MemberInfo& left, const MemberInfo& right) {
    return strverscmp(left.name.c_str(), right.name.c_str()) < 0;
  });
  std::vector<api::MemberDocument> documents;
  for (const MemberInfo& member : members) {
    documents.push_back({.name = member.name,
                         .namespace_id = member.namespace_id,
                         .state = member.state,
                         .address = member.address,
                         .epoch = member.epoch,
                         .generation = member.generation,
                         .sequence = member.sequence,
                         .stopped_seconds = member.stopped_duration.transform(to_seconds),
                         .is_dead = member.is_dead,
                         .retained_part_count = member.retained_part_count,
                         .retained_logical_bytes = member.retained_logical_bytes,
                         .lease_remaining_seconds = to_seconds(member.lease_remaining)});
  }
  return documents;
}

api::CollectorDocument describe_collector(const CollectorStatus& collector) {
  std::vector<api::RoundDocument> rounds;
  for (const RoundReport& round : collector.rounds) rounds.push_back(describe_round(round));
  return {.generation = collector.generation,
          .leader = collector.leader,
          .is_paused = collector.is_paused,
          .delete_rate_limit = collector.delete_rate_limit,
          .grace_seconds = to_seconds(collector.grace_window),
          .progress = {.phase = collector.progress.phase,
                       .done_count = collector.progress.done_count,
                       .total_count = collector.progress.total_count},
          .lagging_members = collector.lagging_members,
          .backlog_key_count = collector.backlog_key_count,
          .backlog_bytes = collector.backlog_bytes,
          .indexed_blob_count = collector.indexed_blob_count,
          .indexed_bytes = collector.indexed_bytes,
          .rounds = std::move(rounds)};
}

}  // namespace blobpool::server
