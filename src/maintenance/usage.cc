#include "maintenance/usage.h"

#include <algorithm>
#include <set>

#include "maintenance/reachability.h"

namespace blobpool::gc {
namespace {

void add_blobs(Usage& usage, std::uint64_t byte_count, bool is_only_owner) {
  usage.physical_bytes += byte_count;
  if (is_only_owner) usage.reclaimable_bytes += byte_count;
}

PoolUsage summarize_usage(const ReachabilityReport& reachability) {
  PoolUsage pool;
  add_blobs(pool.usage, reachability.unreferenced_bytes, true);
  for (const MemberHead& member : reachability.members) pool.members.push_back({member.name});
  std::vector<Usage> tables(reachability.owners.size());
  for (const OwnerSet& owners : reachability.owner_sets) {
    add_blobs(pool.usage, owners.byte_count, false);
    std::set<std::size_t> member_indices;
    for (const std::uint32_t index : owners.owner_indices) {
      add_blobs(tables[index], owners.byte_count, owners.owner_indices.size() == 1);
      member_indices.insert(reachability.owners[index].member_index);
    }
    for (const std::size_t index : member_indices) {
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
  co_return co_await store.get_job().offload([&] { return summarize_usage(reachability); });
}

}  // namespace blobpool::gc
