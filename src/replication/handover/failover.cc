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
constexpr Duration kSummaryReadInterval = 2s;

std::optional<std::string> find_movable_table(const NamespaceSummary& summary, const Pool& pool,
                                              const std::string& writer) {
  const TableWriters writers(summary, pool.get_cached_state(), writer);
  for (const std::string& table : summary.get_version_vectors() | std::views::keys) {
    if (writers.get_writers(table).contains(writer) &&
        Handover{.table_pattern = "*"}.covers_table(table))
      return table;
  }
  return std::nullopt;
}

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
  const auto pool_state = context_.pool.get_cached_state();
  if (pool_state->find_registration(old_writer_) == nullptr) return false;
  const NamespaceSummary& summary = context_.own_namespace.get_memory().get_state().summary;
  if (find_movable_table(summary, context_.pool, old_writer_)) return true;
  if (unfollowed_table_.table_versions.empty()) return false;
  SummaryRecords records = unfollowed_table_;
  records.handovers = summary.get_handover_set().get_handovers();
  return find_movable_table(NamespaceSummary(records), context_.pool, old_writer_).has_value();
}

Task<Status> Failover::load_unfollowed_table() {
  Pool& pool = context_.pool;
  const auto pool_state = pool.get_cached_state();
  const Registration* registration = pool_state->find_registration(old_writer_);
  if (registration == nullptr || !context_.own_namespace.is_live() ||
      runtime_.get_time() < summary_read_time_ + kSummaryReadInterval)
    co_return Status();
  summary_read_time_ = runtime_.get_time();
  const NamespaceSummary& own = context_.own_namespace.get_memory().get_state().summary;
  if (TableWriters(own, pool_state, context_.options.name)
          .make_stored_filters()[old_writer_]
          .matches_all_tables())
    co_return Status();
  const RequestOptions options = pool.make_request_options();
  CO_ASSIGN_OR_RETURN(const EffectiveHead current,
                      co_await read_head(pool, registration->namespace_id, options));
  CO_ASSIGN_OR_RETURN(const NamespaceSummary summary,
                      co_await load_summary(pool, current.get_presumed_head(), options));
  unfollowed_table_ = {};
  if (const auto table = find_movable_table(summary, pool, old_writer_)) {
    for (const SkippedVersions& entry : summary.list_versions(*table))
      unfollowed_table_.table_versions.push_back({*table, entry.version});
  }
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
  if (!has_tables) co_return co_await load_unfollowed_table();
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
  co_return co_await promote_member(plan_->plan, std::move(current));
}

Task<Status> Failover::promote_member(FailoverPlan plan,
                                      std::optional<EffectiveHead> stopped_head) {
  CO_RETURN_IF_ERROR(check_readiness());
  const std::string_view cause = stopped_head ? "member" : "engine";
  runtime_.record_probe(fmt::format("failover_of_{}", cause));
  log_event(LogLevel::warning, "failover_started", "old_writer={}: the {} does not answer",
            old_writer_, cause);
  const Result<Promotion> promotion = co_await context_.promoter.promote(
      {.old_writer = old_writer_, .options = plan.options}, std::move(stopped_head));
  // After a conflict, another member has the tables, or none of them can move.
  if (!has_error(promotion, ErrorCode::conflict)) CO_RETURN_IF_ERROR(promotion);
  if (!plan.deferral_status) {
    plan_.reset();
    co_return plan.deferral_status;
  }
  is_finished_ = true;
  log_event(LogLevel::warning, "failover_finished",
            "old_writer={} table_count={} excluded_table_count={}", old_writer_,
            promotion ? promotion->tables.size() : 0, plan.options.excluded_tables.size());
  co_return Status();
}

}  // namespace blobpool
