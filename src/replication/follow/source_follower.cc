#include "replication/follow/source_follower.h"

#include "base/log.h"
#include "base/safety_rule.h"
#include "format/proto_conversion.h"
#include "refs/head/fence.h"
#include "replication/peer/peer_messages.h"
#include "replication/proof/proofs.pb.h"

namespace blobpool {
namespace {

// Together they bound the time in which a follower notices a stalled or partitioned peer.
constexpr std::chrono::milliseconds kPeerWait = 1s;
constexpr Duration kPeerTimeout = 1s;
// A failed peer call costs no request to the store, so it is repeated sooner than a bucket poll.
constexpr Duration kPeerRetryDelay = 100ms;
// If half of the peer calls fail, a follower thereby reads the bucket after 6% of the failures.
constexpr Duration kFirstBucketPollDelay = 300ms;
// The interval doubles while the source's log does not grow.
constexpr Duration kMinBucketPollInterval = 500ms;
constexpr Duration kMaxBucketPollInterval = 2s;
// One refusal can be an accident. Two timeouts take a TTL, so an outage of the whole store ends the
// lease first.
constexpr std::size_t kMaxFailureCount = 2;

}  // namespace

SourceFollower::SourceFollower(const FollowContext& context,
                               std::shared_ptr<CommitQueue> commit_queue, Registration source,
                               TableFilter filter)
    : context_(context),
      runtime_(context.pool.get_runtime()),
      source_(std::move(source)),
      applier_(context, std::move(commit_queue), source_.namespace_id, std::move(filter)),
      synchronized_at_(runtime_.get_time()) {}

FollowStatistics SourceFollower::get_statistics() const {
  const bool is_current = is_peer_connected_ || is_stopped();
  return {.source = source_.name,
          .lag = is_current ? Duration() : runtime_.get_time() - synchronized_at_,
          .applied_sequence = get_cursor().value_or(0),
          .is_peer_connected = is_peer_connected_};
}

Task<Result<bool>> SourceFollower::has_table(std::string table) {
  const auto lock = co_await table_load_mutex_.acquire(1);
  if (has_loaded_tables_ || applier_.has_source_table(table))
    co_return applier_.has_source_table(table);
  // Until the source is readable, no second writer may start.
  if (is_unreadable()) {
    co_return make_error(ErrorCode::storage_unavailable,
                         "table={} may be a replica from source={}, which is unreadable", table,
                         source_.name);
  }
  Pool& pool = context_.pool;
  const RequestOptions options = pool.make_request_options();
  CO_ASSIGN_OR_RETURN(const EffectiveHead current,
                      co_await read_head(pool, source_.namespace_id, options));
  CO_ASSIGN_OR_RETURN(const NamespaceSummary summary,
                      co_await load_summary(pool, current.get_presumed_head(), options));
  applier_.add_source_tables(summary);
  has_loaded_tables_ = true;
  co_return applier_.has_source_table(table);
}

Task<> SourceFollower::run() {
  while (applier_.check_active()) {
    if (std::exchange(is_head_read_requested_, false) ||
        (!is_peer_connected_ && runtime_.get_time() >= bucket_poll_time_)) {
      co_await poll_bucket();
    }
    if (is_head_read_requested_) continue;
    if (has_read_head_ && !applier_.get_divergence() && !address_.empty() &&
        applier_.check_active()) {
      const Status status = co_await poll_peer();
      is_peer_connected_ = status.has_value();
      if (is_peer_connected_) continue;
      log_event(LogLevel::debug, "peer_poll_failed", "source={}: {}", source_.name, status.error());
    }
    if (is_head_read_requested_) continue;
    reply_ = Future<Result<Bytes>>(runtime_);
    co_await reply_.wait(runtime_.get_time() + runtime_.get_random().add_jitter(kPeerRetryDelay));
  }
}

Task<> SourceFollower::detect_stall() {
  while (!is_stalled_) {
    const std::optional<Sequence> cursor = get_cursor();
    co_await runtime_.sleep_for(context_.pool.get_config().lease_ttl);
    if (!applier_.check_active() || has_read_head_) co_return;
    is_stalled_ = get_cursor() == cursor;
  }
  context_.memory.get_change_condition().notify_all();
}

void SourceFollower::request_head_read() {
  is_head_read_requested_ = true;
  reply_.set_value(make_error(ErrorCode::not_mounted, "the holder has been fenced"));
}

Task<Result<Bytes>> SourceFollower::call_holder(Bytes request, TimePoint deadline) {
  reply_ = Future<Result<Bytes>>(runtime_);
  runtime_.spawn([&channel = context_.channel, reply = reply_, address = address_, request,
                  deadline]() -> Task<> {
    reply.set_value(co_await channel.call_peer(address, PeerMethod::read_log, request, deadline));
  });
  co_await reply_.wait();
  co_return std::move(reply_.get_value());
}

std::optional<Sequence> SourceFollower::get_cursor() const {
  return applier_.is_cursor_valid() ? std::optional(applier_.get_cursor().sequence) : std::nullopt;
}

bool SourceFollower::has_caught_up() const {
  return has_recovered_relinks() && !applier_.get_divergence();
}

bool SourceFollower::has_recovered_relinks() const {
  if (!has_read_head_) return false;
  // What the source has written since its first head was read can be another long backlog.
  return !awaited_batch_ || get_cursor() >= awaited_batch_->last_sequence;
}

bool SourceFollower::is_unreadable() const {
  return applier_.get_divergence() ||
         (!has_caught_up() && (is_stalled_ || failure_count_ >= kMaxFailureCount));
}

bool SourceFollower::is_damaged() const {
  return is_unreadable() && error_ && !error_->is_transient();
}

bool SourceFollower::may_have_lost_transactions() const {
  return (!has_caught_up() && !is_damaged()) || resynchronizer_.has_lost_durable_cursor();
}

Task<Status> SourceFollower::poll_peer() {
  const std::chrono::milliseconds wait = is_peer_connected_ ? kPeerWait : 0ms;
  proto::ReadLogRequest request;
  request.set_namespace_id(std::to_underlying(source_.namespace_id));
  const FollowCursor cursor = applier_.get_cursor();
  request.set_after_sequence(cursor.sequence);
  request.set_chain_checksum(cursor.chain_checksum);
  request.set_uploaded_sequence(uploaded_sequence_);
  request.set_wait_ms(wait.count());
  CO_ASSIGN_OR_RETURN(const Bytes message,
                      co_await call_holder(Bytes(request.SerializeAsString()),
                                           runtime_.get_time() + wait + kPeerTimeout));
  CO_ASSIGN_OR_RETURN(auto reply, parse_peer_message<proto::ReadLogReply>(message));
  const TimePoint received_at = runtime_.get_time();

  for (const proto::CarriedBlob& blob : reply.carried_blobs()) {
    context_.source_blobs.add_blob(source_.namespace_id, read_message(blob),
                                   context_.pool.get_config().lease_ttl / 4);
  }
  uploaded_sequence_ = std::max<Sequence>(uploaded_sequence_, reply.uploaded_sequence());
  context_.source_blobs.confirm_uploads(source_.namespace_id, uploaded_sequence_);
  for (std::string& content : *reply.mutable_batches()) {
    const Bytes encoded(std::move(content));
    CO_ASSIGN_OR_RETURN(Batch batch, decode_batch(encoded));
    context_.fresh_parts.add_batch(batch);
    CO_RETURN_IF_ERROR(co_await applier_.apply_batch(std::move(batch), encoded));
  }
  // A holder has resolved every batch of an earlier write, and sends those that are confirmed.
  if (std::exchange(awaited_batch_, std::nullopt))
    context_.memory.get_change_condition().notify_all();
  synchronized_at_ = received_at;
  bucket_poll_interval_ = {};
  bucket_poll_time_ = received_at + kFirstBucketPollDelay;
  co_return Status();
}

Task<> SourceFollower::poll_bucket() {
  const std::optional<Sequence> previous_cursor = get_cursor();
  const Status status = co_await follow_head();
  error_ = status ? std::nullopt : std::optional(status.error());
  if (!status && !has_error(status, ErrorCode::unproven)) ++failure_count_;
  has_read_head_ = has_read_head_ || status.has_value();
  context_.memory.get_change_condition().notify_all();
  if (!status && applier_.check_active()) {
    log_event(LogLevel::warning, "follow_failed", "source={}: {}", source_.name, status.error());
  }
  // A member is not live until it has caught up, so it must not wait long after an outage.
  if (get_cursor() != previous_cursor || !has_read_head_ || is_head_unresolved_) {
    bucket_poll_interval_ = {};
  }
  bucket_poll_interval_ =
      std::clamp(2 * bucket_poll_interval_, kMinBucketPollInterval, kMaxBucketPollInterval);
  bucket_poll_time_ = runtime_.get_time() + bucket_poll_interval_;
}

void SourceFollower::resolve_head(EffectiveHead& current) {
  start_head_resolution(context_.pool, current, /*is_awaited=*/!has_caught_up());
  is_head_unresolved_ = current.unconfirmed || (current.head.state == HeadState::mounted &&
                                                current.store_date.date + kMaxBucketPollInterval >=
                                                    current.head.lease_expires_at);
  const auto cursor = context_.memory.get_state().summary.find_cursor(source_.namespace_id);
  if ((current.unconfirmed && cursor && current.unconfirmed->get_id().is_covered_by(*cursor)) ||
      !runtime_.is_enforced(SafetyRule::hide_unconfirmed_batch)) {
    current.accept_batch();
  }
}

Task<Status> SourceFollower::follow_head() {
  Pool& pool = context_.pool;
  const TimePoint start_time = runtime_.get_time();
  CO_ASSIGN_OR_RETURN(
      EffectiveHead current,
      co_await read_head(pool, source_.namespace_id,
                         {.deadline = start_time + pool.get_config().lease_ttl / 2}));
  CO_RETURN_IF_ERROR(applier_.check_active());
  if (current.head.state == HeadState::retired) {
    awaited_batch_.reset();
    applier_.clear_divergence();
    stop();
    co_return Status();
  }
  // `member drop` may have checked this member before its rule was stored. A newer version of the
  // head makes it check again.
  if (current.head.is_dropping && get_cursor() != current.head.get_sequence()) {
    CO_RETURN_IF_ERROR(co_await fence_head(pool, current, current.head.state,
                                           current.head.generation, pool.make_request_options()));
  }
  resolve_head(current);
  const Head& head = current.head;
  // An expired holder will probably remount at the same address.
  address_ = head.state == HeadState::released ? "" : head.holder.address;
  context_.channel.add_holder(head);
  const Duration check_delay = current.has_live_lease() ? pool.get_config().lease_ttl / 4 : 0s;
  for (const CarriedBlob& blob : head.carried_blobs) {
    context_.source_blobs.add_blob(source_.namespace_id, blob, check_delay);
  }
  uploaded_sequence_ = std::max(uploaded_sequence_, head.get_uploaded_sequence());
  context_.source_blobs.confirm_uploads(source_.namespace_id, uploaded_sequence_);

  CO_RETURN_IF_ERROR(co_await apply_head(head));
  applier_.clear_divergence();
  if (current.unconfirmed &&
      (!has_read_head_ || (awaited_batch_ && awaited_batch_->write_id == head.write_id))) {
    awaited_batch_ = {head.write_id, current.unconfirmed->head.get_sequence()};
  } else {
    awaited_batch_.reset();
  }
  synchronized_at_ = start_time;
  co_return Status();
}

Task<Status> SourceFollower::apply_head(const Head& head) {
  BLOBPOOL_ASSERT(head.namespace_id == source_.namespace_id && !head.commit_deadline);
  CO_RETURN_IF_ERROR(co_await applier_.record_source());
  CO_ASSIGN_OR_RETURN(const bool is_replayed, co_await applier_.replay_head(head));
  if (is_replayed) co_return Status();
  CO_ASSIGN_OR_RETURN(const bool is_inherited, co_await resynchronizer_.inherit_cursor(head));
  if (is_inherited) co_return co_await apply_head(head);
  co_return co_await resynchronizer_.resynchronize_state(head);
}

}  // namespace blobpool
