#include "refs/commit/open_batch.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"

namespace blobpool {
namespace {

// An upper estimate of an encoded change with ordinary names, for batches not yet encoded.
constexpr std::uint64_t kTypicalChangeSize = 160;
// Of encoded relinks in a segment.
constexpr std::uint64_t kTypicalCompressionRatio = 2;

}  // namespace

OpenBatch::OpenBatch(BatchBuilder builder, CommitList commits)
    : batch_(builder.take_batch()),
      relink_count_(builder.get_relink_count()),
      own_names_(builder.take_own_names()),
      skips_versions_(builder.skips_versions()),
      commits_(std::move(commits)) {}

bool OpenBatch::blocks_relink(const Transaction& relink, NamespaceId own_id) const {
  if (skips_versions_ || own_names_.empty()) return skips_versions_;
  bool has_shared_name = false;
  relink.visit_refs([&](const NamedRef& named) {
    has_shared_name = has_shared_name || own_names_.contains(named.get_name());
  });
  // See PendingRelink::has_own_versions.
  return has_shared_name || has_versions_of(relink, own_id);
}

std::uint64_t OpenBatch::estimate_segment_size() const {
  std::uint64_t size = batch_.encoded_prefix.size() / kTypicalCompressionRatio;
  for (const Transaction& transaction : batch_.transactions) {
    size += kTypicalChangeSize * transaction.get_change_count();
  }
  return size;
}

Bytes OpenBatch::make_segment() {
  encoded_ = encode_batch(batch_);
  return encode_segment({&encoded_, 1});
}

void OpenBatch::set_segment(LogObject segment) {
  BLOBPOOL_ASSERT(!is_ready() && !encoded_.empty());
  LogEntry& entry =
      entry_.emplace(batch_.get_previous_sequence() + 1, batch_.get_last_sequence(),
                     batch_.generation, get_chain_checksum(encoded_), std::move(segment));
  for (const Transaction& transaction : batch_.transactions) {
    transaction.visit_links(
        [&](const DirectoryLink& link, int) { entry.directories.push_back(link.key); });
  }
}

void OpenBatch::append_to_head(Head& head, NamespaceMemory& memory) const {
  BLOBPOOL_ASSERT(head.get_cursor() ==
                  LogCursor{batch_.get_previous_sequence(), batch_.previous_checksum});
  BLOBPOOL_ASSERT(batch_.generation == head.generation || batch_.generation + 1 == head.generation);
  head.log.push_back(entry_.value());
  memory.mark_batch_sent(encoded_, relink_count_);
}

// One round trip without a hedge is already faster than the slowest of the PUTs that a burst
// replaces. But if the head carries nothing, an insert has already waited for its upload.
Hedging OpenBatch::get_hedging(const Head& head) const {
  if (std::ranges::any_of(commits_, [](const auto& commit) { return commit->request.is_urgent; }))
    return Hedging::immediate;
  const bool is_hedged = std::ranges::any_of(commits_, [&](const auto& commit) {
    const QueuedRequest& request = commit->request;
    return request.is_hedged &&
           (!request.is_in_burst || (!request.pins.empty() && head.carried_blobs.empty()));
  });
  if (!is_hedged) return Hedging::none;
  // An early hedge is worth its price only if no slower upload determines the latency.
  return head.carried_blobs.empty() ? Hedging::late : Hedging::early;
}

std::uint64_t OpenBatch::get_own_size() const {
  return encoded_.size() * (get_transaction_count() - relink_count_) / get_transaction_count();
}

void OpenBatch::apply_to_memory(NamespaceMemory& memory) const {
  const bool is_applied = memory.apply_batch(batch_, encoded_);
  BLOBPOOL_ASSERT(is_applied);
}

void OpenBatch::complete_commits() {
  for (const auto& commit : std::exchange(commits_, {}))
    commit->result.set_value(commit->outcome.value());
}

void OpenBatch::fail_commits(const Error& cause) {
  for (const auto& commit : std::exchange(commits_, {})) {
    commit->result.set_value(make_error(ErrorCode::outcome_unknown,
                                        "the lease ended during the commit: {}", cause.message));
  }
}

}  // namespace blobpool
