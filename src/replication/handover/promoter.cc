#include "replication/handover/promoter.h"

#include <algorithm>
#include <ranges>

#include "base/hashing.h"
#include "base/log.h"
#include "base/retry.h"
#include "base/when_all.h"
#include "format/proto_conversion.h"
#include "refs/state/handover_publication.h"
#include "replication/handover/demotion_barrier.h"
#include "replication/handover/handover_client.h"
#include "replication/handover/incoming_handovers.h"
#include "replication/handover/key_inheritance.h"
#include "replication/handover/promotion.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {
namespace {

// The acceptance continues after the call has timed out.
constexpr Duration kAcceptanceTimeout = 15s;
// About 5 MB of log.
constexpr std::ptrdiff_t kMaxKeysPerTransaction = 100'000;

/// Removes from `keys` those that `summary` has, and commits others until one transaction can take
/// the rest.
Task<Status> commit_excess_keys(CommitQueue& commit_queue, const NamespaceSummary& summary,
                                std::vector<IdempotencyRecord>& keys) {
  std::erase_if(keys, [&](IdempotencyRecord key) {
    key.is_inherited = false;
    return summary.find_idempotency_record(key) || summary.find_inherited_record(key);
  });
  while (std::ssize(keys) > kMaxKeysPerTransaction) {
    const auto end = keys.begin() + kMaxKeysPerTransaction;
    const auto build = [oldest = std::vector(keys.begin(), end)](TransactionBuilder& builder) {
      builder.inherit_keys(oldest);
      return Status();
    };
    keys.erase(keys.begin(), end);
    CO_RETURN_IF_ERROR(co_await commit_queue.commit({.build = build}));
  }
  co_return Status();
}

/// Waits until the batch in flight is confirmed, or the lease has ended.
Task<> wait_for_pending_batch(Runtime& runtime, std::shared_ptr<CommitQueue> commit_queue) {
  const auto build = [](TransactionBuilder&) { return Status(); };
  Backoff backoff = make_recovery_backoff(runtime);
  while (commit_queue && commit_queue->get_lease().is_valid()) {
    if (co_await commit_queue->commit({.build = build})) co_return;
    co_await backoff.wait();
  }
}

/// See HandoverRequest::unused_tables. It reads only the tables that have several writers.
Task<Result<std::set<std::uint64_t>>> list_unused_tables(const Follower& follower,
                                                         const NamespaceState& own,
                                                         const PromotionOptions& options) {
  const std::string& own_name = follower.get_own_name();
  std::set<std::uint64_t> unused_tables;
  std::vector<std::string> scanned_tables;
  std::vector<RecordSum> sums;
  for (const std::string& table : own.summary.get_version_vectors() | std::views::keys) {
    if (!is_table_selected(options, table)) continue;
    const std::set<std::string> writers = follower.get_table_writers().get_writers(table);
    if (!writers.contains(own_name)) continue;
    if (!own.refs.get_tables().contains(table)) {
      unused_tables.insert(compute_checksum(table));
    } else if (writers.size() > 1) {
      scanned_tables.push_back(table);
      sums.push_back(RecordSum::from_table(own.refs.get_table(table)));
    }
  }
  constexpr RequestOptions kOptions{RequestClass::metadata};
  const auto scan_table = [&](std::size_t index, RecordScanner& scanner) -> Task<Status> {
    const std::string& table = scanned_tables[index];
    const auto is_own_ref = [&](const RefRecord& record) {
      return follower.get_table_writers().get_writer(table, record.named.ref.version.origin) ==
             own_name;
    };
    while (scanner.has_next_page()) {
      CO_ASSIGN_OR_RETURN(const auto records, co_await scanner.read_page(kOptions));
      if (std::ranges::any_of(records, is_own_ref)) co_return Status();
    }
    unused_tables.insert(compute_checksum(table));
    co_return Status();
  };
  const Status status =
      co_await visit_sums(own.refs.get_cache(), std::move(sums), kOptions, scan_table);
  if (!status) co_return std::unexpected(make_node_error_transient(status.error()));
  co_return unused_tables;
}

}  // namespace

