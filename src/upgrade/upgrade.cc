#include "upgrade/upgrade.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/concurrency.h"
#include "base/log.h"
#include "format/envelope.h"
#include "refs/head/fence.h"
#include "refs/log/checkpoint_writer.h"
#include "refs/log/log_reader.h"
#include "store/verified_read.h"
#include "upgrade/hidden_refs.h"
#include "upgrade/inherited_keys.h"
#include "upgrade/initial_catalog.h"
#include "upgrade/retired_logs.h"

// No member mounts before the configuration is rewritten, and no step is repeated after the catalog
// exists. Each head write is conditional on a version that was read before the catalog was found
// absent, so a delayed process cannot change an upgraded pool.

namespace blobpool::upgrade {
namespace {

constexpr std::size_t kHeadConcurrency = 32;
// Each load reads up to 48 MiB ahead, or has all refs of a checkpoint of version 1 in memory.
constexpr std::size_t kLoadConcurrency = 2;
constexpr Duration kLeasePollInterval = 500ms;

/// A damaged head has no element.
using Heads = std::map<NamespaceId, EffectiveHead>;

std::unexpected<Error> make_concurrency_error() {
  return make_error(ErrorCode::overloaded, "another process is upgrading the pool");
}

Task<Result<Heads>> read_heads(Pool& pool, const PoolState& state) {
  Heads heads;
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      pool.get_runtime(), state.registrations.size(), kHeadConcurrency,
      [&](std::size_t index) -> Task<Status> {
        const NamespaceId id = state.registrations[index].namespace_id;
        Result<EffectiveHead> current = co_await read_head(pool, id, pool.make_request_options());
        if (has_error(current, ErrorCode::corrupt)) co_return Status();
        CO_RETURN_IF_ERROR(current);
        if (current->format_version == kFormatVersion && current->head.state == HeadState::mounted)
          co_return make_concurrency_error();
        heads.emplace(id, *std::move(current));
        co_return Status();
      }));
  co_return heads;
}

/// Waits out the leases of killed members. Fails if one is renewed.
Task<Status> check_members_stopped(Pool& pool) {
  const std::shared_ptr<const PoolState> state = pool.get_cached_state();
  std::map<NamespaceId, std::uint64_t> write_ids;
  std::set<std::string> running_members;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Heads heads, co_await read_heads(pool, *state));
    bool has_live_lease = false;
    for (const auto& [id, current] : heads) {
      if (!current.has_live_lease() || !current.may_be_served) continue;
      has_live_lease = true;
      if (write_ids.emplace(id, current.head.write_id).first->second != current.head.write_id)
        running_members.insert(state->find_registration(id)->name);
    }
    if (!has_live_lease) co_return Status();
    if (!running_members.empty()) {
      co_return make_error(
          ErrorCode::not_mounted,
          "an earlier release runs as member={}; the upgrade from format_version={} "
          "to format_version={} begins when all such members have stopped",
          fmt::join(running_members, " and member="), pool.get_format_version(), kFormatVersion);
    }
    co_await pool.get_runtime().sleep_for(kLeasePollInterval);
  }
}

/// Returns heads of the current format version and of the pool's generation, which nobody serves.
/// An earlier release cannot read them, so a member that has mounted since the check exits.
Task<Result<Heads>> freeze_heads(Pool& pool, const PoolState& state) {
  while (true) {
    CO_ASSIGN_OR_RETURN(Heads heads, co_await read_heads(pool, state));
    std::vector<const EffectiveHead*> unfenced_heads;
    bool may_be_served = false;
    for (const EffectiveHead& current : heads | std::views::values) {
      const Head& head = current.head;
      if (head.state == HeadState::retired) continue;
      if (current.may_be_served && head.state != HeadState::mounted) {
        may_be_served = true;
      } else if (current.format_version < kFormatVersion || head.generation < state.generation) {
        unfenced_heads.push_back(&current);
      }
    }
    if (unfenced_heads.empty() && !may_be_served) co_return heads;
    if (unfenced_heads.empty()) co_await pool.get_runtime().sleep_for(kLeasePollInterval);
    CO_RETURN_IF_ERROR(co_await run_in_parallel(
        pool.get_runtime(), unfenced_heads.size(), kHeadConcurrency,
        [&](std::size_t index) -> Task<Status> {
          const EffectiveHead& current = *unfenced_heads[index];
          const RequestOptions options = pool.make_request_options();
          const Status status = co_await (
              current.head.state == HeadState::mounted
                  ? end_epoch(pool, current, options)
                  : fence_head(pool, current, current.head.state, state.generation, options));
          co_return has_error(status, ErrorCode::precondition_failed) ? Status() : status;
        }));
  }
}

