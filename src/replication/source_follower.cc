#include "replication/source_follower.h"

#include "base/log.h"
#include "format/proto_conversion.h"
#include "refs/head/fence.h"
#include "refs/log/log_reader.h"
#include "replication/peer_messages.h"
#include "replication/proofs.pb.h"
#include "replication/relink_resolution.h"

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

}  // namespace

SourceFollower::SourceFollower(FollowContext context, std::shared_ptr<CommitQueue> commit_queue,
                               Registration source, TableFilter filter)
    : context_(context),
      runtime_(context.pool.get_runtime()),
      commit_queue_(std::move(commit_queue)),
      source_(std::move(source)),
      filter_(std::move(filter)),
      filter_checksum_(filter_.get_checksum()),
      synchronized_at_(runtime_.get_time()) {}

FollowStatistics SourceFollower::get_statistics() const {
  const bool is_current = is_peer_connected_ || is_stopped_;
  return {.source = source_.name,
          .lag = is_current ? Duration() : runtime_.get_time() - synchronized_at_,
          .applied_sequence = get_cursor().value_or(0),
          .is_peer_connected = is_peer_connected_};
}

Task<> SourceFollower::run() {
  while (check_active()) {
    if (!is_peer_connected_ && runtime_.get_time() >= bucket_poll_time_) co_await poll_bucket();
    if (has_read_head_ && !address_.empty() && check_active()) {
      const Status status = co_await poll_peer();
      is_peer_connected_ = status.has_value();
      if (is_peer_connected_) continue;
      log_event(LogLevel::debug, "peer_poll_failed", "source={}: {}", source_.name, status.error());
    }
    co_await runtime_.sleep_for(runtime_.get_random().add_jitter(kPeerRetryDelay));
  }
}

Status SourceFollower::check_active() const {
  if (is_stopped_) return make_error(ErrorCode::not_mounted, "the follow rule has ended");
  return commit_queue_->get_lease().check_validity();
}

std::optional<Sequence> SourceFollower::get_cursor() const {
  const auto cursor = context_.memory.get_state().summary.find_cursor(source_.namespace_id);
  if (!cursor) return 0;
  if (cursor->filter_checksum != filter_checksum_) return std::nullopt;
  return cursor->sequence;
}

Task<Status> SourceFollower::poll_peer() {
  const std::chrono::milliseconds wait = is_peer_connected_ ? kPeerWait : 0ms;
  proto::ReadLogRequest request;
  request.set_namespace_id(std::to_underlying(source_.namespace_id));
  request.set_after_sequence(get_cursor().value_or(0));
  request.set_uploaded_sequence(uploaded_sequence_);
  request.set_wait_ms(wait.count());
  CO_ASSIGN_OR_RETURN(proto::ReadLogReply reply,
                      co_await call_peer_method<proto::ReadLogReply>(
                          context_.channel, address_, PeerMethod::read_log, std::move(request),
                          runtime_.get_time() + wait + kPeerTimeout));
  const TimePoint received_at = runtime_.get_time();

  for (const proto::CarriedBlob& blob : reply.carried_blobs()) {
    context_.source_blobs.add_blob(source_.namespace_id, read_message(blob),
                                   context_.pool.get_config().lease_ttl / 4);
  }
  uploaded_sequence_ = std::max(uploaded_sequence_, reply.uploaded_sequence());
  context_.source_blobs.confirm_uploads(source_.namespace_id, uploaded_sequence_);
  for (std::string& content : *reply.mutable_batches()) {
    const Bytes encoded(std::move(content));
    CO_ASSIGN_OR_RETURN(Batch batch, decode_batch(encoded));
    CO_RETURN_IF_ERROR(co_await apply_batch(std::move(batch), encoded));
  }
  // A holder has resolved every batch of an earlier write, and sends those that are confirmed.
  if (std::exchange(awaited_write_id_, std::nullopt)) context_.memory.get_changed().notify_all();
  synchronized_at_ = received_at;
  bucket_poll_interval_ = {};
  bucket_poll_time_ = received_at + kFirstBucketPollDelay;
  co_return Status();
}

Task<> SourceFollower::poll_bucket() {
  const std::optional<Sequence> previous_cursor = get_cursor();
  const Status status = co_await follow_head();
  error_ = status ? std::nullopt : std::optional(status.error());
  has_read_head_ = has_read_head_ || status.has_value();
  context_.memory.get_changed().notify_all();
  if (!status && check_active()) {
    log_event(LogLevel::warning, "follow_failed", "source={}: {}", source_.name, status.error());
  }
  // A member is not live until it has caught up, so it must not wait long after an outage.
  if (get_cursor() != previous_cursor || !has_read_head_ || is_head_unresolved_)
    bucket_poll_interval_ = {};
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
  if (current.unconfirmed && cursor && current.unconfirmed->get_id().is_covered_by(*cursor)) {
    current.accept_batch();
  }
  const bool is_awaited = !has_read_head_ || awaited_write_id_ == current.head.write_id;
  awaited_write_id_ =
      current.unconfirmed && is_awaited ? std::optional(current.head.write_id) : std::nullopt;
}