Promoter::Promoter(Pool& pool, PeerChannel& channel, Namespace& own_namespace, Follower& follower,
                   bool has_engine)
    : pool_(pool),
      runtime_(pool.get_runtime()),
      channel_(channel),
      own_namespace_(own_namespace),
      memory_(own_namespace.get_memory()),
      follower_(follower),
      own_name_(follower.get_own_name()),
      has_engine_(has_engine) {
  const auto answer_request =
      [this](proto::HandoverRequest message) -> Task<Result<proto::HandoverReply>> {
    HandoverRequest request{own_name_,
                            NamespaceId{message.namespace_id()},
                            message.new_writer(),
                            {.table_pattern = message.table_pattern(),
                             .is_failback = message.is_failback(),
                             .included_tables = {std::from_range, message.included_tables()},
                             .excluded_tables = {std::from_range, message.excluded_tables()}}};
    request.is_name_claim = message.is_name_claim();
    request.unused_tables.insert_range(message.unused_tables());
    request.reusable_tables.insert_range(message.reusable_tables());
    CO_ASSIGN_OR_RETURN(request.known, decode_summary(Bytes(message.summary())));
    const auto recipient = pending_recipients_.insert(request.new_writer);
    const Status status = co_await hand_over(std::move(request));
    if (has_error(status, ErrorCode::outcome_unknown))
      co_await wait_for_pending_batch(runtime_, own_namespace_.get_commit_queue());
    pending_recipients_.erase(recipient);
    CO_RETURN_IF_ERROR(status);
    proto::HandoverReply reply;
    write_messages(get_handover_set().get_handovers(), *reply.mutable_handovers());
    co_return reply;
  };
  set_peer_method<proto::HandoverRequest>(channel, PeerMethod::hand_over, answer_request);
  const auto report_pending_handover =
      [this](proto::PendingHandoverRequest request) -> Task<Result<proto::PendingHandoverReply>> {
    proto::PendingHandoverReply reply;
    reply.set_is_pending(pending_recipients_.contains(request.new_writer()));
    co_return reply;
  };
  set_peer_method<proto::PendingHandoverRequest>(channel, PeerMethod::check_pending_handover,
                                                 report_pending_handover);
  follower.set_change_observer([this] { notify_listener(); });
  runtime_.spawn(accept_handovers());
}

Task<Result<TableAccess>> Promoter::get_table_access(std::string table) {
  CO_ASSIGN_OR_RETURN(TableAccess access, get_known_access(table));
  if (!access.is_writable || access.writer == own_name_) co_return access;
  CO_ASSIGN_OR_RETURN(const bool is_relayed, co_await follower_.is_relayed(table));
  CO_ASSIGN_OR_RETURN(access, get_known_access(table));
  if (is_relayed && access.writer != own_name_) access.is_writable = false;
  co_return access;
}

Result<TableAccess> Promoter::get_known_access(const std::string& table) const {
  RETURN_IF_ERROR(own_namespace_.get_live_commit_queue());
  if (const std::string* successor = get_handover_set().find_successor(table, own_name_)) {
    return TableAccess{*successor, false};
  }
  const bool is_in_handover =
      !get_handover_set().check_write(table, own_name_) ||
      std::ranges::any_of(frozen_handovers_ | std::views::join,
                          [&](const Handover& handover) { return handover.covers_table(table); });
  const std::set<std::string> writers = follower_.get_table_writers().get_writers(table);
  if (writers.contains(own_name_)) return TableAccess{own_name_, !is_in_handover};
  const bool is_replica = follower_.is_replica(table);
  if (!is_replica && !writers.empty() && follower_.is_changing_rules()) {
    return make_error(ErrorCode::overloaded,
                      "a pending change of the follow rules may make table={} a replica", table);
  }
  return TableAccess{writers.empty() ? "" : *writers.begin(), !is_in_handover && !is_replica};
}

