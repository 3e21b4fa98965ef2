#include "maintenance/backup/backup_state.h"

#include "base/hashing.h"
#include "format/backup.pb.h"
#include "format/envelope.h"
#include "format/proto_conversion.h"
#include "gc/round/backup_use.h"
#include "refs/log/log_reader.h"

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

std::unexpected<Error> make_concurrent_use_error() {
  return make_error(ErrorCode::conflict, "a member or another run has used the backup meanwhile");
}

std::string compute_fingerprint(const PoolConfig& config) {
  return std::string(compute_hmac(config.peer_secret, "backup source").get_view());
}

/// Returns the copy's heads. Fails if an update would undo changes that exist only in the copy.
Task<Result<HeadSet>> read_unused_heads(Job& target, PoolState state) {
  CO_ASSIGN_OR_RETURN(HeadSet heads, co_await read_heads(target, state));
  const proto::BackupState backup = get_backup_state(state);
  const Status status = co_await check_backup_unused(target.get_pool(), state, backup, heads);
  if (status) co_return heads;
  // The heads of a newer run would look like writes.
  CO_ASSIGN_OR_RETURN(state, co_await target.send_request([&](RequestOptions options) {
    return target.get_pool().read_state(options);
  }));
  if (get_backup_state(state).published_run_id() != backup.published_run_id())
    co_return make_concurrent_use_error();
  if (!has_error(status, ErrorCode::unproven) && !is_damage_error(status.error()))
    co_return std::unexpected(status.error());
  // An unreadable log object is damaged only if a head still names it.
  CO_ASSIGN_OR_RETURN(const HeadSet later_heads, co_await read_heads(target, state));
  const auto get_log_keys = [](const MemberHead& member) { return member.head.get_log_keys(); };
  if (!std::ranges::equal(heads, later_heads, {}, get_log_keys, get_log_keys))
    co_return make_concurrent_use_error();
  co_return make_error(
      ErrorCode::corrupt,
      "a damaged log may have writes that exist only in the backup; use another prefix: {}",
      status.error().message);
}

bool has_pending_objects(const proto::BackupState& backup) {
  return !backup.pending_catalog().empty() ||
         (!backup.members().empty() && !backup.members(0).pending_head().empty());
}

/// Returns an empty string if the object is absent.
Task<Result<std::string>> read_etag(Job& target, std::string key) {
  const Result<GetReply> reply = co_await target.send_request([&](RequestOptions options) {
    return target.get_pool().get_store().get_object({.key = key}, options);
  });
  if (has_error(reply, ErrorCode::not_found)) co_return "";
  co_return reply.transform([](const GetReply& found) { return found.etag; });
}

/// Does nothing if the version with `replaced_etag`, or the absent one, has been replaced already.
Task<Status> install_object(Pool& pool, std::string key, Bytes body, std::string replaced_etag,
                            RequestOptions options) {
  PutRequest request{.key = std::move(key), .body = body, .if_absent = replaced_etag.empty()};
  if (!request.if_absent) request.if_match = std::move(replaced_etag);
  const Result<PutReply> reply = co_await pool.get_store().put_object(std::move(request), options);
  if (reply || has_error(reply, ErrorCode::precondition_failed)) co_return Status();
  co_return std::unexpected(reply.error());
}

/// True if `member` is the head that `backup` publishes, or has continued its log.
Task<Result<bool>> is_head_installed(Job& target, const proto::BackupState& backup,
                                     const MemberHead& member) {
  const proto::BackupMember* copied = find_backup_member(backup, member.head.namespace_id);
  if (copied == nullptr) co_return false;
  CO_ASSIGN_OR_RETURN(const Head expected, decode_head(Bytes(copied->pending_head())));
  if (member.head.get_cursor() == expected.get_cursor()) co_return true;
  co_return co_await is_in_history(target.get_pool(), member.head, expected.get_cursor(),
                                   Job::kBulkOptions);
}

/// The head has no holder, so that no member of the copy asks one of the original about it.
Task<Result<proto::BackupMember>> make_backup_member(Job& target, Head head) {
  CO_ASSIGN_OR_RETURN(const std::string replaced_etag,
                      co_await read_etag(target, make_head_key(head.namespace_id)));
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
  member.set_replaced_etag(replaced_etag);
  co_return member;
}

}  // namespace

