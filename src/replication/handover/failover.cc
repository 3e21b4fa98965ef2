#include "replication/handover/failover.h"

#include <ranges>

#include "base/log.h"
#include "base/safety_rule.h"

namespace blobpool {
namespace {

// Measured in journal/failover.md.
constexpr Duration kDefaultTakeoverTimeout = 1500ms;
// While no failover is due, the head only shows whether the holder needs a successor.
constexpr Duration kIdleHeadReadInterval = 500ms;
constexpr Duration kCatalogReadInterval = 2s;

}  // namespace

Failover::Failover(const Context& context, std::string old_writer)
    : context_(context),
      runtime_(context.pool.get_runtime()),
      old_writer_(std::move(old_writer)),
      successor_{runtime_.get_random().generate_bits(), context.options.advertised_url,
                 context.options.takeover_timeout.value_or(kDefaultTakeoverTimeout)},
      detector_(context.pool, context.channel, old_writer_, successor_.takeover_timeout,
                context.options.restart_timeout) {
  context.promise_handlers[successor_.instance_id] =
      std::bind_front(&Failover::grant_promise, this);
  runtime_.spawn(run());
}

std::optional<HealthProblem> Failover::find_problem() const {
  if (!error_) return std::nullopt;
  return HealthProblem{
      Severity::critical, "failover_delayed",
      fmt::format("member={} or its engine does not answer, but keeps its tables: {}", old_writer_,
                  error_->message)};
}

bool Failover::has_tables_to_take() const {
  if (context_.pool.get_cached_state()->find_registration(old_writer_) == nullptr) return false;
  const NamespaceSummary& summary = context_.own_namespace.get_memory().get_state().summary;
  const auto is_movable = [&](const auto& named) {
    const auto& [table, entry] = named;
    return entry.writers.contains(old_writer_) && entry.epoch >= summary.get_entry_epoch(table);
  };
  return std::ranges::any_of(summary.get_catalog().tables, is_movable) ||
         std::ranges::any_of(context_.pool.get_catalog_client().get_cached_catalog()->tables,
                             is_movable);
}

Task<Status> Failover::refresh_catalog() {
  Pool& pool = context_.pool;
  if (pool.get_cached_state()->find_registration(old_writer_) == nullptr ||
      !context_.own_namespace.is_live() ||
      runtime_.get_time() < catalog_read_time_ + kCatalogReadInterval)
    co_return Status();
  catalog_read_time_ = runtime_.get_time();
  const NamespaceSummary& own = context_.own_namespace.get_memory().get_state().summary;
  if (TableWriters(own, pool.get_cached_state(), context_.options.name)
          .make_stored_filters()[old_writer_]
          .matches_all_tables())
    co_return Status();
  CO_RETURN_IF_ERROR(co_await pool.get_catalog_client().read_catalog(pool.make_request_options()));
  co_return Status();
}

Status Failover::check_readiness() const {
  RETURN_IF_ERROR(context_.own_namespace.get_live_commit_queue());
  if (context_.own_namespace.is_releasing())
    return make_error(ErrorCode::not_mounted, "this member is shutting down");
  const auto& engine = context_.options.failover_engine;
  if (engine && engine->get_state() != EngineState::current)
    return make_error(ErrorCode::not_mounted, "this member's engine is unreachable or stale");
  return {};
}

Result<Candidacy> Failover::grant_promise(std::uint64_t epoch) {
  detector_.record_contact();
  const TimePoint now = runtime_.get_time();
  RETURN_IF_ERROR(grantor_.grant_promise(epoch, now + successor_.takeover_timeout));
  promise_time_ = now;
  return candidacy_;
}

Task<> Failover::run() {
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    const Status status = co_await check_old_writer();
    const bool is_delayed = !status && !is_finished_ &&
                            (detector_.has_member_failed() || detector_.has_engine_failed());
    if (is_delayed && (!error_ || error_->code != status.error().code)) {
      log_event(LogLevel::warning, "failover_delayed", "old_writer={}: {}", old_writer_,
                status.error());
    }
    error_ = is_delayed ? std::optional(status.error()) : std::nullopt;
    const TimePoint failure_time = detector_.get_failure_time();
    co_await runtime_.sleep_until(std::min(start_time + detector_.get_probe_interval(),
                                           failure_time > start_time ? failure_time : kNoDeadline));
  }
}