Task<Status> SourceFollower::follow_head() {
  Pool& pool = context_.pool;
  const TimePoint start_time = runtime_.get_time();
  CO_ASSIGN_OR_RETURN(
      EffectiveHead current,
      co_await read_head(pool, source_.namespace_id,
                         {.deadline = start_time + pool.get_config().lease_ttl / 2}));
  CO_RETURN_IF_ERROR(check_active());
  resolve_head(current);
  const Head& head = current.head;
  // An expired holder will probably remount at the same address.
  address_ = head.state == HeadState::released ? "" : head.holder.address;
  const std::optional<Sequence> cursor = get_cursor();
  const Duration check_delay = current.has_live_lease() ? pool.get_config().lease_ttl / 4 : 0s;
  for (const CarriedBlob& blob : head.carried_blobs) {
    context_.source_blobs.add_blob(source_.namespace_id, blob, check_delay);
  }
  uploaded_sequence_ = std::max(uploaded_sequence_, head.get_uploaded_sequence());
  context_.source_blobs.confirm_uploads(source_.namespace_id, uploaded_sequence_);

  Status status = make_error(ErrorCode::unproven, "the log does not reach back to the cursor");
  const bool is_retired = head.state == HeadState::retired;
  if (is_retired && !commit_queue_->get_pins().accepts_evidence(head.generation)) {
    status = {};  // The collector may have freed all that it names.
  } else if (cursor && is_replayable(head, *cursor)) {
    status = co_await read_batches(pool, head, *cursor, {RequestClass::metadata},
                                   [&](Batch batch, Bytes encoded) {
                                     return apply_batch(std::move(batch), std::move(encoded));
                                   });
  }
  if (has_error(status, ErrorCode::unproven)) status = co_await resynchronize(head);
  CO_RETURN_IF_ERROR(status);
  synchronized_at_ = start_time;
  is_stopped_ = is_stopped_ || is_retired;
  co_return Status();
}

Task<Status> SourceFollower::resynchronize(const Head& head) {
  runtime_.record_probe("follower_resynchronized");
  ++context_.statistics.resynchronization_count;
  const auto permit = co_await context_.source_copies.acquire(get_scan_size(head));
  CO_ASSIGN_OR_RETURN(const NamespaceState source_state,
                      co_await load_state(context_.pool, head, {RequestClass::metadata}));
  const auto& tables = source_state.summary.get_version_vectors();
  auto first_table = tables.begin();
  auto end_table = first_table;
  const auto resolve_tables = [&] {
    Transaction transaction;
    for (end_table = first_table;
         end_table != tables.end() &&
         transaction.get_change_count() < commit_queue_->get_limits().max_atomic_change_count;
         ++end_table) {
      if (!filter_.matches_table(end_table->first)) continue;
      resolve_table(end_table->first, source_state, context_.memory.get_state(), transaction);
    }
    transaction.cursor = make_cursor(head.get_cursor());
    transaction.cursor->is_partial = end_table != tables.end();
    transaction.handovers = context_.memory.get_state().summary.get_handover_set().select_unknown(
        source_state.summary.get_handover_set().get_handovers());
    if (transaction.cursor->is_partial) runtime_.record_probe("resynchronized_in_steps");
    return transaction;
  };
  do {
    CO_RETURN_IF_ERROR(co_await apply_relink(head.get_sequence(), head.generation, resolve_tables));
    first_table = end_table;
  } while (first_table != tables.end());
  co_return Status();
}

FollowCursor SourceFollower::make_cursor(const LogCursor& position) const {
  return {.source = source_.namespace_id,
          .sequence = position.sequence,
          .filter_checksum = filter_checksum_,
          .chain_checksum = position.chain_checksum};
}

Task<Status> SourceFollower::apply_batch(Batch batch, Bytes encoded) {
  const std::uint64_t chain_checksum = get_chain_checksum(encoded);
  for (const Transaction& transaction : batch.transactions) {
    CO_RETURN_IF_ERROR(check_active());
    if (transaction.sequence <= get_cursor()) continue;
    // The source has no drops for the versions that it skipped, but this member may have their
    // refs.
    const auto is_followed = [&](const TableVersion& skipped) {
      return filter_.matches_table(skipped.table);
    };
    if (std::ranges::any_of(transaction.skipped_versions, is_followed)) {
      co_return make_error(ErrorCode::unproven, "the source has resynchronized");
    }
    const auto resolve = [&] {
      Transaction resolved =
          resolve_transaction(transaction, filter_, context_.memory.get_state(), runtime_);
      resolved.cursor = make_cursor({transaction.sequence, chain_checksum});
      return resolved;
    };
    CO_RETURN_IF_ERROR(co_await apply_relink(transaction.sequence, batch.generation, resolve));
  }
  co_return Status();
}

Task<Status> SourceFollower::apply_relink(Sequence sequence, Generation evidence,
                                          std::function<Transaction()> resolve) {
  while (true) {
    // Resolving can be expensive, so it waits until the commit queue accepts at least an empty
    // relink.
    while (check_active() && !commit_queue_->can_apply_relink({})) {
      co_await context_.memory.get_changed().wait();
    }
    CO_RETURN_IF_ERROR(check_active());
    Transaction transaction = resolve();
    ReplicationStatistics& statistics = context_.statistics;
    if (transaction.needs_evidence() && !commit_queue_->get_pins().accepts_evidence(evidence)) {
      runtime_.record_probe("proof_too_old");
      ++statistics.unproven_count;
      co_return make_error(ErrorCode::unproven, "the proof of generation={} is too old", evidence);
    }
    if (commit_queue_->can_apply_relink(transaction)) {
      statistics.proof_count += transaction.puts.size();
      statistics.conflict_count += count_conflicts(transaction, context_.memory.get_state().refs);
      const auto is_uploaded = [&blobs = context_.source_blobs, source = source_.namespace_id,
                                sequence] { return blobs.is_uploaded(source, sequence); };
      commit_queue_->apply_relink(
          {std::move(transaction), evidence, is_uploaded, runtime_.get_time()});
      co_return Status();
    }
    runtime_.record_probe("relink_waits_for_commit_queue");
    co_await context_.memory.get_changed().wait();
  }
}

}  // namespace blobpool
