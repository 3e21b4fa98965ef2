#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "base/indexed_map.h"
#include "format/log.h"
#include "refs/state/handover_set.h"

namespace blobpool {

/// True if a key of `committed_at` is forgotten once `newer_count` keys follow it, up to one of
/// `last_committed_at`.
bool is_idempotency_key_expired(WallTime committed_at, std::uint64_t newer_count,
                                WallTime last_committed_at);

/// The state of a namespace other than its refs: version vectors, follow rules and cursors,
/// handovers and idempotency keys. It is a function of the log, and a checkpoint stores it as
/// SummaryRecords.
class NamespaceSummary {
 public:
  /// The tables that depend on it have appeared while a source could not be read after a crash.
  static constexpr NamespaceId kUnknownSource{};

  /// The newest sequence of each origin.
  using VersionVector = absl::btree_map<NamespaceId, Sequence>;

  NamespaceSummary() = default;
  explicit NamespaceSummary(const SummaryRecords& records);
  [[nodiscard]] SummaryRecords to_records() const;

  void apply_transaction(const Transaction& transaction);

  /// True if the namespace has the ref of that version in `table`, or has had it.
  [[nodiscard]] bool has_seen(std::string_view table, const Version& version) const {
    return get_seen_sequence(table, version.origin) >= version.sequence;
  }
  [[nodiscard]] Sequence get_seen_sequence(std::string_view table, NamespaceId origin) const;
  /// True if the source has changed the table in any way, or was about to.
  [[nodiscard]] bool depends_on_source(const std::string& table, NamespaceId source) const;
  /// The table's version vector.
  [[nodiscard]] std::vector<SkippedVersions> list_versions(const std::string& table) const;
  [[nodiscard]] const auto& get_version_vectors() const { return version_vectors_; }

  [[nodiscard]] std::optional<FollowCursor> find_cursor(NamespaceId source) const;
  /// Records progress over transactions that changed nothing, which need not be durable.
  void set_cursor(const FollowCursor& cursor) { cursors_[cursor.source] = cursor; }

  /// Records the sequences that a mount has skipped before `batch`.
  void add_gap(const Batch& batch) {
    add_gap(SequenceGap{batch.get_previous_sequence(), batch.get_first_sequence() - 1});
  }
  void add_gap(const SequenceGap& gap);
  /// A transaction with a sequence in a gap belongs to another history.
  [[nodiscard]] std::optional<SequenceGap> find_gap(Sequence sequence) const;
  /// See Transaction::reissued_sequence.
  [[nodiscard]] Sequence get_reissued_sequence() const { return reissued_sequence_; }
  /// See SummaryRecords::own_change_sequence.
  [[nodiscard]] Sequence get_own_change_sequence() const { return own_change_sequence_; }

  /// Returns the record with the same key as `record`.
  [[nodiscard]] std::optional<IdempotencyRecord> find_idempotency_record(
      const IdempotencyRecord& record) const;
  [[nodiscard]] std::optional<IdempotencyRecord> find_inherited_record(
      IdempotencyRecord record) const {
    record.is_inherited = true;
    return find_idempotency_record(record);
  }

  [[nodiscard]] const HandoverSet& get_handover_set() const { return handovers_; }
  [[nodiscard]] const StoredFollowRules& get_follow_rules() const { return follow_rules_; }
  /// The transaction that added `rule`, which must be a current one.
  [[nodiscard]] Sequence get_rule_sequence(const FollowRule& rule) const {
    return rule_sequences_.at({rule.member, rule.table_pattern});
  }
  /// True if a ref of `table` has originated in `source`, or has been relinked from it.
  [[nodiscard]] bool has_table_from(const std::string& table, NamespaceId source) const;

 private:
  void add_version(std::string_view table, const Version& version);
  void add_idempotency_record(const IdempotencyRecord& record);
  void set_follow_rules(const StoredFollowRules& rules, Sequence sequence);

  IndexedMap<VersionVector> version_vectors_;
  std::map<NamespaceId, FollowCursor> cursors_;
  std::vector<SequenceGap> gaps_;
  Sequence reissued_sequence_ = 0;
  Sequence own_change_sequence_ = 0;
  HandoverSet handovers_;
  StoredFollowRules follow_rules_;
  /// By member and table pattern: see SummaryRecords::rule_sequences.
  std::map<std::pair<std::string, std::string>, Sequence> rule_sequences_;
  /// See SummaryRecords::table_relays.
  std::map<NamespaceId, std::set<std::string>> relayed_tables_;
  std::map<NamespaceId, std::set<std::string>> dependent_tables_;
  std::deque<IdempotencyRecord> idempotency_records_;
  std::uint64_t expired_record_count_ = 0;
  /// Maps a key to its index in `idempotency_records_`, plus `expired_record_count_`.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t> record_indexes_;
};

}  // namespace blobpool