/// Includes those that a checkpoint of a later format version would omit.
Task<Status> read_handovers(Pool& pool, const Head& head, std::vector<Handover>& handovers) {
  if (const std::optional<LogObject>& object = head.checkpoint.summary) {
    CO_RETURN_IF_ERROR(co_await read_summaries(
        pool, head.namespace_id, {*object}, kReadOptions,
        [&](const SummaryRecords& records) { handovers.append_range(records.handovers); }));
  }
  co_return co_await read_batches(pool, head, head.checkpoint.sequence, kReadOptions,
                                  [&](Batch batch, Bytes) -> Task<Status> {
                                    for (const Transaction& transaction : batch.transactions)
                                      handovers.append_range(transaction.handovers);
                                    co_return Status();
                                  });
}

Task<Status> load_namespaces(FrozenPool& frozen, const Heads& heads) {
  Pool& pool = frozen.pool;
  const auto cache = std::make_shared<NodeCache>(pool);
  frozen.handovers = frozen.state.handovers;
  const auto load_namespace = [&](std::size_t index) -> Task<Status> {
    const Registration& registration = frozen.state.registrations[index];
    if (!heads.contains(registration.namespace_id))
      co_return make_error(ErrorCode::corrupt, "its head is damaged");
    const EffectiveHead& current = heads.at(registration.namespace_id);
    // The collector deletes the objects of such a head.
    if (current.head.state == HeadState::retired &&
        !is_in_window(current.head.generation, frozen.state.generation))
      co_return Status();
    CO_RETURN_IF_ERROR(co_await read_handovers(pool, current.head, frozen.handovers));
    frozen.handovers = merge_handovers(std::move(frozen.handovers));
    CO_ASSIGN_OR_RETURN(NamespaceState state,
                        co_await load_state(cache, current.head, kReadOptions));
    FrozenNamespace& member = frozen.namespaces[registration.namespace_id];
    member = {registration.name, current.head, current.etag, std::move(state)};
    // As at a mount, so that no sequence of a restored head's lost transactions is used again.
    member.head.reserved_sequence = std::max(
        member.head.reserved_sequence, get_sequence_at(current.store_date.date + kStampResolution));
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await run_in_parallel(pool.get_runtime(), frozen.state.registrations.size(),
                               kLoadConcurrency, [&](std::size_t index) -> Task<Status> {
                                 co_return skip_damage(frozen.state.registrations[index].name,
                                                       co_await load_namespace(index));
                               }));
  frozen.handovers = merge_handovers(std::move(frozen.handovers));
  co_return Status();
}

/// Replaces the version with `etag`, and sets that to the new one's.
Task<Status> replace_head(Pool& pool, Head& head, std::string& etag) {
  ++head.epoch;
  const Result<PutReply> reply = co_await pool.get_store().put_object(
      make_head_request(pool, head, etag), pool.make_request_options());
  if (has_error(reply, ErrorCode::precondition_failed)) co_return make_concurrency_error();
  CO_RETURN_IF_ERROR(reply);
  etag = reply->etag;
  co_return Status();
}

Task<Status> store_changes(Pool& pool, FrozenNamespace& member) {
  if (!std::exchange(member.is_changed, false)) co_return Status();
  co_return co_await replace_head(pool, member.head, member.etag);
}

Task<Status> create_catalog(FrozenPool frozen, const Heads& heads) {
  Pool& pool = frozen.pool;
  CO_RETURN_IF_ERROR(co_await load_namespaces(frozen, heads));
  for (FrozenNamespace& member : frozen.namespaces | std::views::values) {
    if (member.is_retired()) continue;
    CO_RETURN_IF_ERROR(co_await finish_retired_logs(frozen, member));
    CO_RETURN_IF_ERROR(skip_damage(member.name, co_await save_hidden_refs(frozen, member)));
    CO_RETURN_IF_ERROR(skip_damage(member.name, co_await mark_inherited_keys(frozen, member)));
    CO_RETURN_IF_ERROR(co_await store_changes(pool, member));
  }
  CO_ASSIGN_OR_RETURN(const InitialCatalog initial, co_await make_initial_catalog(frozen));
  for (const auto& [id, tables] : initial.discarded_tables) {
    FrozenNamespace& member = frozen.namespaces.at(id);
    CO_RETURN_IF_ERROR(
        co_await apply_upgrade_transaction(frozen, member, {.discarded_tables = tables}));
    CO_RETURN_IF_ERROR(co_await store_changes(pool, member));
  }
  co_return co_await create_object(
      pool.get_runtime(), pool.get_store(), std::string(kPoolCatalogKey),
      encode_catalog(initial.catalog, pool.get_runtime().get_random().generate_bits()),
      pool.make_request_options());
}

