#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/indexed_map.h"
#include "format/log.h"

namespace blobpool {

/// True if a key of `committed_at` is forgotten once `newer_count` keys follow it, up to one of
/// `last_committed_at`.
bool is_idempotency_key_expired(WallTime committed_at, std::uint64_t newer_count,
                                WallTime last_committed_at);

/// The state of a namespace other than its refs: version vectors, follow rules and cursors,
/// catalog entries and idempotency keys. It is a function of the log, and a checkpoint stores it as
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
  [[nodiscard]] const std::vector<SequenceGap>& get_gaps() const { return gaps_; }
  /// Whether the gap of `sequence`, if it has one, has been evicted.
  [[nodiscard]] bool precedes_retained_gaps(Sequence sequence) const;
  /// Ignores partial gaps. A transaction with a sequence in any other belongs to another history.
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

  /// The entries and successions that the namespace has learned of. Of each entry it keeps the
  /// greatest epoch, and all links, so the result does not depend on the order of arrival.
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  /// Zero if the namespace has no copy of the entry. A removed entry has an epoch too.
  [[nodiscard]] std::uint64_t get_entry_epoch(std::string_view table) const;
  /// Grows with each change of the catalog other than a claim without links, and with each discard.
  [[nodiscard]] std::uint64_t get_link_revision() const { return link_revision_; }
  /// True if `member`, whose namespace this is, is a writer of `table`, and has not released it.
  [[nodiscard]] bool has_claim(const std::string& table, const std::string& member) const;
  /// Returns what `copy` adds to the catalog, less the entries that concern neither `member`, nor
  /// any follower, nor a table that the namespace knows or that `is_selected`.
  [[nodiscard]] Catalog select_unknown_entries(
      const Catalog& copy, const std::string& member,
      const std::function<bool(const std::string& table)>& is_selected) const;
  /// The same for the pool's whole `catalog`, including the entries that it has removed.
  [[nodiscard]] Catalog select_catalog_changes(const Catalog& catalog,
                                               const std::string& member) const;
  /// See SummaryRecords::discard_count.
  [[nodiscard]] std::uint64_t get_discard_count() const { return discard_count_; }

  [[nodiscard]] const StoredFollowRules& get_follow_rules() const { return follow_rules_; }
  /// True if a ref of `table` has originated in `source`, or has been relinked from it.
  [[nodiscard]] bool has_table_from(const std::string& table, NamespaceId source) const;

 private:
  void add_version(std::string_view table, const Version& version);
  void add_idempotency_record(const IdempotencyRecord& record);
  void merge_catalog(const Catalog& copy);
  void discard_table(const std::string& table);

  IndexedMap<VersionVector> version_vectors_;
  std::map<NamespaceId, FollowCursor> cursors_;
  std::vector<SequenceGap> gaps_;
  Sequence reissued_sequence_ = 0;
  Sequence own_change_sequence_ = 0;
  Catalog catalog_;
  ReleasedClaims released_claims_;
  std::uint64_t link_revision_ = 0;
  std::uint64_t discard_count_ = 0;
  StoredFollowRules follow_rules_;
  /// See SummaryRecords::table_relays.
  std::map<NamespaceId, std::set<std::string>> relayed_tables_;
  std::map<NamespaceId, std::set<std::string>> dependent_tables_;
  std::deque<IdempotencyRecord> idempotency_records_;
  std::uint64_t expired_record_count_ = 0;
  /// Maps a key to its index in `idempotency_records_`, plus `expired_record_count_`.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t> record_indexes_;
};

}  // namespace blobpool