Task<Result<Promotion>> Promoter::promote(HandoverRequest request,
                                          std::optional<EffectiveHead> stopped_head) {
  const std::string& old_writer = request.old_writer;
  CO_RETURN_IF_ERROR(own_namespace_.get_live_commit_queue());
  for (const std::string& table : get_summary().get_version_vectors() | std::views::keys) {
    if (const Status status = follower_.get_table_availability(table, TableUse::write);
        !status && is_table_selected(request.options, table) &&
        follower_.get_table_writers().get_writers(table).contains(old_writer)) {
      co_return std::unexpected(status.error());
    }
  }
  request.new_writer = own_name_;
  CO_RETURN_IF_ERROR(co_await pool_.read_state(pool_.make_request_options()));
  CO_ASSIGN_OR_RETURN(const auto incoming,
                      co_await load_incoming_handovers(pool_, old_writer, own_name_));
  CO_ASSIGN_OR_RETURN(request.unused_tables,
                      co_await list_unused_tables(follower_, memory_.get_state(), request.options));
  // Their names could exceed the size of a peer message.
  for (const std::string& table : auto(request.options.included_tables)) {
    if (!request.unused_tables.contains(compute_checksum(table)) ||
        follower_.get_table_writers().get_writers(table).size() > 1 ||
        request.options.is_failback || !matches_table_pattern(request.options.table_pattern, table))
      continue;
    request.reusable_tables.insert(compute_checksum(table));
    request.options.included_tables.erase(table);
  }
  request.known = select_handover_records(get_summary(), request.options);
  HandoverSet known = get_handover_set();
  known.add_handovers(incoming);
  request.known.handovers = known.get_handovers();
  silent_writers_.erase(old_writer);
  if (stopped_head) silent_writers_.insert(old_writer);
  CO_ASSIGN_OR_RETURN(std::vector<Handover> handovers,
                      co_await request_handover(pool_, channel_, request, stopped_head));
  if (stopped_head) follower_.request_head_read(stopped_head->head.namespace_id);
  if (const Status status = co_await complete_promotion(std::move(handovers), old_writer);
      !status) {
    co_return make_error(ErrorCode::outcome_unknown,
                         "member={} has handed its tables over, but they are not accepted yet: {}",
                         old_writer, status.error().message);
  }

  Promotion promotion;
  for (const Handover& handover : get_handover_set().get_handovers()) {
    if (handover.new_writer == own_name_) promotion.term = handover.term;
  }
  promotion.tables = follower_.get_table_writers().list_own_tables({.table_pattern = "*"});
  std::erase_if(promotion.tables, [&](const std::string& table) {
    const std::string* successor = get_handover_set().find_successor(table, old_writer);
    const bool has_moved =
        successor != nullptr
            ? *successor == own_name_
            : request.options.is_failback && is_shared_table(get_handover_set(), table, old_writer);
    // A table that came through a third member may not be accepted yet.
    return !has_moved || !is_table_selected(request.options, table) ||
           !memory_.get_state().refs.get_tables().contains(table) ||
           !get_handover_set().check_write(table, own_name_);
  });
  co_return promotion;
}

Task<Status> Promoter::claim_table_name(std::string table, std::string new_name) {
  std::set<std::string> holders;
  for (const Handover& handover : get_handover_set().get_handovers()) {
    if (is_creation_grant(handover) || !handover.covers_table(table)) continue;
    const std::string* successor = get_handover_set().find_successor(new_name, handover.old_writer);
    holders.insert(successor == nullptr ? handover.old_writer : *successor);
  }
  if (const std::string* successor = get_handover_set().find_successor(new_name, own_name_))
    holders.insert(*successor);
  holders.erase(own_name_);
  if (const auto writer = follower_.get_table_writers().find_other_writer(new_name);
      writer && !holders.empty()) {
    co_return make_error(ErrorCode::conflict, "the writer of table={} is member={}", new_name,
                         *writer);
  }
  const auto is_taken = [this](const std::string& name) {
    return is_taken_table(get_summary(), follower_.get_table_writers(), name, own_name_);
  };
  // No other member has written either name, so the claim only adds followers.
  const bool is_claim_optional = !is_taken(table) && !is_taken(new_name) &&
                                 get_summary().get_version_vectors().contains(new_name) &&
                                 get_handover_set().check_write(new_name, own_name_).has_value();
  for (const std::string& holder : holders) {
    const Result<Promotion> claim =
        co_await promote({.old_writer = holder, .options = {new_name}, .is_name_claim = true});
    if (!claim && !(is_claim_optional && claim.error().is_transient()))
      co_return std::unexpected(claim.error());
  }
  if (get_handover_set().get_handovers().empty() || !is_taken(table) || is_taken(new_name))
    co_return Status();
  CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace_.get_live_commit_queue());
  const auto build = [this, new_name](TransactionBuilder& builder) {
    builder.add_handover(
        make_rename_record(own_name_, new_name, builder.get_version(), get_summary()));
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build}));
  co_return Status();
}

