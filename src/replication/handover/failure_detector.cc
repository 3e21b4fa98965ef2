#include "replication/handover/failure_detector.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "blobpool/failover.h"
#include "replication/handover/failover.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {
namespace {

constexpr Duration kMaxProbeInterval = 250ms;
// Finds a process that restarts just within the timeout.
constexpr Duration kRetryInterval = 25ms;
// As fractions of the takeover timeout.
constexpr int kProbeIntervalDivisor = 8;
constexpr int kProbeTimeoutDivisor = 4;
// A pause of this process fails the one probe that is pending.
constexpr std::size_t kMinFailedProbeCount = 2;

/// False while a fault of the store can be the reason why the engine does not answer.
bool is_renewing_lease(Pool& pool, const Namespace& own_namespace) {
  const auto commit_queue = own_namespace.get_live_commit_queue();
  return commit_queue &&
         pool.get_runtime().get_time() < (*commit_queue)->get_lease().get_renewal_time() +
                                             pool.get_config().get_renewal_interval();
}

bool has_pending_demotion(const FailoverEngine& engine, const NamespaceState& own,
                          const proto::WriterProbeRequest& request) {
  // An engine that is slow, or was down only before the handover, can accept statements.
  const std::optional<Duration> time_since_failure = engine.get_time_since_failure();
  if (time_since_failure && *time_since_failure <= Duration(request.handover_age_ns()))
    return false;
  return std::ranges::any_of(engine.list_writable_tables(), [&](const std::string& table) {
    const std::string* successor =
        own.summary.get_catalog().find_successor(table, request.member());
    return own.sequence < request.handover_sequence() ||
           (successor != nullptr && *successor == request.new_writer());
  });
}

}  // namespace

void serve_writer_probes(Pool& pool, PeerChannel& channel, const Namespace& own_namespace,
                         const MemberOptions& options) {
  const auto answer_probe =
      [&](proto::WriterProbeRequest request) -> Task<Result<proto::WriterProbeReply>> {
    if (request.member() != options.name || request.pool_location() != pool.get_location())
      co_return make_error(ErrorCode::not_found, "this is member={}", options.name);
    proto::WriterProbeReply reply;
    reply.set_is_stopping(own_namespace.is_releasing());
    reply.set_restart_timeout_ns(options.restart_timeout.count());
    if (options.failover_engine && !request.new_writer().empty()) {
      reply.set_has_pending_demotion(has_pending_demotion(
          *options.failover_engine, own_namespace.get_memory().get_state(), request));
    }
    if (!options.failover_engine || !is_renewing_lease(pool, own_namespace)) co_return reply;
    const EngineState state = options.failover_engine->get_state();
    if (state == EngineState::unreachable) reply.set_engine_timeout_ns(kEngineTimeout.count());
    if (state == EngineState::starting)
      reply.set_engine_timeout_ns(std::max(kEngineTimeout, options.restart_timeout).count());
    co_return reply;
  };
  set_peer_method<proto::WriterProbeRequest>(channel, PeerMethod::probe_writer, answer_probe);
}

FailureDetector::FailureDetector(Pool& pool, PeerChannel& channel, std::string member,
                                 Duration takeover_timeout, Duration restart_timeout)
    : pool_(pool),
      channel_(channel),
      member_(std::move(member)),
      takeover_timeout_(takeover_timeout),
      restart_timeout_(restart_timeout) {
  runtime_.spawn(run());
}

void FailureDetector::observe_head(const Head& head) {
  if (head.holder.instance_id != holder_.instance_id) {
    holder_ = head.holder;
    is_restart_announced_ = false;
    record_contact();
  }
  // The collector fences a released head, which keeps `is_drained`.
  if (head.state == HeadState::released || head.is_drained) is_restart_announced_ = true;
}

Duration FailureDetector::get_probe_interval() const {
  return std::min(takeover_timeout_ / kProbeIntervalDivisor, kMaxProbeInterval);
}

TimePoint FailureDetector::get_failure_time() const {
  if (!runtime_.is_enforced(SafetyRule::failover_needs_silence)) return contact_time_;
  if (failed_probe_count_ == 0 || holder_.address.empty()) return kNoDeadline;
  return contact_time_ + std::max(takeover_timeout_, is_restart_announced_ ? restart_timeout_ : 0s);
}

bool FailureDetector::has_member_failed() const {
  return runtime_.get_time() >= get_failure_time() &&
         (failed_probe_count_ >= kMinFailedProbeCount ||
          !runtime_.is_enforced(SafetyRule::failover_needs_silence));
}

Task<> FailureDetector::run() {
  while (true) {
    const TimePoint send_time = runtime_.get_time();
    if (!holder_.address.empty()) co_await probe_member();
    const bool is_timeout_near =
        send_time < get_failure_time() && get_failure_time() <= send_time + takeover_timeout_;
    co_await runtime_.sleep_until(send_time +
                                  (is_timeout_near ? kRetryInterval : get_probe_interval()));
  }
}

Task<> FailureDetector::probe_member() {
  proto::WriterProbeRequest request;
  request.set_member(member_);
  request.set_pool_location(pool_.get_location());
  const TimePoint send_time = runtime_.get_time();
  const auto reply = co_await call_peer_method<proto::WriterProbeReply>(
      channel_, holder_.address, PeerMethod::probe_writer, request,
      send_time + takeover_timeout_ / kProbeTimeoutDivisor);
  const TimePoint now = runtime_.get_time();
  has_engine_failed_ = false;
  // A process that is still opening the pool answers with `not_mounted`.
  if (has_error(reply, ErrorCode::storage_unavailable) || has_error(reply, ErrorCode::not_found)) {
    if (failed_probe_count_++ == 0) contact_time_ = std::max(contact_time_, send_time);
    co_return;
  }
  const bool has_engine_fault = reply && reply->has_engine_timeout_ns();
  if (!has_engine_fault || now > contact_time_ + takeover_timeout_) engine_fault_time_.reset();
  failed_probe_count_ = 0;
  record_contact();
  if (!reply) co_return;
  is_restart_announced_ = reply->is_stopping();
  restart_timeout_ = Duration(reply->restart_timeout_ns());
  if (!has_engine_fault) co_return;
  engine_fault_time_ = engine_fault_time_.value_or(now);
  has_engine_failed_ = now >= *engine_fault_time_ + Duration(reply->engine_timeout_ns());
}

}  // namespace blobpool
