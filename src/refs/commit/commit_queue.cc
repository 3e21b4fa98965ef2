#include "refs/commit/commit_queue.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"

namespace blobpool {
namespace {

// Over 5 s of a burst of 3,000 parts a second on one member.
constexpr std::size_t kMaxQueueLength = 16384;
// Long enough to outlast throttling, and shorter than the timeouts of most clients.
constexpr Duration kCommitTimeout = 10s;
// One head write per relink would cost a fleet of 20 readers $9,900 a month; this costs $170.
constexpr Duration kRelinkCommitDelay = 1500ms;
// The commit of this many changes takes two PUTs, so it starts sooner to be durable within 2 s.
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
      work_arrived_(runtime_) {}

Task<Result<CommitOutcome>> CommitQueue::commit(QueuedRequest request) {
  const auto self = shared_from_this();
  while (true) {
    CO_RETURN_IF_ERROR(co_await wait_for_overdue_uploads(request));
    const auto commit =
        std::make_shared<Commit>(std::move(request), Future<Result<CommitOutcome>>(runtime_),
                                 RefReader(memory_.get_state().refs));
    Result<CommitOutcome> result = co_await queue_commit(commit);
    if (!commit->is_retracted) co_return result;
    request = std::move(commit->request);
  }
}

UploadList CommitQueue::get_pending_uploads(const QueuedRequest& request) {
  UploadList uploads;
  for (const auto& pin : request.pins) uploads.append_range(pin->get_pending_uploads());
  return uploads;
}

UploadList CommitQueue::get_pending_uploads(const CommitList& commits) {
  UploadList uploads;
  for (const auto& commit : commits) {
    if (commit->outcome && !*commit->outcome) continue;
    for (auto& upload : get_pending_uploads(commit->request)) {
      if (!std::ranges::contains(uploads, upload)) uploads.push_back(std::move(upload));
    }
  }
  return uploads;
}

bool CommitQueue::can_commit_during_uploads(const UploadList& uploads) const {
  return !is_generation_behind() && pins_->get_parallel_commit_policy().can_commit_during_uploads(
                                        uploads, pins_->get_pending_uploads());
}

void CommitQueue::retract_delayed_commits() {
  const UploadList uploads = get_pending_uploads(queue_);
  if (uploads.empty() || can_commit_during_uploads(uploads)) return;
  CommitList retracted;
  for (auto commit = queue_.begin(); commit != queue_.end();) {
    const bool is_delayed = !get_pending_uploads((*commit)->request).empty();
    commit = is_delayed ? dequeue_commit(commit, retracted) : std::next(commit);
  }
  for (const auto& commit : retracted) {
    commit->is_retracted = true;
    commit->result.set_value({});
  }
}

Task<Status> CommitQueue::wait_for_overdue_uploads(const QueuedRequest& request) {
  UploadList uploads = get_pending_uploads(request);
  if (uploads.empty() || can_commit_during_uploads(uploads)) co_return Status();
  CO_RETURN_IF_ERROR(check_admission(request));
  TimePoint deadline = runtime_.get_time() + kCommitTimeout;
  for (const auto& upload : uploads) deadline = std::max(deadline, upload->deadline);
  co_return co_await wait_for_uploads(std::move(uploads), deadline);
}

Task<Result<CommitOutcome>> CommitQueue::queue_commit(std::shared_ptr<Commit> commit) {
  const QueuedRequest& request = commit->request;
  CO_RETURN_IF_ERROR(check_admission(request));
  ++queued_counts_by_table_[request.table];
  for (const auto& pin : request.pins) pin->mark_queued();
  last_queued_at_ = runtime_.get_time();
  const TimePoint deadline = last_queued_at_ + (request.is_in_burst ? kMaxBurstDelay : 0s);
  queue_deadline_ = queue_.empty() ? deadline : std::min(queue_deadline_, deadline);
  const auto position = queue_.insert(queue_.end(), commit);
  notify_work();

  if (co_await commit->result.wait(runtime_.get_time() + kCommitTimeout)) {
    co_return commit->result.get_value();
  }
  if (commit->outcome) {
    co_return make_error(ErrorCode::outcome_unknown, "the commit is not confirmed after {} s",
                         to_seconds(kCommitTimeout));
  }
  CommitList abandoned;
  dequeue_commit(position, abandoned);
  co_return make_error(ErrorCode::storage_unavailable, "the commit was not sent within {} s",
                       to_seconds(kCommitTimeout));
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

CommitQueue::CommitList::iterator CommitQueue::dequeue_commit(CommitList::iterator commit,
                                                              CommitList& destination) {
  const auto table_entry = queued_counts_by_table_.find((*commit)->request.table);
  if (--table_entry->second == 0) queued_counts_by_table_.erase(table_entry);
  const auto next = std::next(commit);
  destination.splice(destination.end(), queue_, commit);
  return next;
}

bool CommitQueue::can_apply_relink(const Transaction& transaction) const {
  bool can_apply = drain_deadline_ == kNoDeadline && !is_relink_queue_full() &&
                   !(open_batch_ && open_batch_->skips_versions);
  if (open_batch_ && !open_batch_->own_names.empty()) {
    transaction.visit_refs([&](const NamedRef& ref) {
      can_apply = can_apply && !open_batch_->own_names.contains(ref.get_name());
    });
    // Followers would skip a version that returns after a rollback, if it followed a newer one.
    const auto is_superseded = [&](const NamedRef& put) {
      return put.ref.version.origin == get_lease().get_head().namespace_id &&
             std::ranges::contains(open_batch_->own_names | std::views::keys, put.table,
                                   &RefName::first);
    };
    can_apply = can_apply && std::ranges::none_of(transaction.puts, is_superseded);
  }
  return can_apply;
}

void CommitQueue::apply_relink(PendingRelink relink) {
  BLOBPOOL_ASSERT(!relink.transaction.needs_evidence() || pins_->accepts_evidence(relink.evidence));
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
        now >= lease_->get_renewal_time() || memory_.has_other_sources(lease_->get_head()) ||
        (open_batch_ ? open_batch_->entry.has_value()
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

}  // namespace blobpool