Task<Status> Promoter::claim_unused_names(std::string table_pattern) {
  CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace_.get_live_commit_queue());
  const auto build = [this, table_pattern](TransactionBuilder& builder) -> Status {
    const Version version = builder.get_version();
    const auto is_unused = [&](const std::string& table) {
      const auto& origins = get_summary().get_version_vectors().at(table);
      return origins.size() == 1 && origins.contains(version.origin) &&
             !memory_.get_state().refs.get_tables().contains(table);
    };
    Handover grant =
        make_creation_grant(own_name_, table_pattern, version, get_summary(), is_unused);
    if (!grant.covers_table(table_pattern))
      return make_error(ErrorCode::conflict, "table={} is in use", table_pattern);
    builder.add_handover(std::move(grant));
    return {};
  };
  CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build}));
  notify_listener();
  co_return Status();
}

Task<Status> Promoter::complete_promotion(std::vector<Handover> handovers, std::string old_writer) {
  CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace_.get_live_commit_queue());
  if (const auto unknown = get_handover_set().select_unknown(handovers); !unknown.empty()) {
    const auto build = [unknown](TransactionBuilder& builder) {
      for (const Handover& handover : unknown) builder.add_handover(handover);
      return Status();
    };
    CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build}));
  }
  const Lease& lease = commit_queue->get_lease();
  const auto is_decided = [&] {
    std::vector<Handover> incomplete = get_handover_set().list_unaccepted(own_name_);
    incomplete.append_range(frozen_handovers_ | std::views::join);
    return !lease.is_valid() ||
           !std::ranges::contains(incomplete, old_writer, &Handover::old_writer);
  };
  // An acceptance by a dropped member of this name arrives as a relink, which may be pending.
  if (is_decided())
    CO_RETURN_IF_ERROR(co_await flush_relinks(memory_, *commit_queue, runtime_.get_time()));
  if (co_await memory_.get_change_condition().wait_until(
          is_decided, runtime_.get_time() + kAcceptanceTimeout)) {
    co_return lease.check_validity();
  }
  co_return make_error(ErrorCode::unproven, "their state has not been recovered within {} s",
                       to_seconds(kAcceptanceTimeout));
}

Task<Status> Promoter::hand_over(HandoverRequest request) {
  CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace_.get_live_commit_queue());
  if (commit_queue->get_lease().get_head().namespace_id != request.old_namespace_id) {
    co_return make_error(ErrorCode::not_mounted, "namespace_id={} is not mounted here",
                         request.old_namespace_id);
  }
  const auto make_plan = [this, request](Sequence sequence) {
    return plan_handover(request, get_summary(), pool_.get_cached_state(), sequence);
  };
  // The plan is made again in the batch, because another handover can commit during the drain.
  const auto build = [make_plan](TransactionBuilder& builder) -> Status {
    ASSIGN_OR_RETURN(auto handovers, make_plan(builder.get_version().sequence));
    for (Handover& handover : handovers) builder.add_handover(std::move(handover));
    return {};
  };
  CO_ASSIGN_OR_RETURN(std::vector<Handover> plan, make_plan(0));
  std::erase_if(plan,
                [this](const Handover& handover) { return handover.old_writer != own_name_; });
  if (plan.empty()) co_return Status();
  if (const auto listener = listener_) {
    CO_RETURN_IF_ERROR(co_await listener->check_handover(list_own_tables(plan)));
  }
  CO_RETURN_IF_ERROR(
      co_await record_handover_recipient(pool_, request.old_namespace_id, request.new_writer));
  co_return co_await run_with_frozen_tables(plan, [&]() -> Task<Status> {
    if (const auto listener = listener_) {
      CO_RETURN_IF_ERROR(co_await listener->drain_tables(list_own_tables(plan)));
      // The new writer may have been replaced during the drain.
      CO_RETURN_IF_ERROR(co_await pool_.read_state(pool_.make_request_options()));
    }
    CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build}));
    log_event(LogLevel::info, "tables_handed_over", "new_writer={} table_pattern={:?}",
              request.new_writer, request.options.table_pattern);
    co_return Status();
  });
}

Task<> Promoter::accept_handovers() {
  Backoff backoff = make_recovery_backoff(runtime_);
  while (true) {
    std::vector<Handover> ready;
    co_await memory_.get_change_condition().wait_until([&] {
      ready = get_handover_set().list_unaccepted(own_name_);
      std::erase_if(ready, [&](const Handover& handover) {
        return !own_namespace_.get_live_commit_queue() ||
               !follower_.has_handed_over_state(handover);
      });
      return !ready.empty();
    });
    const Handover handover = ready.front();
    std::erase_if(ready, [&](const Handover& other) {
      return other.old_writer != handover.old_writer || other.sequence != handover.sequence;
    });
    const auto wait_for_old_engine = [&]() -> Task<Status> {
      if (has_engine_ && !silent_writers_.contains(handover.old_writer))
        co_await wait_for_demotion(pool_, channel_, handover);
      co_return Status();
    };
    const Status status = co_await run_with_frozen_tables(
        ready, [&] { return when_all(runtime_, accept_promotion(ready), wait_for_old_engine()); });
    if (status) continue;
    log_event(LogLevel::warning, "handover_acceptance_failed", "old_writer={}: {}",
              handover.old_writer, status.error());
    co_await backoff.wait();
  }
}