Task<Result<std::unique_ptr<Pool>>> open_backup(Pool& source, ObjectStore& store,
                                                std::string location) {
  Runtime& runtime = source.get_runtime();
  const RequestOptions options = make_request_options(source);
  const std::string fingerprint = compute_fingerprint(source.get_config());
  PoolConfig config = source.get_config();
  config.peer_secret = generate_peer_secret(runtime.get_random());
  Result<std::unique_ptr<Pool>> pool =
      co_await Pool::open(runtime, store, location, options.deadline);
  if (has_error(pool, ErrorCode::not_found)) {
    proto::BackupState backup;
    backup.set_source_pool_id(config.pool_id);
    backup.set_source_fingerprint(fingerprint);
    const PoolState state{.write_id = runtime.get_random().generate_bits(),
                          .backup_state = Bytes(backup.SerializeAsString())};
    CO_RETURN_IF_ERROR(co_await create_object(runtime, store, std::string(kPoolStateKey),
                                              encode_pool_state(state), options));
    CO_RETURN_IF_ERROR(co_await create_object(runtime, store, std::string(kPoolConfigKey),
                                              encode_pool_config(config), options));
    pool = co_await Pool::open(runtime, store, location, options.deadline);
  }
  if (!pool) co_return pool;
  const proto::BackupState stored = get_backup_state(*(*pool)->get_cached_state());
  const bool has_same_source =
      stored.source_fingerprint().empty()
          ? (*pool)->get_config().peer_secret != source.get_config().peer_secret
          : stored.source_fingerprint() == fingerprint;
  if (!has_same_source || stored.source_pool_id() != config.pool_id ||
      (*pool)->get_config().pool_id != config.pool_id) {
    co_return make_error(ErrorCode::conflict,
                         "{} holds a pool that is not a backup of {}; use another prefix", location,
                         source.get_location());
  }
  CO_RETURN_IF_ERROR(co_await (*pool)->probe_store(options.deadline));
  co_return pool;
}

Task<Result<PoolState>> start_backup_run(Job& target) {
  Pool& pool = target.get_pool();
  const std::uint64_t run_id = target.get_runtime().get_random().generate_bits();
  // Each further iteration follows the publication of another run.
  while (true) {
    const PoolState checked_state = *pool.get_cached_state();
    const std::uint64_t checked_run_id = get_backup_state(checked_state).published_run_id();
    Status status;
    if (checked_run_id != 0) {
      CO_RETURN_IF_ERROR(co_await target.send_request(
          [&](RequestOptions options) { return install_backup_heads(pool, options); }));
      status = (co_await read_unused_heads(target, checked_state)).transform([](const HeadSet&) {});
    }
    const auto mark_started = [&](PoolState& state) -> Result<bool> {
      proto::BackupState backup = get_backup_state(state);
      if (backup.published_run_id() != checked_run_id) return false;
      RETURN_IF_ERROR(status);
      backup.set_started_run_id(run_id);
      state.backup_state = Bytes(backup.SerializeAsString());
      return true;
    };
    CO_ASSIGN_OR_RETURN(PoolState state, co_await update_state(target, mark_started));
    if (get_backup_state(state).published_run_id() == checked_run_id) co_return state;
  }
}

Task<Result<PoolState>> set_inventory_roots(Job& target, PoolState started,
                                            std::vector<ContentKey> roots) {
  proto::BackupState backup = get_backup_state(started);
  backup.clear_inventory_roots();
  for (const ContentKey& root : roots) write_message(root, *backup.add_inventory_roots());
  const Bytes encoded(backup.SerializeAsString());
  const auto set_roots = [&](PoolState& state) -> Result<bool> {
    if (state.write_id == started.write_id) {
      return std::exchange(state.backup_state, encoded) != encoded;
    }
    // The write of an earlier attempt has been applied, and no other.
    if (state.revision == started.revision + 1 && state.backup_state == encoded &&
        started.backup_state != encoded) {
      return false;
    }
    return make_concurrent_use_error();
  };
  co_return co_await update_state(target, set_roots);
}

Task<Status> remove_obsolete_inventory(Job& target, const PoolState& started) {
  const proto::BackupState own = get_backup_state(started);
  if (own.inventory_roots_size() < 2) co_return Status();
  CO_RETURN_IF_ERROR(co_await update_state(target, [&](PoolState& state) -> Result<bool> {
    proto::BackupState backup = get_backup_state(state);
    if (backup.started_run_id() != own.started_run_id() || backup.inventory_roots_size() < 2)
      return false;
    backup.mutable_inventory_roots()->RemoveLast();
    state.backup_state = Bytes(backup.SerializeAsString());
    return true;
  }));
  co_return Status();
}

