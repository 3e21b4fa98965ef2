#include "server/pool_documents.h"

#include <algorithm>
#include <cstring>

#include "http/fields.h"

namespace blobpool::server {
namespace {

json::object describe_round(const RoundReport& round) {
  return {{"generation", round.generation},
          {"is_full", round.is_full},
          {"started_at", http::format_time("%Y-%m-%dT%H:%M:%SZ", round.started_at)},
          {"duration_seconds", to_seconds(round.duration)},
          {"read_manifest_count", round.read_manifest_count},
          {"dead_blob_count", round.dead_blob_count},
          {"dead_bytes", round.dead_bytes},
          {"deleted_blob_count", round.deleted_blob_count},
          {"deleted_bytes", round.deleted_bytes},
          {"error", round.error}};
}

}  // namespace

json::object describe_members(std::vector<MemberInfo> members) {
  // strverscmp puts reader-2 before reader-10.
  std::ranges::sort(members, [](const MemberInfo& left, const MemberInfo& right) {
    return strverscmp(left.name.c_str(), right.name.c_str()) < 0;
  });
  json::array documents;
  for (const MemberInfo& member : members) {
    documents.push_back(
        {{"name", member.name},
         {"namespace_id", member.namespace_id},
         {"state", member.state},
         {"address", member.address},
         {"epoch", member.epoch},
         {"generation", member.generation},
         {"sequence", member.sequence},
         {"stopped_seconds", json::value_from(member.stopped_duration.transform(to_seconds))},
         {"retained_part_count", member.retained_part_count},
         {"retained_logical_bytes", member.retained_logical_bytes},
         {"lease_remaining_seconds", to_seconds(member.lease_remaining)}});
  }
  return {{"members", std::move(documents)}};
}

json::object describe_collector(const CollectorStatus& collector) {
  json::array rounds;
  for (const RoundReport& round : collector.rounds) rounds.push_back(describe_round(round));
  return {{"generation", collector.generation},
          {"leader", collector.leader},
          {"is_paused", collector.is_paused},
          {"delete_rate_limit", collector.delete_rate_limit},
          {"grace_seconds", to_seconds(collector.grace_window)},
          {"progress",
           {{"phase", collector.progress.phase},
            {"done_count", collector.progress.done_count},
            {"total_count", collector.progress.total_count}}},
          {"lagging_members", json::value_from(collector.lagging_members)},
          {"backlog_key_count", collector.backlog_key_count},
          {"backlog_bytes", collector.backlog_bytes},
          {"indexed_blob_count", collector.indexed_blob_count},
          {"indexed_bytes", collector.indexed_bytes},
          {"rounds", std::move(rounds)}};
}

}  // namespace blobpool::server
