#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <set>

#include "filesystem/commit/part_version.h"
#include "filesystem/ref_attributes.h"
#include "format/log.h"

namespace blobpool::filesystem {

struct RefValue {
  RefAttributes attributes;
  std::shared_ptr<PartVersion> version;
  /// Set if a rename has moved the ref here from another table.
  std::string previous_table;
  /// The updates of one group are rejected in all of its tables, or in none.
  CommitGroupId group = kNoCommitGroup;
};

/// What each name gets. nullopt drops it.
using RefUpdates = std::map<RefName, std::optional<RefValue>>;

inline auto get_versions(const RefUpdates& updates) {
  return updates | std::views::values |
         std::views::filter([](const auto& value) { return value.has_value(); }) |
         std::views::transform([](const auto& value) { return value->version.get(); });
}

struct PendingTransaction {
  /// Shared with the transaction's waiters.
  struct Progress {
    bool is_uploading = false;
    /// It is uploading, or depends on a blocked transaction. It never becomes blocked again.
    bool is_blocked = false;
    bool is_committed = false;
    std::size_t waiter_count = 0;
  };

  RefUpdates updates;
  TimePoint appended_at;
  /// Those of `updates`, including the ones that a rejection has removed since.
  std::set<std::string> tables;
  /// It depends only on the earlier transactions that share a table. Otherwise it depends on all.
  bool is_independent = false;
  std::shared_ptr<Progress> progress = std::make_shared<Progress>();
};

/// The transactions that are not durable yet, in the order of their commits. That is the order of
/// their calls, except that a blocked transaction is overtaken by those that do not depend on it.
class TransactionQueue {
 public:
  explicit TransactionQueue(Runtime& runtime) : runtime_(runtime), changed_(runtime) {}

  /// Starts the uploads of `updates`. Those in each of `independent_tables` need not be atomic with
  /// the others, nor follow the earlier updates of other tables.
  void append_updates(RefUpdates updates, const std::set<std::string>& independent_tables);
  /// Appends one transaction that no pending one blocks.
  void append_unblocked(RefUpdates updates);
  /// Moves the blocked transactions to the end. Returns the index of the first that has moved.
  std::size_t defer_blocked_transactions();
  void remove_committed(std::size_t count);

  [[nodiscard]] bool has_unblocked_transaction() const;
  /// Notified when a transaction is appended or unblocked.
  Condition& get_change_condition() { return changed_; }
  [[nodiscard]] std::deque<PendingTransaction>& get_transactions() { return transactions_; }

 private:
  /// Appends it as blocked if it has an upload in progress, or depends on a blocked transaction.
  void append_transaction(RefUpdates updates, bool is_independent);
  void append_in_pieces(RefUpdates updates);
  [[nodiscard]] std::set<std::string> list_blocked_tables() const;
  Task<> unblock_after_uploads(std::shared_ptr<PendingTransaction::Progress> progress,
                               std::vector<PartVersion::Staging> uploads);

  Runtime& runtime_;
  Condition changed_;
  std::deque<PendingTransaction> transactions_;
};

}  // namespace blobpool::filesystem
