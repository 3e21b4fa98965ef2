#include "refs/commit/commit_queue.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/retry.h"
#include "refs/log/log_writer.h"

namespace blobpool {
namespace {

// Over 5 s of a burst of 3,000 parts a second on one member.
constexpr std::size_t kMaxQueueLength = 16384;
// Long enough to outlast throttling, and shorter than the timeouts of most clients. A commit can
// take two head writes, so it gets this time again if the store has applied a write of a batch
// meanwhile.
constexpr Duration kCommitTimeout = 10s;
// One commit per relink would cost a fleet of 20 readers $19,800 a month; this costs $340.
constexpr Duration kRelinkCommitDelay = 1500ms;
// The commit of this many changes takes three PUTs, so it starts sooner to be durable within 2 s.
constexpr std::size_t kMinBurstRelinkChangeCount = 1000;
constexpr Duration kBurstRelinkCommitDelay = 750ms;
// About 50 MB. Beyond it a follower waits for its own commits.
constexpr std::size_t kMaxPendingRelinkChangeCount = 100'000;
// The files of a ClickHouse part arrive, and leave their shared pack, within a few milliseconds.
// Both are measured in journal/gateway-bursts.md.
constexpr Duration kBurstQuietInterval = 2ms;
constexpr Duration kMaxBurstDelay = 20ms;

}  // namespace

CommitQueue::CommitQueue(Pool& pool, NamespaceMemory& memory, std::shared_ptr<Lease> lease,
                         const LogLimits& limits, NamespaceStatistics& statistics)
    : pool_(pool),
      runtime_(pool.get_runtime()),
      memory_(memory),
      lease_(std::move(lease)),
      limits_(limits),
      statistics_(statistics),
      pins_(std::make_shared<PinSet>(runtime_, lease_, memory.get_deferred_uploads(), limits)),
      compactor_(std::make_shared<LogCompactor>(pool, memory, lease_, limits)),
      work_arrived_(runtime_) {
  memory_.get_cursors().reset_followed_sources();
}

Task<Result<CommitOutcome>> CommitQueue::commit(QueuedRequest request) {
  const auto self = shared_from_this();
  const auto commit =
      std::make_shared<QueuedCommit>(std::move(request), Future<Result<CommitOutcome>>(runtime_),
                                     RefReader(memory_.get_state().refs));
  if (const auto& preload = commit->request.preload)
    CO_RETURN_IF_ERROR(co_await preload(commit->reader));
  CO_RETURN_IF_ERROR(co_await reserve_carried_blobs(commit->request));
  co_return co_await queue_commit(commit);
}

Task<Status> CommitQueue::reserve_carried_blobs(const QueuedRequest& request) {
  const auto is_named = [&](const BlobKey& key) { return request.pins_blob(key); };
  const auto try_reserve = [&] {
    return !lease_->is_valid() ||
           memory_.get_deferred_uploads().try_reserve(is_named, get_max_carried_size());
  };
  if (try_reserve()) co_return Status();
  runtime_.record_probe("commit_waits_for_upload");
  if (co_await memory_.get_change_condition().wait_until(try_reserve,
                                                         runtime_.get_time() + kCommitTimeout)) {
    co_return Status();
  }
  co_return make_error(ErrorCode::storage_unavailable, "a blob was not stored within {:.0f} s",
                       to_seconds(kCommitTimeout));
}

// Every renewal repeats the carried bytes until their PUTs succeed.
std::uint64_t CommitQueue::get_max_carried_size() const {
  if (!lease_->has_fast_writes()) return 0;
  const std::uint64_t inline_size = get_inline_log_size(lease_->get_head());
  const std::uint64_t excess_size = inline_size - std::min(inline_size, limits_.spill_size);
  return limits_.max_carried_size - std::min(limits_.max_carried_size, excess_size);
}

Task<Result<CommitOutcome>> CommitQueue::queue_commit(std::shared_ptr<QueuedCommit> commit) {
  const QueuedRequest& request = commit->request;
  CO_RETURN_IF_ERROR(check_admission(request));
  ++queued_counts_by_table_[request.table];
  for (const auto& pin : request.pins) pin->mark_queued();
  last_queued_at_ = runtime_.get_time();
  const TimePoint deadline = last_queued_at_ + (request.is_in_burst ? kMaxBurstDelay : 0s);
  queue_deadline_ = queue_.empty() ? deadline : std::min(queue_deadline_, deadline);
  const auto position = queue_.insert(queue_.end(), commit);
  notify_work();

  const TimePoint start_time = last_queued_at_;
  const std::uint64_t batch_write_count = lease_->get_batch_write_count();
  bool has_result = co_await commit->result.wait(start_time + kCommitTimeout);
  if (!has_result && lease_->get_batch_write_count() > batch_write_count) {
    has_result = co_await commit->result.wait(start_time + 2 * kCommitTimeout);
  }
  if (has_result) co_return commit->result.get_value();
  const double elapsed_seconds = to_seconds(runtime_.get_time() - start_time);
  if (commit->outcome) {
    co_return make_error(ErrorCode::outcome_unknown, "the commit is not confirmed after {:.0f} s",
                         elapsed_seconds);
  }
  CommitList abandoned;
  dequeue_commit(position, abandoned);
  co_return make_error(ErrorCode::storage_unavailable, "the commit was not sent within {:.0f} s",
                       elapsed_seconds);
}

Task<Result<CommittedRef>> CommitQueue::find_committed_ref(RefName name) {
  CO_ASSIGN_OR_RETURN(
      RefList refs, co_await read_with_nodes(memory_.get_state().refs,
                                             make_lookup_options(runtime_), [&](RefReader& reader) {
                                               return lease_->check_validity().transform([&] {
                                                 return reader.get_refs(name.first, name.second);
                                               });
                                             }));
  if (!memory_.get_relinks().changes_name(name)) {
    co_return CommittedRef{std::move(refs), lease_->get_head().generation};
  }
  const auto found = std::make_shared<RefList>();
  const auto read_ref = [name, found](TransactionBuilder& builder) {
    *found = builder.get_refs(name);
    return Status();
  };
  const Result<CommitOutcome> outcome = co_await commit({.build = read_ref, .table = name.first});
  if (outcome) co_return CommittedRef{*found, outcome->generation};
  co_return make_error(ErrorCode::storage_unavailable, "the relink of part={} is not durable: {}",
                       name.second, outcome.error().message);
}

// Half of the queue is reserved for the tables that have few requests in it.
Status CommitQueue::check_admission(const QueuedRequest& request) const {
  RETURN_IF_ERROR(lease_->check_validity());
  for (const auto& pin : request.pins) RETURN_IF_ERROR(pin->check_lease());
  if (drain_deadline_ != kNoDeadline) {
    return make_error(ErrorCode::not_mounted, "the member is releasing its lease");
  }
  const auto table_entry = queued_counts_by_table_.find(request.table);
  const std::size_t table_count =
      table_entry == queued_counts_by_table_.end() ? 0 : table_entry->second;
  if (queue_.size() + table_count < kMaxQueueLength) return {};
  return make_error(ErrorCode::overloaded, "the commit queue holds {} requests, {} for table={}",
                    queue_.size(), table_count, request.table);
}

CommitList::iterator CommitQueue::dequeue_commit(CommitList::iterator commit,
                                                 CommitList& destination) {
  const auto table_entry = queued_counts_by_table_.find((*commit)->request.table);
  if (--table_entry->second == 0) queued_counts_by_table_.erase(table_entry);
  const auto next = std::next(commit);
  destination.splice(destination.end(), queue_, commit);
  return next;
}

bool CommitQueue::can_apply_relink(const Transaction& transaction) const {
  return drain_deadline_ == kNoDeadline && !is_relink_queue_full() &&
         !(open_batch_ && open_batch_->blocks_relink(transaction, lease_->get_head().namespace_id));
}

void CommitQueue::apply_relink(PendingRelink relink) {
  BLOBPOOL_ASSERT(!relink.transaction.needs_evidence() || pins_->accepts_evidence(relink.evidence));
  relink.has_own_versions = has_versions_of(relink.transaction, lease_->get_head().namespace_id);
  const bool is_first = memory_.get_relinks().is_empty();
  const TimePoint commit_time = get_relink_commit_time();
  memory_.apply_relink(std::move(relink));
  if (is_first || get_relink_commit_time() < commit_time) notify_work();
}

bool CommitQueue::is_relink_queue_full() const {
  return memory_.get_relinks().get_change_count() >= kMaxPendingRelinkChangeCount;
}

void CommitQueue::begin_drain(TimePoint deadline) {
  drain_deadline_ = deadline;
  notify_work();
}

Task<Status> CommitQueue::run() {
  Status status;
  while (status && !is_drained()) {
    const TimePoint now = runtime_.get_time();
    const TimePoint queue_time = get_queue_commit_time();
    if (!open_batch_ && lease_->is_valid() &&
        (is_generation_behind() ||
         now >= std::min({queue_time, get_relink_commit_time(), lease_->get_renewal_time()}))) {
      open_batch();
    }
    const bool is_write_due =
        is_blocking_barrier_ || lease_->is_successor_changed() || !lease_->is_valid() ||
        now >= lease_->get_renewal_time() ||
        memory_.get_cursors().has_other_sources(lease_->get_head()) ||
        (open_batch_ ? open_batch_->is_ready()
                     : pins_->get_generation() > lease_->get_head().generation);
    if (is_write_due) {
      status = co_await write_head();
      // Lets relinks that waited for this batch go before the next one.
      co_await runtime_.sleep_for(0s);
    } else if (!is_drained()) {
      co_await work_arrived_.wait(
          std::min({lease_->get_renewal_time(), queue_time > now ? queue_time : kNoDeadline,
                    open_batch_ ? kNoDeadline : get_relink_commit_time(),
                    open_batch_ ? kNoDeadline : drain_deadline_}));
    }
  }
  fail_commits(status ? Error{ErrorCode::not_mounted, "the lease is released"} : status.error());
  co_return status;
}

bool CommitQueue::is_generation_behind() const {
  return pool_.get_cached_state()->generation > pins_->get_generation();
}

TimePoint CommitQueue::get_relink_commit_time() const {
  const std::deque<QueuedRelink>& relinks = memory_.get_relinks().get_relinks();
  if (relinks.empty() || !relinks.front().is_uploaded()) return kNoDeadline;
  const bool is_urgent = drain_deadline_ != kNoDeadline || is_relink_queue_full();
  const bool is_burst = memory_.get_relinks().get_change_count() >= kMinBurstRelinkChangeCount;
  const Duration delay = is_burst ? kBurstRelinkCommitDelay : kRelinkCommitDelay;
  return is_urgent ? TimePoint::min() : relinks.front().applied_at + delay;
}

TimePoint CommitQueue::get_queue_commit_time() const {
  if (queue_.empty()) return kNoDeadline;
  // The commits of parts that shared a pack arrive one by one, long after the parts were begun.
  return std::min(queue_deadline_,
                  std::max(last_queued_at_ + kBurstQuietInterval,
                           pins_->get_burst_end(kBurstQuietInterval, kMaxBurstDelay)));
}

bool CommitQueue::is_drained() const {
  if (drain_deadline_ == kNoDeadline || open_batch_) return false;
  return runtime_.get_time() >= drain_deadline_ ||
         (queue_.empty() && memory_.get_relinks().is_empty());
}

void CommitQueue::open_batch() {
  const Head& head = lease_->get_head();
  BatchBuilder builder(memory_, head, runtime_.get_wall_time());
  CommitList commits;
  for (auto commit = queue_.begin(); commit != queue_.end();) {
    auto& [request, result, reader, is_loading_nodes, load_status, outcome] = **commit;
    outcome = load_status ? builder.add_request(request, reader)
                          : Result<CommitOutcome>(std::unexpected(load_status.error()));
    if (!outcome && reader.is_complete()) {
      runtime_.record_probe("commit_waits_for_relink");
    } else if (!outcome && !std::exchange(is_loading_nodes, true)) {
      runtime_.spawn(
          [self = shared_from_this(), loading = *commit] { return self->load_nodes(loading); });
    }
    commit = (*commit)->outcome ? dequeue_commit(commit, commits) : std::next(commit);
  }
  if (is_generation_behind() &&
      memory_.get_relinks().has_evidence_for(head.generation + 1, builder.get_relink_count())) {
    builder.add_touched_blobs(pins_->advance_generation());
  }
  OpenBatch& open = open_batch_.emplace(std::move(builder), std::move(commits));
  if (open.get_transaction_count() == 0) {
    open.complete_commits();
    open_batch_.reset();
    return;
  }
  if (can_inline_batch(open.estimate_segment_size()) && try_inline_segment(open.make_segment()))
    return;
  runtime_.spawn([self = shared_from_this()] { return self->store_batch(); });
}

bool CommitQueue::can_inline_batch(std::uint64_t size) const {
  const bool is_burst_allowed = open_batch_.value().has_commits() && lease_->has_fast_writes() &&
                                memory_.get_deferred_uploads().get_reserved_size() == 0;
  return get_inline_log_size(lease_->get_head()) + size <=
         (is_burst_allowed ? limits_.get_max_burst_size() : limits_.max_inline_size);
}

bool CommitQueue::try_inline_segment(const Bytes& segment) {
  if (!can_inline_batch(segment.size())) return false;
  open_batch_.value().set_segment({.inline_content = segment, .size = segment.size()});
  return true;
}

Task<> CommitQueue::load_nodes(std::shared_ptr<QueuedCommit> commit) {
  runtime_.record_probe("commit_waits_for_nodes");
  commit->load_status = co_await commit->reader.load_missing_nodes(make_lookup_options(runtime_));
  commit->is_loading_nodes = false;
  notify_work();
}

// Renewals continue meanwhile. Only the end of the lease abandons the batch.
Task<> CommitQueue::store_batch() {
  runtime_.record_probe("batch_stored_as_segment");
  OpenBatch& open = open_batch_.value();
  const Bytes segment = co_await runtime_.offload([&] { return open.make_segment(); });
  std::ignore = co_await retry_operation(
      runtime_, make_endless_retry("segment_upload_failed"), [&]() -> Task<Status> {
        if (!lease_->is_valid() || try_inline_segment(segment)) co_return Status();
        CO_ASSIGN_OR_RETURN(LogObject object, co_await store_log_object(pool_, *lease_, segment,
                                                                        RequestClass::metadata));
        open.set_segment(std::move(object));
        co_return Status();
      });
  notify_work();
}

Task<Status> CommitQueue::write_head() {
  CO_RETURN_IF_ERROR(lease_->check_validity());
  Head next = lease_->get_head();
  const bool has_batch = open_batch_ && open_batch_->is_ready();
  // The generation may advance only together with the batch that touches the pinned blobs.
  if (has_batch || !open_batch_) next.generation = pins_->get_generation();
  compactor_->edit_head(next);
  if (has_batch) {
    open_batch_->append_to_head(next, memory_);
    if (next.log.back().segment.inline_content.size() > limits_.spill_size)
      compactor_->start_spill(next);
  }
  const bool has_other_sources = memory_.get_cursors().has_other_sources(next);
  memory_.get_cursors().update_head(next);
  next.carried_blobs = memory_.get_deferred_uploads().get_carried_blobs(next.get_sequence());
  const Hedging hedging = has_batch ? open_batch_->get_hedging(next) : Hedging::none;
  is_blocking_barrier_ = has_batch && open_batch_->get_generation() < next.generation;
  CO_RETURN_IF_ERROR(co_await lease_->write_head(std::move(next), hedging));

  if (has_batch) CO_RETURN_IF_ERROR(confirm_batch());
  BLOBPOOL_ASSERT(memory_.get_state().is_at(lease_->get_head()));
  if (has_other_sources) memory_.get_change_condition().notify_all();
  compactor_->start_jobs();
  co_return Status();
}

Status CommitQueue::confirm_batch() {
  OpenBatch& open = open_batch_.value();
  compactor_->add_own_size(open.get_own_size());
  statistics_.transaction_count += open.get_transaction_count();
  open.apply_to_memory(memory_);
  // The write can reveal that the store's clock has passed the end of the lease.
  RETURN_IF_ERROR(lease_->check_validity());
  open.complete_commits();
  open_batch_.reset();
  return {};
}

// The open batch stays, because store_batch() may still be using it.
void CommitQueue::fail_commits(const Error& cause) {
  if (open_batch_) open_batch_->fail_commits(cause);
  for (const auto& commit : std::exchange(queue_, {})) {
    commit->result.set_value(make_error(ErrorCode::not_mounted, "{}", cause.message));
  }
}

}  // namespace blobpool