/// The new checkpoint has no handovers, so the catalog must exist.
Task<Status> convert_checkpoint(Pool& pool, EffectiveHead current) {
  Head& head = current.head;
  if (head.checkpoint.shards.empty() || head.state == HeadState::retired) co_return Status();
  CO_ASSIGN_OR_RETURN(PreparedCheckpoint prepared,
                      co_await write_checkpoint(std::make_shared<NodeCache>(pool), head, {},
                                                /*may_borrow=*/false, RequestClass::metadata));
  head.checkpoint = std::move(prepared.checkpoint);
  co_return co_await replace_head(pool, head, current.etag);
}

/// `member drop` of an earlier release may have ended between its two writes.
bool mark_dropped_members(PoolState& state, const Heads& heads) {
  bool is_changed = false;
  for (Registration& registration : state.registrations) {
    const auto current = heads.find(registration.namespace_id);
    const bool is_retired = current == heads.end()
                                ? &registration != state.find_registration(registration.name)
                                : current->second.head.state == HeadState::retired;
    if (is_retired && !std::exchange(registration.is_dropped, true)) is_changed = true;
  }
  return is_changed;
}

Task<Result<bool>> has_catalog(Pool& pool) {
  const Result<GetReply> reply = co_await pool.get_store().get_object(
      {.key = std::string(kPoolCatalogKey)}, pool.make_request_options());
  if (!reply && !has_error(reply, ErrorCode::not_found)) co_return std::unexpected(reply.error());
  co_return reply.has_value();
}

/// An upgrade rewrites the state before it creates the catalog. The opposite order means that the
/// objects of an earlier version were restored over an upgraded pool.
Task<Status> check_catalog_origin(Pool& pool) {
  CO_ASSIGN_OR_RETURN(const bool is_present, co_await has_catalog(pool));
  if (!is_present) co_return Status();
  const auto read_version = [](const GetReply& reply) -> Task<Result<std::uint8_t>> {
    CO_RETURN_IF_ERROR(decode_pool_state(reply.body));
    co_return get_format_version(reply.body);
  };
  CO_ASSIGN_OR_RETURN(const std::uint8_t version,
                      co_await get_verified(pool.get_store(), {.key = std::string(kPoolStateKey)},
                                            pool.make_request_options(), read_version));
  if (version == kFormatVersion) co_return Status();
  co_return make_error(ErrorCode::conflict,
                       "key={} is left from before the restore of this pool of format_version={}; "
                       "delete that object, and start again",
                       kPoolCatalogKey, version);
}

Task<Status> finish_upgrade(Pool& pool, const PoolState& frozen_state) {
  CO_ASSIGN_OR_RETURN(const Heads heads, co_await read_heads(pool, frozen_state));
  for (const auto& [id, current] : heads) {
    CO_RETURN_IF_ERROR(skip_damage(frozen_state.find_registration(id)->name,
                                   co_await convert_checkpoint(pool, current)));
  }
  CO_ASSIGN_OR_RETURN(const auto catalog,
                      co_await pool.get_catalog_client().read_catalog(pool.make_request_options()));
  const auto remove_handovers = [&](PoolState& state) {
    state.handovers.clear();
    for (Registration& registration : state.registrations) registration.handover_recipients.clear();
    state.move_revision = std::max(state.move_revision, catalog->move_revision);
    return true;
  };
  CO_RETURN_IF_ERROR(co_await pool.update_state(remove_handovers, pool.make_request_options()));
  co_return co_await pool.rewrite_config(pool.make_request_options());
}

}  // namespace

Task<Status> upgrade_pool(Pool& pool, TableIdParser parse_table_id) {
  if (pool.get_format_version() == kFormatVersion) co_return Status();
  CO_RETURN_IF_ERROR(co_await check_catalog_origin(pool));
  CO_RETURN_IF_ERROR(co_await check_members_stopped(pool));
  // After this write, no earlier release can open the pool, register a member or publish a round.
  CO_ASSIGN_OR_RETURN(PoolState state, co_await pool.update_state([](PoolState&) { return true; },
                                                                  pool.make_request_options()));
  CO_ASSIGN_OR_RETURN(const Heads heads, co_await freeze_heads(pool, state));
  const auto mark_members = [&](PoolState& next) { return mark_dropped_members(next, heads); };
  CO_ASSIGN_OR_RETURN(state, co_await pool.update_state(mark_members, pool.make_request_options()));
  CO_ASSIGN_OR_RETURN(const bool is_converted, co_await has_catalog(pool));
  if (!is_converted)
    CO_RETURN_IF_ERROR(co_await create_catalog({pool, state, parse_table_id}, heads));
  CO_RETURN_IF_ERROR(co_await finish_upgrade(pool, state));
  log_event(LogLevel::info, "pool_upgraded", "format_version={}", kFormatVersion);
  co_return Status();
}

}  // namespace blobpool::upgrade