std::vector<std::string> Promoter::list_own_tables(std::span<const Handover> handovers) const {
  std::vector<std::string> tables;
  for (const Handover& handover : handovers)
    tables.append_range(follower_.get_table_writers().list_own_tables(handover));
  return tables;
}

Task<Status> Promoter::accept_promotion(std::vector<Handover> handovers) {
  // The last one has the prerequisites of the others.
  const Handover& handover = handovers.back();
  // This can also reveal that the old writer, which the cached state lacked, is registered.
  CO_RETURN_IF_ERROR(
      co_await publish_handovers(pool_, get_handover_set(), pool_.make_request_options()));
  CO_RETURN_IF_ERROR(
      co_await check_pending_handovers(pool_, channel_, handover.old_writer, own_name_));
  // A handover to the old writer that has committed since the plan can be a prerequisite too.
  CO_ASSIGN_OR_RETURN(const auto incoming,
                      co_await load_incoming_handovers(pool_, handover.old_writer, own_name_));
  if (std::ranges::contains(get_handover_set().select_unknown(incoming), handover.old_writer,
                            &Handover::new_writer)) {
    HandoverSet known;
    known.add_handovers(incoming);
    co_return co_await publish_handovers(pool_, std::move(known), pool_.make_request_options());
  }
  CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace_.get_live_commit_queue());
  if (!follower_.has_handed_over_state(handover)) co_return Status();
  follower_.stop_following_for(handovers);
  std::vector<IdempotencyRecord> keys;
  const auto load_keys = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        keys, co_await load_inherited_keys(pool_, get_handover_set().list_prerequisites(handover)));
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await when_all(runtime_, load_keys(),
                                       flush_relinks(memory_, *commit_queue, runtime_.get_time())));
  CO_RETURN_IF_ERROR(co_await commit_excess_keys(*commit_queue, get_summary(), keys));
  const auto build = [handovers, keys = std::move(keys)](TransactionBuilder& builder) {
    builder.inherit_keys(keys);
    for (Handover accepted : handovers) {
      accepted.accepted_sequence = builder.get_version().sequence;
      accepted.new_namespace_id = builder.get_version().origin;
      builder.add_handover(std::move(accepted));
    }
    return Status();
  };
  // A commit of unknown outcome can still land, and the recovery must then follow it.
  const auto is_accepted = [&] {
    return !std::ranges::contains(get_handover_set().get_handovers(), handover);
  };
  std::ignore = co_await retry_operation(
      runtime_, make_endless_retry("handover_acceptance_failed"), [&]() -> Task<Status> {
        if (is_accepted() || !commit_queue->get_lease().is_valid()) co_return Status();
        CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build}));
        co_return Status();
      });
  std::ignore = co_await retry_operation(
      runtime_, make_endless_retry("handover_recovery_failed"), [&]() -> Task<Status> {
        co_await memory_.get_change_condition().wait_until(
            [&] { return own_namespace_.get_live_commit_queue().has_value(); });
        if (!is_accepted()) co_return Status();
        if (const auto listener = listener_) {
          CO_RETURN_IF_ERROR(co_await listener->recover_tables(list_own_tables(handovers)));
        }
        log_event(LogLevel::info, "promoted", "old_writer={} table_pattern={:?} term={}",
                  handover.old_writer, handover.table_pattern, handover.term);
        co_return Status();
      });
  co_return Status();
}

Task<Status> Promoter::run_with_frozen_tables(std::vector<Handover> handovers,
                                              std::function<Task<Status>()> work) {
  const auto frozen = frozen_handovers_.insert(frozen_handovers_.end(), std::move(handovers));
  const Status status = co_await work();
  frozen_handovers_.erase(frozen);
  notify_listener();
  memory_.get_change_condition().notify_all();
  co_return status;
}

void Promoter::notify_listener() const {
  if (listener_) listener_->notify_access_changed();
}

}  // namespace blobpool
