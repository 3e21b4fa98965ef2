#include "maintenance/repair/namespace_repair.h"

#include <ranges>

#include "base/log.h"
#include "base/retry.h"
#include "maintenance/holder_record.h"
#include "maintenance/reachability.h"
#include "maintenance/repair/replica_promotion.h"
#include "refs/log/log_writer.h"
#include "replication/follow/divergence.h"

namespace blobpool::gc {
namespace {

constexpr std::string_view kMemorySource = "its memory";

/// Repeats `attempt` for long enough that the lease of a member that has just died ends.
template <typename Attempt>
auto retry_past_lease(Job& job, Attempt attempt) {
  Runtime& runtime = job.get_runtime();
  return retry_operation(
      runtime, {.deadline = runtime.get_time() + (2 * job.get_pool().get_config().lease_ttl)},
      std::move(attempt));
}

/// Returns the ETag of the version of the head of `member` that may be replaced. The collector's
/// fences change it in every generation.
Task<Result<std::string>> read_replaceable_etag(Pool& pool, const MemberHead& member) {
  if (member.damage) co_return member.damage->etag;
  CO_ASSIGN_OR_RETURN(
      const EffectiveHead current,
      co_await read_head(pool, member.head.namespace_id, make_request_options(pool)));
  if (current.may_be_served || current.head.state == HeadState::retired ||
      current.get_presumed_head().get_cursor() != member.head.get_cursor()) {
    co_return make_error(ErrorCode::not_mounted, "member={} may still be running", member.name);
  }
  co_return current.etag;
}

/// Returns a gap for the lost transactions that no other member has applied, and a partial one for
/// those that others may have applied to only some tables.
std::vector<SequenceGap> list_unreplicated_ranges(const RecoveredLog& log) {
  std::vector<SequenceGap> gaps;
  const auto add_range = [&](Sequence previous_sequence, Sequence last_sequence, bool is_partial) {
    if (last_sequence > previous_sequence)
      gaps.push_back({previous_sequence, last_sequence, is_partial});
  };
  const auto add_partial_range = [&](Sequence previous_sequence, Sequence last_sequence) {
    add_range(std::max(previous_sequence, log.fully_replicated_sequence), last_sequence, true);
  };
  for (const SequenceGap& lost : log.lost_ranges) {
    add_range(std::max(lost.previous_sequence, log.replicated_sequence), lost.last_sequence, false);
    add_partial_range(lost.previous_sequence, lost.last_sequence);
  }
  add_partial_range(0, log.lost_checkpoint_sequence);
  add_partial_range(log.last_sequence, log.replicated_sequence);
  add_range(0, log.lost_summary_sequence, true);
  return gaps;
}

/// With `quarantine_end`, fails once the pool has passed that generation.
Task<Status> write_recovered_head(Job& job, const MemberHead& member, RecoveredLog log,
                                  std::optional<Generation> quarantine_end) {
  Pool& pool = job.get_pool();
  BLOBPOOL_ASSERT(!member.is_running);
  // Nothing else keeps the blobs of the refs that were copied from other members.
  BLOBPOOL_ASSERT(quarantine_end || !log.may_be_incomplete);
  CO_ASSIGN_OR_RETURN(const GetReply clock_reply,
                      co_await pool.get_store().get_object({.key = std::string(kPoolConfigKey)},
                                                           make_request_options(pool)));
  // The unknown numbers of the lost head are below these, which derive from the store's clock.
  const auto now = (clock_reply.store_date.date + pool.get_config().lease_ttl).time_since_epoch();
  const Head previous = log.head.value_or(Head{.epoch = static_cast<std::uint64_t>(now / 1s)});
  CO_ASSIGN_OR_RETURN(PoolState state, co_await pool.read_state(make_request_options(pool)));
  RandomGenerator& random = pool.get_runtime().get_random();
  Head head{.write_id = random.generate_bits(),
            .namespace_id = member.head.namespace_id,
            .epoch = previous.epoch + 1,
            .state = HeadState::released,
            .generation = state.generation,
            .lease_expires_at = clock_reply.store_date.date,
            .checkpoint = {std::max<Sequence>(previous.get_next_sequence(), now / 1us),
                           random.generate_bits()}};
  // A mount of that holder continues, unless the head lacks something that it has shown.
  if (log.losses.empty()) head.holder = previous.holder;
  // A follower that has applied a later transaction, without committing it, has diverged.
  log.state.summary.add_gap(SequenceGap{std::max(log.last_sequence, log.replicated_sequence),
                                        head.checkpoint.sequence - 1});
  SummaryRecords summary = log.state.summary.to_records();
  if (const std::vector<SequenceGap> gaps = list_unreplicated_ranges(log); !gaps.empty()) {
    summary.sequence_gaps.append_range(gaps);
    std::ranges::sort(summary.sequence_gaps, {}, &SequenceGap::last_sequence);
    // A follower looks for a gap inside one mount only if the pool's state records a repair. The
    // repair of a diverged member's history records its own.
    const Registration* registration = state.find_registration(head.namespace_id);
    if (registration != nullptr && !registration->is_diverged())
      CO_RETURN_IF_ERROR(co_await publish_repair(pool, head.namespace_id, head.get_sequence()));
  }
  // Without a cursor the member compares each source's whole state with its own.
  if (log.may_be_incomplete) summary.cursors.clear();
  CO_RETURN_IF_ERROR(
      co_await upload_carried_blobs(pool, log.carried_blobs, make_request_options(pool)));
  CO_ASSIGN_OR_RETURN(head.checkpoint,
                      co_await log.state.store_checkpoint(pool, head, summary, {}));
  head.confirm_log();
  BLOBPOOL_ASSERT(head.get_sequence() > previous.get_sequence());

  CO_ASSIGN_OR_RETURN(const std::string etag, co_await read_replaceable_etag(pool, member));
  CO_ASSIGN_OR_RETURN(state, co_await pool.read_state(make_request_options(pool)));
  if (!is_in_window(std::exchange(head.generation, state.generation), state.generation) ||
      state.generation > quarantine_end.value_or(state.generation)) {
    co_return make_error(ErrorCode::unproven,
                         "the checkpoint of member={} outlasted the grace window", member.name);
  }
  // Supersedes the saved head before a process can commit a transaction that it lacks.
  if (member.damage && log.head) {
    CO_RETURN_IF_ERROR(
        co_await store_log_object(pool, head, encode_head(head), RequestClass::metadata));
  }
  // A new attempt could not tell whether that copy has been installed, unless the holder runs.
  co_return co_await retry_past_lease(job, [&] { return overwrite_head(pool, head, etag); });
}

Task<Status> rebuild_namespace(Job& job, SharedState& shared, MemberClient& members,
                               Registration registration, bool is_dry_run,
                               RepairedNamespace& report) {
  CO_ASSIGN_OR_RETURN(const MemberHead member, co_await read_member_head(job, registration));
  if (member.is_retired()) co_return Status();
  // Nobody reads the log of a dropped member. See MemberHead::is_lost().
  if (registration.is_dropped && member.damage) {
    report.sources = {"nothing, because it is dropped"};
    if (is_dry_run) co_return Status();
    const Head head{.namespace_id = registration.namespace_id,
                    .state = HeadState::retired,
                    .generation = job.get_pool().get_cached_state()->generation};
    co_return co_await overwrite_head(job.get_pool(), head, member.damage->etag);
  }
  if (!member.damage) {
    const Status status = co_await read_whole_namespace(job, member);
    if (!status && !is_damage_error(status.error())) co_return status;
    if (status) {
      co_return make_error(ErrorCode::precondition_failed, "member={} has been repaired",
                           member.name);
    }
  }
  if (member.is_running) {
    report.sources = {std::string(kMemorySource)};
    if (is_dry_run) co_return Status();
    CO_RETURN_IF_ERROR(co_await members.call_member<proto::EmptyReply>(
        member, PeerMethod::rewrite_checkpoint, proto::EmptyRequest()));
    co_return Status();
  }
  if (member.damage) co_await wait_for_damaged_lease(job);
  CO_ASSIGN_OR_RETURN(RecoveredLog log, co_await recover_log(job, members, member));
  if (member.damage && !log.is_head_saved)
    CO_RETURN_IF_ERROR(co_await check_holder_ended(job, members, member));
  report.sources = {log.is_head_saved ? "the head that its process saved" : "its log"};
  report.losses = log.losses;
  std::optional<Generation> quarantine_end;
  if (log.may_be_incomplete) {
    // A member can drop or relocate a ref that the repair has copied, and the damage does not
    // retain newer blobs.
    if (!is_dry_run) {
      CO_ASSIGN_OR_RETURN(quarantine_end,
                          co_await request_quarantine(shared, kQuarantineGenerationCount));
    }
    CO_RETURN_IF_ERROR(
        co_await promote_replicas(job, registration.namespace_id, is_dry_run, log, report));
  }
  if (is_dry_run) co_return Status();
  for (const std::string& loss : report.losses)
    log_event(LogLevel::warning, "repair_loses_refs", "member={}: {}", member.name, loss);
  co_return co_await write_recovered_head(job, member, std::move(log), quarantine_end);
}

Task<Result<std::optional<Transaction>>> make_replacing_transaction(
    Job& job, MemberHead member, const ManifestReplacements& replacements) {
  Transaction transaction;
  CO_RETURN_IF_ERROR(
      co_await scan_member_refs(job, member, [&](std::vector<NamedRef> refs) -> Task<Status> {
        const auto is_lost = [&](const NamedRef& named) {
          const auto entry = replacements.find(named.ref.manifest);
          return entry != replacements.end() && !entry->second.manifest;
        };
        const auto is_same_name = [](const NamedRef& left, const NamedRef& right) {
          return left.part == right.part && left.table == right.table;
        };
        for (const auto group : refs | std::views::chunk_by(is_same_name)) {
          if (std::ranges::none_of(group, is_lost)) continue;
          std::ranges::remove_copy_if(group, std::back_inserter(transaction.retained_refs),
                                      is_lost);
        }
        for (NamedRef& named : refs) {
          const auto entry = replacements.find(named.ref.manifest);
          if (entry == replacements.end()) continue;
          const auto& [manifest, evidence] = entry->second;
          if (!manifest) {
            transaction.drops.push_back(std::move(named));
          } else if (is_in_window(evidence, member.head.generation)) {
            transaction.relocations.push_back({std::move(named), *manifest});
          } else {
            co_return make_error(ErrorCode::unproven, "evidence={} is too old", evidence);
          }
        }
        co_return Status();
      }));
  if (!transaction.has_effect()) co_return std::nullopt;
  co_return transaction;
}

/// A head that has changed under an attempt calls for another one.
Status make_conflict_transient(const Registration& registration, Status status) {
  if (!has_error(status, ErrorCode::precondition_failed)) return status;
  return make_error(ErrorCode::overloaded, "the head of member={} keeps changing",
                    registration.name);
}

}  // namespace

Task<Result<Generation>> request_quarantine(SharedState& shared, Generation generation_count) {
  Generation last_generation = 0;
  CO_RETURN_IF_ERROR(co_await shared.update_state([&](State& state) {
    last_generation = state.pool.generation + generation_count;
    state.collector.set_requested_quarantine_generation(last_generation);
    return true;
  }));
  co_return last_generation;
}

Task<Status> repair_namespace(Job& job, SharedState& shared, MemberClient& members,
                              Registration registration, bool is_dry_run,
                              std::vector<RepairedNamespace>& reports) {
  std::optional<RepairedNamespace> report;
  const auto attempt_repair = [&]() -> Task<Status> {
    const Status status = co_await scan_current_head(
        job, registration,
        [&](const MemberHead& member) { return read_whole_namespace(job, member); });
    if (status && report && !std::ranges::contains(report->sources, kMemorySource)) {
      report->losses.emplace_back("whatever a concurrent repair has lost, if it replaced the head");
    }
    if (status || !is_damage_error(status.error())) co_return status;
    if (!is_dry_run) CO_RETURN_IF_ERROR(co_await request_quarantine(shared, 1));
    co_return make_conflict_transient(
        registration,
        co_await rebuild_namespace(job, shared, members, registration, is_dry_run,
                                   report.emplace(registration.name, status.error().message)));
  };
  Status repaired = co_await retry_past_lease(job, attempt_repair);
  // One attempt can outlast the retries, and find that another repair has replaced the head.
  if (has_error(repaired, ErrorCode::overloaded)) repaired = co_await attempt_repair();
  if (report) reports.push_back(*report);
  if (repaired && report && !is_dry_run) CO_RETURN_IF_ERROR(co_await request_quarantine(shared, 1));
  co_return repaired;
}

Task<Status> change_namespace(
    Job& job, Registration registration,
    std::function<Task<Result<proto::EmptyReply>>(const MemberHead&)> call_holder,
    FenceTransactionMaker make_transaction) {
  Pool& pool = job.get_pool();
  co_return co_await retry_past_lease(job, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        const EffectiveHead current,
        co_await read_head(pool, registration.namespace_id, make_request_options(pool)));
    if (current.head.state == HeadState::retired) co_return Status();
    if (current.has_live_lease()) {
      const MemberHead member{registration.name, current.head};
      CO_RETURN_IF_ERROR(co_await call_holder(member));
      co_return Status();
    }
    Status status = co_await fence_head(pool, current, HeadState::fenced,
                                        pool.get_cached_state()->generation, {}, make_transaction);
    // The collector deletes the log objects that only a replaced version names.
    if (has_error(status, ErrorCode::not_found)) {
      CO_ASSIGN_OR_RETURN(
          const EffectiveHead later,
          co_await read_head(pool, registration.namespace_id, make_request_options(pool)));
      if (later.etag != current.etag)
        status = make_error(ErrorCode::precondition_failed, "the head has changed");
    }
    co_return make_conflict_transient(registration, std::move(status));
  });
}

Task<Status> replace_manifests(Job& job, MemberClient& members, Registration registration,
                               const ManifestReplacements& replacements) {
  proto::ReplacementRequest request;
  write_replacements(replacements, *request.mutable_replacements());
  co_return co_await change_namespace(
      job, registration,
      [&](const MemberHead& member) {
        return members.call_member<proto::EmptyReply>(member, PeerMethod::replace_manifests,
                                                      request);
      },
      [&](const Head& head) {
        return make_replacing_transaction(job, {registration.name, head}, replacements);
      });
}

}  // namespace blobpool::gc