Task<Status> Failover::check_old_writer() {
  if (detector_.is_healthy()) is_finished_ = false;
  const bool has_tables = has_tables_to_take();
  candidacy_ =
      has_tables && !is_finished_ && check_readiness() ? Candidacy::upheld : Candidacy::withdrawn;
  // While the holder requests promises, its head need not be read.
  const bool is_named = runtime_.get_time() < promise_time_ + (2 * detector_.get_probe_interval());
  if (!has_tables) co_return co_await refresh_catalog();
  if (is_named && !detector_.has_engine_failed()) co_return Status();
  const bool is_idle = detector_.is_healthy() || is_finished_;
  if (is_idle && runtime_.get_time() < head_read_time_ + kIdleHeadReadInterval) co_return Status();
  head_read_time_ = runtime_.get_time();

  Pool& pool = context_.pool;
  const NamespaceId id = pool.get_cached_state()->find_registration(old_writer_)->namespace_id;
  CO_ASSIGN_OR_RETURN(EffectiveHead current,
                      co_await read_head(pool, id, pool.make_request_options()));
  detector_.observe_head(current.head);
  if (grantor_.claim_succession(current.head, successor_.instance_id, runtime_.get_time()) ||
      !runtime_.is_enforced(SafetyRule::failover_needs_stopped_holder)) {
    current.may_be_served = false;
  }
  if (is_finished_) co_return Status();
  CO_RETURN_IF_ERROR(check_readiness());
  if (detector_.has_engine_failed()) {
    CO_ASSIGN_OR_RETURN(auto plan, co_await context_.plan_failover(old_writer_));
    if (!detector_.has_engine_failed()) co_return Status();
    co_return co_await promote_member(std::move(plan), std::nullopt);
  }
  if (detector_.is_answering())
    runtime_.spawn(send_offer(runtime_, context_.channel, successor_, current.head));
  if (runtime_.get_time() + successor_.takeover_timeout < detector_.get_failure_time())
    co_return Status();
  co_return co_await replace_silent_writer(std::move(current));
}

Task<Status> Failover::replace_silent_writer(EffectiveHead current) {
  if (current.may_be_served && current.head.successor_instance_id != successor_.instance_id) {
    co_return make_error(ErrorCode::not_mounted,
                         "its lease has not ended, and this member is not its successor");
  }
  // The plan is made while the timeout runs.
  if (!plan_ || plan_->write_id != current.head.write_id) {
    const TimePoint start_time = runtime_.get_time();
    CO_ASSIGN_OR_RETURN(auto plan, co_await context_.plan_failover(old_writer_));
    plan_ = {current.head.write_id, std::move(plan)};
    // Another holder can have mounted meanwhile, at an address that only a new head read shows.
    if (runtime_.get_time() > start_time + successor_.takeover_timeout) co_return Status();
  }
  if (current.may_be_served || !detector_.has_member_failed()) co_return Status();
  co_return co_await promote_member(plan_->options, std::move(current));
}

Task<Status> Failover::promote_member(PromotionOptions options,
                                      std::optional<EffectiveHead> stopped_head) {
  CO_RETURN_IF_ERROR(check_readiness());
  const std::string_view cause = stopped_head ? "member" : "engine";
  runtime_.record_probe(fmt::format("failover_of_{}", cause));
  log_event(LogLevel::warning, "failover_started", "old_writer={}: the {} does not answer",
            old_writer_, cause);
  const Result<Promotion> promotion =
      co_await context_.promoter.promote(old_writer_, options, std::move(stopped_head));
  // After a conflict, another member has the tables, or none of them can move.
  if (!has_error(promotion, ErrorCode::conflict)) CO_RETURN_IF_ERROR(promotion);
  is_finished_ = true;
  log_event(LogLevel::warning, "failover_finished",
            "old_writer={} table_count={} excluded_table_count={}", old_writer_,
            promotion ? promotion->tables.size() : 0, options.excluded_tables.size());
  co_return Status();
}

}  // namespace blobpool
