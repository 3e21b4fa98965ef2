#include "maintenance/usage.h"

#include <algorithm>
#include <set>

#include "maintenance/members.h"
#include "maintenance/reachability.h"

namespace blobpool::gc {
namespace {

void add_blobs(Usage& usage, std::uint64_t byte_count, bool is_only_owner) {
  usage.physical_bytes += byte_count;
  if (is_only_owner) usage.reclaimable_bytes += byte_count;
}

PoolUsage summarize_usage(const ReachabilityReport& reachability,
                          const std::vector<MemberInfo>& infos) {
  PoolUsage pool;
  add_blobs(pool.usage, reachability.unreferenced_bytes, true);
  for (const MemberHead& member : reachability.members) {
    const auto info =
        std::ranges::find(infos, format_as(member.head.namespace_id), &MemberInfo::namespace_id);
    pool.members.push_back(
        {.name = member.name,
         .stopped_duration = info == infos.end() ? std::nullopt : info->stopped_duration});
  }
  const auto is_stopped = [&](std::size_t index) {
    return pool.members[index].stopped_duration.has_value();
  };
  std::vector<Usage> tables(reachability.owners.size());
  for (const OwnerSet& owners : reachability.owner_sets) {
    add_blobs(pool.usage, owners.byte_count, false);
    std::set<std::size_t> member_indices;
    for (const std::uint32_t index : owners.owner_indices) {
      add_blobs(tables[index], owners.byte_count, owners.owner_indices.size() == 1);
      member_indices.insert(reachability.owners[index].member_index);
    }
    const bool is_retained = std::ranges::all_of(member_indices, is_stopped);
    if (is_retained) pool.retained_bytes += owners.byte_count;
    for (const std::size_t index : member_indices) {
      if (is_retained) pool.members[index].retained_bytes += owners.byte_count;
      add_blobs(pool.members[index].usage, owners.byte_count, member_indices.size() == 1);
    }
  }
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const Owner& owner = reachability.owners[index];
    if (owner.part_count == 0) continue;
    MemberUsage& member = pool.members[owner.member_index];
    for (Usage* usage : {&tables[index], &member.usage, &pool.usage}) {
      usage->part_count += owner.part_count;
      usage->logical_bytes += owner.logical_bytes;
    }
    TableName name = TableName::parse(owner.table);
    member.tables.push_back({std::move(name.table), std::move(name.snapshot), tables[index]});
  }
  std::ranges::sort(pool.members, {}, &MemberUsage::name);
  return pool;
}

}  // namespace

Task<Result<PoolUsage>> measure_usage(IndexStore& store) {
  CO_ASSIGN_OR_RETURN(const ReachabilityReport reachability,
                      co_await scan_reachability(store, false));
  if (!reachability.namespace_problems.empty()) {
    co_return make_error(ErrorCode::corrupt, "{}", reachability.namespace_problems.front().message);
  }
  CO_ASSIGN_OR_RETURN(const auto members, co_await list_members(store.get_job().get_pool()));
  co_return co_await store.get_job().offload(
      [&] { return summarize_usage(reachability, members); });
}

}  // namespace blobpool::gc