Task<Status> publish_backup_run(Job& target, const PoolState& started, PoolState source_state,
                                const Catalog& catalog, HeadSet heads) {
  proto::BackupState backup = get_backup_state(started);
  backup.set_published_run_id(backup.started_run_id());
  backup.clear_members();
  proto::NamespaceIds& dropped_members = *backup.mutable_dropped_members();
  dropped_members.Clear();
  for (const NamespaceId id : source_state.former_members | std::views::keys)
    dropped_members.add_ids(std::to_underlying(id));
  for (MemberHead& member : heads) {
    if (member.is_retired()) dropped_members.add_ids(std::to_underlying(member.head.namespace_id));
    CO_ASSIGN_OR_RETURN(*backup.add_members(),
                        co_await make_backup_member(target, std::move(member.head)));
  }
  backup.set_pending_catalog(
      encode_catalog(catalog, target.get_runtime().get_random().generate_bits()).get_view());
  CO_ASSIGN_OR_RETURN(*backup.mutable_replaced_catalog_etag(),
                      co_await read_etag(target, std::string(kPoolCatalogKey)));
  backup.set_move_revision(source_state.move_revision = catalog.move_revision);
  // After this check, a mount makes the replacement of its head fail.
  CO_RETURN_IF_ERROR(co_await read_unused_heads(target, started));

  // The copy's collector starts with a full round.
  source_state.collector_state = {};
  for (Registration& registration : source_state.registrations) registration.collected_sequence = 0;
  source_state.backup_state = Bytes(backup.SerializeAsString());
  source_state.revision = started.revision;
  CO_RETURN_IF_ERROR(co_await update_state(target, [&](PoolState& state) -> Result<bool> {
    if (get_backup_state(state).published_run_id() == backup.published_run_id()) return false;
    // A collector of the copy may have deleted what this run has copied.
    if (state.write_id != started.write_id) return make_concurrent_use_error();
    state = source_state;
    return true;
  }));
  CO_RETURN_IF_ERROR(co_await target.send_request(
      [&](RequestOptions options) { return install_backup_heads(target.get_pool(), options); }));
  // A head that was not replaced still needs the objects that the caller would delete next.
  CO_ASSIGN_OR_RETURN(heads, co_await read_unused_heads(target, source_state));
  for (const MemberHead& member : heads) {
    CO_ASSIGN_OR_RETURN(const bool is_installed,
                        co_await is_head_installed(target, backup, member));
    if (!is_installed) co_return make_concurrent_use_error();
  }
  Pool& pool = target.get_pool();
  if (pool.get_format_version() == kFormatVersion) co_return Status();
  co_return co_await pool.rewrite_config(make_request_options(pool));
}

Task<Status> install_backup_heads(Pool& pool, RequestOptions options) {
  if (pool.get_cached_state()->backup_state.empty()) co_return Status();
  const proto::BackupState backup = get_backup_state(*pool.get_cached_state());
  if (backup.published_run_id() == 0) {
    co_return make_error(ErrorCode::not_found, "the first backup to {} has not been completed",
                         pool.get_location());
  }
  if (!has_pending_objects(backup)) co_return Status();
  if (!backup.pending_catalog().empty()) {
    CO_RETURN_IF_ERROR(co_await install_object(pool, std::string(kPoolCatalogKey),
                                               Bytes(backup.pending_catalog()),
                                               backup.replaced_catalog_etag(), options));
  }
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      pool.get_runtime(), backup.members_size(), kHeadConcurrency, [&](std::size_t index) {
        const proto::BackupMember& member = backup.members(static_cast<int>(index));
        return install_object(pool, make_head_key(NamespaceId{member.namespace_id()}),
                              Bytes(member.pending_head()), member.replaced_etag(), options);
      }));
  const auto remove_heads = [&](PoolState& state) {
    proto::BackupState current = get_backup_state(state);
    if (current.published_run_id() != backup.published_run_id() || !has_pending_objects(current))
      return false;
    current.clear_pending_catalog();
    current.clear_replaced_catalog_etag();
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
