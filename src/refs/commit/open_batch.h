#pragma once

#include <list>
#include <memory>

#include "refs/commit/batch_builder.h"

namespace blobpool {

/// A request from its admission to the commit queue until its result.
struct QueuedCommit {
  QueuedRequest request;
  Future<Result<CommitOutcome>> result;
  /// Keeps the nodes that the request has had to load.
  RefReader reader;
  bool is_loading_nodes = false;
  Status load_status;
  /// Set once the request is in a batch.
  std::optional<Result<CommitOutcome>> outcome;
};
using CommitList = std::list<std::shared_ptr<QueuedCommit>>;

/// A batch between its formation and its confirmation.
class OpenBatch {
 public:
  OpenBatch(BatchBuilder builder, CommitList commits);

  [[nodiscard]] std::size_t get_transaction_count() const { return batch_.transactions.size(); }
  [[nodiscard]] Generation get_generation() const { return batch_.generation; }
  [[nodiscard]] bool has_commits() const { return !commits_.empty(); }
  /// True if `relink` must wait for the outcome of this batch of namespace `own_id`.
  [[nodiscard]] bool blocks_relink(const Transaction& relink, NamespaceId own_id) const;

  [[nodiscard]] std::uint64_t estimate_segment_size() const;
  /// May run on a worker thread.
  Bytes make_segment();
  /// `segment` holds or names the result of make_segment().
  void set_segment(LogObject segment);
  /// True after set_segment(). The next four functions require that.
  [[nodiscard]] bool is_ready() const { return entry_.has_value(); }

  void append_to_head(Head& head, NamespaceMemory& memory) const;
  /// For the write of `head`.
  [[nodiscard]] Hedging get_hedging(const Head& head) const;
  /// The encoded bytes of the transactions other than relinks, approximately.
  [[nodiscard]] std::uint64_t get_own_size() const;
  void apply_to_memory(NamespaceMemory& memory) const;

  /// Each gives every request its result.
  void complete_commits();
  void fail_commits(const Error& cause);

 private:
  Batch batch_;
  std::size_t relink_count_;
  RefOverlay own_names_;
  bool skips_versions_;
  CommitList commits_;
  Bytes encoded_;
  std::optional<LogEntry> entry_;
};

}  // namespace blobpool
