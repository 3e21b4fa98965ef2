#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/concurrency.h"
#include "refs/commit/pins.h"
#include "refs/commit/transaction_builder.h"
#include "refs/state/namespace_memory.h"

namespace blobpool {

/// A member's own write, before it is resolved against the refs.
struct QueuedRequest {
  /// Runs when a batch is formed, perhaps more than once, and perhaps after the caller has given
  /// up, so it must own what it uses. An error rejects this request alone.
  std::function<Status(TransactionBuilder&)> build;
  /// Every new manifest that `build` puts is pinned by one of these.
  std::vector<std::shared_ptr<const Pin>> pins;
  std::optional<IdempotencyRecord> idempotency;
  /// The table that the request counts against when the queue is full.
  std::string table;
  /// As in CommitRequest.
  bool is_in_burst = false;
  bool is_hedged = true;
  bool is_urgent = false;
  /// Set if `build` may read many refs.
  RefPreloader preload;

  [[nodiscard]] bool pins_blob(const BlobKey& key) const {
    return std::ranges::any_of(pins, [&](const auto& pin) { return pin->contains_blob(key); });
  }
};

struct CommitOutcome {
  /// The request's transaction, or the newest one if the request changed nothing.
  Sequence sequence = 0;
  /// Evidence for every ref that the request put or saw. Zero for a repeated idempotency key.
  Generation generation = 0;
  bool is_repeated = false;
};

/// The `request_checksum` of a key whose request's parts may have been lost with a dropped member.
inline constexpr std::uint64_t kUnknownOutcomeChecksum = 0;

/// Returns the outcome of a request that repeats the key of the `committed` one.
Result<CommitOutcome> make_repeated_outcome(const IdempotencyRecord& request,
                                            const IdempotencyRecord& committed);

/// Forms one batch: the pending relinks that can be committed, then the member's own requests.
class BatchBuilder {
 public:
  BatchBuilder(NamespaceMemory& memory, const Head& head, WallTime time);

  /// Returns the outcome that `request` has if the batch is confirmed, or nullopt if it must wait
  /// for a later batch, because it depends on a relink that this one cannot commit.
  /// It also waits if `reader` is left incomplete.
  std::optional<Result<CommitOutcome>> add_request(const QueuedRequest& request, RefReader& reader);
  void add_touched_blobs(std::vector<BlobKey> blobs);

  [[nodiscard]] std::size_t get_relink_count() const { return relink_count_; }
  /// The names that the member's own requests have read or changed.
  RefOverlay take_own_names() { return std::move(overlay_); }
  /// True if one of the member's own transactions moves version vectors past refs.
  [[nodiscard]] bool skips_versions() const { return skips_versions_; }
  /// May have no transactions.
  Batch take_batch() { return std::move(batch_); }

 private:
  [[nodiscard]] Sequence get_next_sequence() const {
    return memory_.get_state().sequence + batch_.gap_length + batch_.transactions.size() + 1;
  }
  void append_transaction(Transaction transaction);
  [[nodiscard]] std::optional<IdempotencyRecord> find_committed_record(
      const IdempotencyRecord& record) const;
  /// Also makes later requests for the same names wait, to keep their order.
  bool must_wait(const TransactionBuilder& builder, bool lacks_nodes);
  /// Returns false, without a change, if the batch already changes one of the tables.
  bool add_own_tables(const Transaction& transaction);

  NamespaceMemory& memory_;
  NamespaceId namespace_id_;
  WallTime time_;
  Batch batch_;
  std::size_t relink_count_ = 0;
  RefOverlay overlay_;
  /// The tables that the batch attaches, detaches or discards.
  absl::flat_hash_set<std::string> own_tables_;
  bool skips_versions_ = false;
  NamespaceSummary batch_summary_;
  absl::flat_hash_set<RefName> waiting_names_;
};

}  // namespace blobpool
