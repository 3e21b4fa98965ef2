// The lifecycle of a CommitQueue's batch: its formation, its head write, and its outcome.

#include <algorithm>

#include "base/errors.h"
#include "base/retry.h"
#include "refs/commit/commit_queue.h"
#include "refs/log/log_writer.h"

namespace blobpool {
namespace {

// An upper estimate of an encoded change with ordinary names, for batches not yet encoded.
constexpr std::uint64_t kTypicalChangeSize = 160;
// Of encoded relinks in a segment.
constexpr std::uint64_t kTypicalCompressionRatio = 2;

}  // namespace

void CommitQueue::open_batch() {
  retract_delayed_commits();
  const Head& head = lease_->get_head();
  BatchBuilder builder(memory_, head, runtime_.get_wall_time());
  CommitList commits;
  for (auto commit = queue_.begin(); commit != queue_.end();) {
    auto& [request, result, reader, is_loading_nodes, load_status, outcome, is_retracted] =
        **commit;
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
  UploadList uploads = get_pending_uploads(commits);
  if (is_generation_behind() && uploads.empty() &&
      memory_.get_relinks().has_evidence_for(head.generation + 1, builder.get_relink_count())) {
    builder.add_touched_blobs(pins_->advance_generation());
  }
  OpenBatch& open =
      open_batch_.emplace(builder.take_batch(), builder.get_relink_count(),
                          builder.take_own_names(), builder.skips_versions(), std::move(commits));
  open.uploads = std::move(uploads);
  if (open.batch.transactions.empty()) {
    close_batch();
    return;
  }

  std::uint64_t estimated_size = open.batch.encoded_prefix.size() / kTypicalCompressionRatio;
  for (const Transaction& transaction : open.batch.transactions) {
    estimated_size += kTypicalChangeSize * transaction.get_change_count();
  }
  if (can_inline_batch(estimated_size)) {
    open.encoded = encode_batch(open.batch);
    if (try_inline_segment(encode_segment({&open.encoded, 1}))) return;
  }
  runtime_.spawn([self = shared_from_this()] { return self->store_batch(); });
}

bool CommitQueue::can_inline_batch(std::uint64_t size) const {
  const bool is_burst_allowed = !open_batch_.value().commits.empty() && lease_->has_fast_writes() &&
                                memory_.get_deferred_uploads().get_size() == 0;
  return get_inline_log_size(lease_->get_head()) + size <=
         (is_burst_allowed ? limits_.get_max_burst_size() : limits_.max_inline_size);
}

bool CommitQueue::try_inline_segment(const Bytes& segment) {
  if (!can_inline_batch(segment.size())) return false;
  open_batch_.value().entry = make_log_entry({.inline_content = segment, .size = segment.size()});
  return true;
}

Task<> CommitQueue::load_nodes(std::shared_ptr<Commit> commit) {
  runtime_.record_probe("commit_waits_for_nodes");
  commit->load_status = co_await commit->reader.load_missing_nodes(make_lookup_options(runtime_));
  commit->is_loading_nodes = false;
  notify_work();
}

// Renewals continue meanwhile. Only the end of the lease abandons the batch.
Task<> CommitQueue::store_batch() {
  runtime_.record_probe("batch_stored_as_segment");
  OpenBatch& open = open_batch_.value();
  const Bytes segment = co_await runtime_.offload([&] {
    open.encoded = encode_batch(open.batch);
    return encode_segment({&open.encoded, 1});
  });
  std::ignore = co_await retry_operation(
      runtime_, make_endless_retry("segment_upload_failed"), [&]() -> Task<Status> {
        if (!lease_->is_valid() || try_inline_segment(segment)) co_return Status();
        CO_ASSIGN_OR_RETURN(LogObject object, co_await store_log_object(pool_, *lease_, segment,
                                                                        RequestClass::metadata));
        open.entry = make_log_entry(std::move(object));
        co_return Status();
      });
  notify_work();
}

LogEntry CommitQueue::make_log_entry(LogObject segment) const {
  const OpenBatch& open = open_batch_.value();
  LogEntry entry{open.batch.get_previous_sequence() + 1, open.batch.get_last_sequence(),
                 open.batch.generation, get_chain_checksum(open.encoded), std::move(segment)};
  for (const Transaction& transaction : open.batch.transactions) {
    transaction.visit_links(
        [&](const DirectoryLink& link, int) { entry.directories.push_back(link.key); });
  }
  return entry;
}

Task<Status> CommitQueue::write_head() {
  CO_RETURN_IF_ERROR(lease_->check_validity());
  Head next = lease_->get_head();
  const bool has_batch = open_batch_ && open_batch_->entry;
  // The generation may advance only together with the batch that touches the pinned blobs.
  if (has_batch || !open_batch_) next.generation = pins_->get_generation();
  compactor_->edit_head(next);
  if (has_batch) {
    next.log.push_back(*open_batch_->entry);
    if (next.log.back().segment.inline_content.size() > limits_.spill_size)
      compactor_->start_spill(next);
    for (const auto& upload : open_batch_->uploads) next.required_blobs.push_back(upload->key);
    memory_.mark_batch_sent(open_batch_->encoded, open_batch_->relink_count);
  }
  const bool has_other_sources = memory_.has_other_sources(next);
  next.cursors = memory_.get_durable_cursors(next);
  next.carried_blobs = memory_.get_deferred_uploads().get_carried_blobs(next.get_sequence());
  // One round trip without a hedge is already faster than the slowest of the PUTs that a burst
  // replaces. But if the head carries nothing, an insert has already waited for its upload.
  const auto needs_hedge = [&](const auto& commit) {
    return !commit->request.is_in_burst ||
           (!commit->request.pins.empty() && next.carried_blobs.empty());
  };
  const bool is_urgent = has_batch && std::ranges::any_of(open_batch_->commits, needs_hedge);
  is_blocking_barrier_ = has_batch && open_batch_->batch.generation < next.generation;
  ++statistics_.head_write_count;
  const auto wait_for_blobs = [this](TimePoint deadline) {
    return wait_for_uploads(open_batch_->uploads, deadline);
  };
  CO_ASSIGN_OR_RETURN(const bool is_confirmed,
                      co_await lease_->write_head(std::move(next), is_urgent, wait_for_blobs));

  if (!is_confirmed) {
    retract_batch();
  } else if (has_batch) {
    compactor_->add_own_size(open_batch_->encoded.size() *
                             (open_batch_->batch.transactions.size() - open_batch_->relink_count) /
                             open_batch_->batch.transactions.size());
    statistics_.transaction_count += open_batch_->batch.transactions.size();
    BLOBPOOL_ASSERT(memory_.apply_batch(open_batch_->batch, open_batch_->encoded));
    // The write can reveal that the store's clock has passed the end of the lease.
    CO_RETURN_IF_ERROR(lease_->check_validity());
    close_batch();
  }
  if (has_other_sources) memory_.get_change_condition().notify_all();
  compactor_->start_jobs();
  co_return Status();
}

void CommitQueue::close_batch() {
  for (const auto& commit : open_batch_->commits) commit->result.set_value(*commit->outcome);
  open_batch_.reset();
}

void CommitQueue::retract_batch() {
  pins_->get_parallel_commit_policy().record_retraction();
  memory_.get_deferred_uploads().adopt_head(lease_->get_head());
  for (const auto& commit : open_batch_->commits) commit->is_retracted = true;
  close_batch();
  memory_.get_change_condition().notify_all();
}

// The open batch stays, because store_batch() may still be using it.
void CommitQueue::fail_commits(const Error& cause) {
  if (open_batch_) {
    for (const auto& commit : std::exchange(open_batch_->commits, {})) {
      commit->result.set_value(make_error(ErrorCode::outcome_unknown,
                                          "the lease ended during the commit: {}", cause.message));
    }
  }
  for (const auto& commit : std::exchange(queue_, {})) {
    commit->result.set_value(make_error(ErrorCode::not_mounted, "{}", cause.message));
  }
}

}  // namespace blobpool
