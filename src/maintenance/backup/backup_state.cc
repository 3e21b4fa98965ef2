#include "maintenance/backup/backup_state.h"

#include "format/backup.pb.h"
#include "refs/state/namespace_state.h"

namespace blobpool::gc {
namespace {

/// It is empty if the pool is no backup. The checksum of the pool's state covers it.
proto::BackupState get_backup_state(const PoolState& state) {
  proto::BackupState backup;
  return backup.ParseFromString(state.backup_state.get_view()) ? backup : proto::BackupState();
}

Task<Result<PoolState>> update_state(Job& job, Pool::StateMutation mutate) {
  co_return co_await job.send_request(
      [&](RequestOptions options) { return job.get_pool().update_state(mutate, options); });
}

/// Fails if an update would destroy parts that exist only in the copy.
Task<Status> check_unused(Job& target) {
  const PoolState state = *target.get_pool().get_cached_state();
  const proto::BackupState backup = get_backup_state(state);
  CO_ASSIGN_OR_RETURN(const HeadSet heads, co_await read_heads(target, state));
  for (const MemberHead& member : heads) {
    if (member.is_running)
      co_return make_error(ErrorCode::conflict, "member={} runs on the backup", member.name);
    const NamespaceId id = member.head.namespace_id;
    const auto copied = std::ranges::find(backup.members(), std::to_underlying(id),
                                          &proto::BackupMember::namespace_id);
    const Sequence copied_sequence = copied == backup.members().end() ? 0 : copied->sequence();
    if (member.is_retired() || member.head.get_sequence() <= copied_sequence) continue;
    CO_ASSIGN_OR_RETURN(const NamespaceSummary summary,
                        co_await load_summary(target.get_pool(), member.head, Job::kBulkOptions));
    for (const std::string& table : summary.get_version_vectors() | std::views::keys) {
      if (!summary.has_seen(table, {id, copied_sequence + 1})) continue;
      co_return make_error(ErrorCode::conflict,
                           "member={} has written table={} in the backup; use another prefix",
                           member.name, table);
    }
  }
  co_return Status();
}

/// The head has no holder, so that no member of the copy asks one of the original about it.
Task<Result<proto::BackupMember>> make_backup_member(Job& target, Head head) {
  const Result<GetReply> replaced = co_await target.send_request([&](RequestOptions options) {
    return target.get_pool().get_store().get_object({.key = make_head_key(head.namespace_id)},
                                                    options);
  });
  if (!replaced && !has_error(replaced, ErrorCode::not_found))
    co_return std::unexpected(replaced.error());
  head.confirm_log();
  if (head.state != HeadState::retired) head.begin_epoch(HeadState::released);
  head.holder = {};
  head.lease_expires_at = {};
  head.carried_blobs.clear();
  head.location = target.get_pool().get_location();
  head.write_id = target.get_runtime().get_random().generate_bits();

  proto::BackupMember member;
  member.set_namespace_id(std::to_underlying(head.namespace_id));
  member.set_sequence(head.get_sequence());
  member.set_pending_head(encode_head(head).get_view());
  if (replaced) member.set_replaced_etag(replaced->etag);
  co_return member;
}

}  // namespace

Task<Result<std::unique_ptr<Pool>>> open_backup(Pool& source, ObjectStore& store,
                                                std::string location) {
  Runtime& runtime = source.get_runtime();
  const RequestOptions options = make_request_options(source);
  PoolConfig config = source.get_config();
  config.peer_secret = generate_peer_secret(runtime.get_random());
  Result<std::unique_ptr<Pool>> pool =
      co_await Pool::open(runtime, store, location, options.deadline);
  if (has_error(pool, ErrorCode::not_found)) {
    proto::BackupState backup;
    backup.set_source_pool_id(config.pool_id);
    const PoolState state{.write_id = runtime.get_random().generate_bits(),
                          .backup_state = Bytes(backup.SerializeAsString())};
    CO_RETURN_IF_ERROR(co_await create_object(runtime, store, std::string(kPoolStateKey),
                                              encode_pool_state(state), options));
    CO_RETURN_IF_ERROR(co_await create_object(runtime, store, std::string(kPoolConfigKey),
                                              encode_pool_config(config), options));
    pool = co_await Pool::open(runtime, store, location, options.deadline);
  }
  if (!pool) co_return pool;
  if (get_backup_state(*(*pool)->get_cached_state()).source_pool_id() != config.pool_id ||
      (*pool)->get_config().pool_id != config.pool_id ||
      (*pool)->get_config().peer_secret == source.get_config().peer_secret) {
    co_return make_error(ErrorCode::conflict, "{} holds a pool that is not a backup of {}",
                         location, source.get_location());
  }
  CO_RETURN_IF_ERROR(co_await (*pool)->probe_store(options.deadline));
  co_return pool;
}

Task<Result<PoolState>> start_backup_run(Job& target) {
  Pool& pool = target.get_pool();
  if (get_backup_state(*pool.get_cached_state()).published_run_id() != 0) {
    CO_RETURN_IF_ERROR(co_await target.send_request(
        [&](RequestOptions options) { return install_backup_heads(pool, options); }));
    CO_RETURN_IF_ERROR(co_await check_unused(target));
  }
  const std::uint64_t run_id = target.get_runtime().get_random().generate_bits();
  co_return co_await update_state(target, [&](PoolState& state) {
    proto::BackupState backup = get_backup_state(state);
    backup.set_started_run_id(run_id);
    state.backup_state = Bytes(backup.SerializeAsString());
    return true;
  });
}

Task<Status> publish_backup_run(Job& target, const PoolState& started, PoolState source_state,
                                HeadSet heads) {
  proto::BackupState backup = get_backup_state(started);
  backup.set_published_run_id(backup.started_run_id());
  backup.clear_members();
  for (MemberHead& member : heads) {
    CO_ASSIGN_OR_RETURN(*backup.add_members(),
                        co_await make_backup_member(target, std::move(member.head)));
  }
  // After this check, a mount makes the replacement of its head fail.
  CO_RETURN_IF_ERROR(co_await check_unused(target));

  // The copy's collector starts with a full round.
  source_state.collector_state = {};
  for (Registration& registration : source_state.registrations) registration.collected_sequence = 0;
  source_state.backup_state = Bytes(backup.SerializeAsString());
  source_state.revision = started.revision;
  CO_RETURN_IF_ERROR(co_await update_state(target, [&](PoolState& state) -> Result<bool> {
    if (get_backup_state(state).published_run_id() == backup.published_run_id()) return false;
    // A collector of the copy may have deleted what this run has copied.
    if (state.write_id != started.write_id) {
      return make_error(ErrorCode::conflict,
                        "a member or another run has used the backup meanwhile");
    }
    state = source_state;
    return true;
  }));
  CO_RETURN_IF_ERROR(co_await target.send_request(
      [&](RequestOptions options) { return install_backup_heads(target.get_pool(), options); }));
  co_return co_await check_unused(target);
}

Task<Status> install_backup_heads(Pool& pool, RequestOptions options) {
  if (pool.get_cached_state()->backup_state.empty()) co_return Status();
  const proto::BackupState backup = get_backup_state(*pool.get_cached_state());
  if (backup.published_run_id() == 0) {
    co_return make_error(ErrorCode::not_found, "the first backup to {} has not been completed",
                         pool.get_location());
  }
  if (backup.members().empty() || backup.members(0).pending_head().empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      pool.get_runtime(), backup.members_size(), kHeadConcurrency,
      [&](std::size_t index) -> Task<Status> {
        const proto::BackupMember& member = backup.members(static_cast<int>(index));
        PutRequest request{.key = make_head_key(NamespaceId{member.namespace_id()}),
                           .body = Bytes(member.pending_head()),
                           .if_absent = member.replaced_etag().empty()};
        if (!request.if_absent) request.if_match = member.replaced_etag();
        const Result<PutReply> reply =
            co_await pool.get_store().put_object(std::move(request), options);
        if (reply || has_error(reply, ErrorCode::precondition_failed)) co_return Status();
        co_return std::unexpected(reply.error());
      }));
  const auto remove_heads = [&](PoolState& state) {
    proto::BackupState current = get_backup_state(state);
    if (current.published_run_id() != backup.published_run_id()) return false;
    for (proto::BackupMember& member : *current.mutable_members()) {
      member.clear_pending_head();
      member.clear_replaced_etag();
    }
    state.backup_state = Bytes(current.SerializeAsString());
    return true;
  };
  CO_RETURN_IF_ERROR(co_await pool.update_state(remove_heads, options));
  co_return Status();
}

}  // namespace blobpool::gc
