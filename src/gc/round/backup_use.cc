#include "gc/round/backup_use.h"

#include "format/proto_conversion.h"
#include "gc/leader/shared_state.h"
#include "refs/state/namespace_state.h"

namespace blobpool::gc {
namespace {

std::unexpected<Error> make_use_error(std::string_view member, std::string_view change) {
  return make_error(ErrorCode::conflict, "member={} {} in the backup; use another prefix", member,
                    change);
}

/// The replicas of a dropped member's writes outlive its own namespace.
Status check_dropped_members(const PoolState& state, const proto::BackupState& backup,
                             const HeadSet& heads) {
  if (!backup.has_dropped_members()) return {};
  std::map<NamespaceId, std::string> dropped_members = state.former_members;
  for (const MemberHead& member : heads) {
    if (member.is_retired()) dropped_members.emplace(member.head.namespace_id, member.name);
  }
  for (const auto& [id, name] : dropped_members) {
    if (!std::ranges::contains(backup.dropped_members().ids(), std::to_underlying(id)))
      return make_use_error(name, "has been dropped");
  }
  return {};
}

Sequence get_copied_sequence(const proto::BackupState& backup, NamespaceId id) {
  const proto::BackupMember* copied = find_backup_member(backup, id);
  return copied == nullptr ? 0 : copied->sequence();
}

Status check_summary(const proto::BackupState& backup, const MemberHead& member,
                     const NamespaceSummary& summary) {
  const NamespaceId own_id = member.head.namespace_id;
  for (const auto& [table, versions] : summary.get_version_vectors()) {
    for (const auto& [origin, sequence] : versions) {
      if ((origin == own_id || find_backup_member(backup, origin) != nullptr) &&
          sequence > get_copied_sequence(backup, origin)) {
        return make_use_error(
            member.name,
            fmt::format("has {} table={}", origin == own_id ? "written" : "replicated a write to",
                        table));
      }
    }
  }
  if (summary.get_own_change_sequence() <= get_copied_sequence(backup, own_id)) return {};
  return make_use_error(member.name, "has dropped a part or changed a snapshot");
}

Task<Status> check_changes(Pool& pool, const PoolState& state, const proto::BackupState& backup,
                           const HeadSet& heads) {
  CO_ASSIGN_OR_RETURN(const State decoded, State::decode(state));
  if (decoded.collector.requested_erasure_generation() > 0) {
    co_return make_error(ErrorCode::conflict,
                         "an erasure has run in the backup; use another prefix");
  }
  if (backup.has_move_revision() && state.move_revision > backup.move_revision()) {
    co_return make_error(ErrorCode::conflict,
                         "a member has been promoted in the backup; use another prefix");
  }
  for (const MemberHead& member : heads) {
    const Sequence copied_sequence = get_copied_sequence(backup, member.head.namespace_id);
    if (member.is_retired() || member.head.get_sequence() <= copied_sequence) continue;
    CO_ASSIGN_OR_RETURN(const NamespaceSummary summary,
                        co_await load_summary(pool, member.head, Job::kBulkOptions));
    CO_RETURN_IF_ERROR(check_summary(backup, member, summary));
  }
  co_return check_dropped_members(state, backup, heads);
}

}  // namespace

const proto::BackupMember* find_backup_member(const proto::BackupState& backup, NamespaceId id) {
  const auto member = std::ranges::find(backup.members(), std::to_underlying(id),
                                        &proto::BackupMember::namespace_id);
  return member == backup.members().end() ? nullptr : &*member;
}

Task<Status> check_backup_unused(Pool& pool, const PoolState& state,
                                 const proto::BackupState& backup, const HeadSet& heads) {
  for (const MemberHead& member : heads) {
    if (member.is_running)
      co_return make_error(ErrorCode::conflict, "member={} runs on the backup", member.name);
  }
  co_return co_await check_changes(pool, state, backup, heads);
}

Task<Result<bool>> is_updatable_backup(Job& job, const PoolState& state, const HeadSet& heads) {
  proto::BackupState backup;
  if (state.backup_state.empty() || !backup.ParseFromString(state.backup_state.get_view()))
    co_return false;
  co_return co_await job.send_request([&](RequestOptions) -> Task<Result<bool>> {
    const Status status = co_await check_changes(job.get_pool(), state, backup, heads);
    if (status || is_unreadable_error(status.error())) co_return true;
    // A member has replaced its checkpoint, so only the next round can tell.
    if (has_error(status, ErrorCode::unproven)) co_return true;
    if (has_error(status, ErrorCode::conflict)) co_return false;
    co_return std::unexpected(status.error());
  });
}

Task<Result<BackupInventory>> read_backup_inventory(IndexStore& store, const PoolState& state) {
  BackupInventory inventory;
  proto::BackupState backup;
  if (!backup.ParseFromString(state.backup_state.get_view())) co_return inventory;
  for (const proto::ContentKey& key : backup.inventory_roots()) {
    proto::PublishedIndex index;
    *index.mutable_root() = key;
    Result<IndexRoot> root = co_await store.read_index_root(index);
    if (!root && !is_damage_error(root.error())) co_return std::unexpected(root.error());
    inventory.object_keys.push_back(read_message(key));
    if (!root) continue;
    inventory.object_keys.append_range(root->get_object_keys());
    inventory.blob_tables.push_back(std::move(root->blobs));
  }
  co_return inventory;
}

}  // namespace blobpool::gc
