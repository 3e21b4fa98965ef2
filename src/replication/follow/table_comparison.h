#pragma once

#include "refs/state/namespace_state.h"
#include "replication/follow/table_filter.h"

// Scans fixed views of this member's tables on worker threads, while other relinks continue.

namespace blobpool {

/// The result of a scan, as a source's transaction for resolve_transaction().
struct Comparison {
  Transaction transaction;
  /// The versions that this member had seen, wherever the source had seen later ones.
  std::vector<TableVersion> seen_versions;
  /// See PendingRelink.
  bool must_be_logged = false;

  /// False if the member may since have got, from elsewhere, a ref that the source has dropped.
  [[nodiscard]] bool is_current(const NamespaceSummary& own) const;
};

/// True for records of one table that differ at most in their manifests and weights.
bool is_same_ref(const RefRecord& left, const RefRecord& right);

/// Adds the drops that a source's transaction implies: it logs none for a version that it skipped.
Task<Result<Comparison>> expand_skipped_versions(Transaction transaction, const TableFilter& filter,
                                                 const NamespaceState& own);

/// Gets the effect of the source's whole log on the next `table_count` tables.
using ComparisonVisitor = std::function<Task<Status>(Comparison, std::size_t table_count)>;

/// Compares `tables` in steps, each of which ends once it has `max_change_count` changes. There is
/// at least one step. Runs that both namespaces name are not read.
Task<Status> compare_tables(std::vector<std::string> tables, const NamespaceState& source,
                            NamespaceId own_id, const NamespaceState& own,
                            std::size_t max_change_count, ComparisonVisitor visit);

}  // namespace blobpool
