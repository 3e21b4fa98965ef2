#include "refs/state/namespace_summary.h"

#include <algorithm>
#include <ranges>

#include "blobpool/transaction.h"

namespace blobpool {
namespace {

// A mount skips one sequence per microsecond since the previous mount. A void batch skips fewer.
constexpr std::uint64_t kMinGapLength = 1000;
// A stopped follower detects a restored head after up to this many restarts of its source.
constexpr std::size_t kMaxGapCount = 32;

std::pair<std::uint64_t, std::uint64_t> make_index_key(const IdempotencyRecord& record) {
  return {record.key_high, record.is_inherited ? ~record.key_low : record.key_low};
}

}  // namespace

bool is_idempotency_key_expired(WallTime committed_at, std::uint64_t newer_count,
                                WallTime last_committed_at) {
  // A clock that has been set back must not stop the expiry.
  return newer_count >= kMaxIdempotencyKeyCount &&
         std::chrono::abs(last_committed_at - committed_at) > kIdempotencyKeyRetention;
}

NamespaceSummary::NamespaceSummary(const SummaryRecords& records)
    : gaps_(records.sequence_gaps),
      reissued_sequence_(records.reissued_sequence),
      own_change_sequence_(records.own_change_sequence),
      follow_rules_(records.follow_rules) {
  for (std::size_t index = 0; const FollowRule& rule : follow_rules_.current) {
    rule_sequences_[{rule.member, rule.table_pattern}] =
        index < records.rule_sequences.size() ? records.rule_sequences[index] : Sequence();
    ++index;
  }
  handovers_.add_handovers(records.handovers);
  for (const auto& [table, version] : records.table_relays) {
    relayed_tables_[version.origin].insert(table);
  }
  for (const auto& [table, version] : records.table_dependencies) {
    dependent_tables_[version.origin].insert(table);
  }
  for (const auto& [table, version] : records.table_versions) add_version(table, version);
  for (const FollowCursor& cursor : records.cursors) set_cursor(cursor);
  for (const IdempotencyRecord& record : records.idempotency_records) {
    add_idempotency_record(record);
  }
}

SummaryRecords NamespaceSummary::to_records() const {
  SummaryRecords records{.cursors = std::ranges::to<std::vector>(cursors_ | std::views::values),
                         .idempotency_records = std::ranges::to<std::vector>(idempotency_records_),
                         .reissued_sequence = reissued_sequence_,
                         .own_change_sequence = own_change_sequence_};
  for (const auto& [table, vector] : version_vectors_) {
    for (const auto& [origin, sequence] : vector) {
      records.table_versions.push_back({table, {origin, sequence}});
    }
  }
  records.handovers = handovers_.get_handovers();
  records.follow_rules = follow_rules_;
  for (const FollowRule& rule : follow_rules_.current)
    records.rule_sequences.push_back(get_rule_sequence(rule));
  records.sequence_gaps = gaps_;
  for (const auto& [source, tables] : relayed_tables_) {
    for (const std::string& table : tables) records.table_relays.push_back({table, {source}});
  }
  for (const auto& [source, tables] : dependent_tables_) {
    for (const std::string& table : tables) records.table_dependencies.push_back({table, {source}});
  }
  return records;
}

void NamespaceSummary::apply_transaction(const Transaction& transaction) {
  for (const NamedRef& put : transaction.puts) add_version(put.table, put.ref.version);
  for (const SkippedVersions& skipped : transaction.skipped_versions) {
    add_version(skipped.table, skipped.version);
  }
  if (transaction.cursor && !transaction.cursor->is_partial) set_cursor(*transaction.cursor);
  reissued_sequence_ = std::max(reissued_sequence_, transaction.reissued_sequence);
  if (!transaction.cursor && (!transaction.puts.empty() || !transaction.drops.empty() ||
                              transaction.changes_whole_tables())) {
    own_change_sequence_ = transaction.sequence;
  }
  if (transaction.idempotency) add_idempotency_record(*transaction.idempotency);
  for (const IdempotencyRecord& record : transaction.inherited_keys) add_idempotency_record(record);
  handovers_.add_handovers(transaction.handovers);
  if (transaction.follow_rules) set_follow_rules(*transaction.follow_rules, transaction.sequence);
  const NamespaceId source = transaction.cursor ? transaction.cursor->source : kUnknownSource;
  for (const std::string& table : transaction.dependent_tables) {
    dependent_tables_[source].insert(table);
  }
  if (!transaction.cursor) return;
  for (const NamedRef& put : transaction.puts) {
    if (put.ref.version.origin != source) relayed_tables_[source].insert(put.table);
  }
  for (const SkippedVersions& skipped : transaction.skipped_versions) {
    if (transaction.attached_tables && skipped.version.origin != source) {
      relayed_tables_[source].insert(skipped.table);
    }
  }
}

void NamespaceSummary::add_gap(const SequenceGap& gap) {
  if (gap.last_sequence < gap.previous_sequence + kMinGapLength ||
      std::ranges::contains(gaps_, gap))
    return;
  if (gaps_.size() >= kMaxGapCount) gaps_.erase(gaps_.begin());
  gaps_.push_back(gap);
}

std::optional<SequenceGap> NamespaceSummary::find_gap(Sequence sequence) const {
  const auto gap = std::ranges::find_if(
      gaps_, [&](const SequenceGap& candidate) { return candidate.contains(sequence); });
  return gap == gaps_.end() ? std::nullopt : std::optional(*gap);
}

void NamespaceSummary::set_follow_rules(const StoredFollowRules& rules, Sequence sequence) {
  const auto previous_sequences = std::exchange(rule_sequences_, {});
  for (const FollowRule& rule : rules.current) {
    const std::pair key(rule.member, rule.table_pattern);
    rule_sequences_[key] = previous_sequences.contains(key) ? previous_sequences.at(key) : sequence;
  }
  follow_rules_ = rules;
}

bool NamespaceSummary::has_table_from(const std::string& table, NamespaceId source) const {
  const auto relayed = relayed_tables_.find(source);
  return get_seen_sequence(table, source) > 0 ||
         (relayed != relayed_tables_.end() && relayed->second.contains(table));
}

bool NamespaceSummary::depends_on_source(const std::string& table, NamespaceId source) const {
  const auto dependent = dependent_tables_.find(source);
  return has_table_from(table, source) ||
         (dependent != dependent_tables_.end() && dependent->second.contains(table));
}

Sequence NamespaceSummary::get_seen_sequence(std::string_view table, NamespaceId origin) const {
  const auto vector = version_vectors_.find(table);
  if (vector == version_vectors_.end()) return 0;
  const auto entry = vector->second.find(origin);
  return entry == vector->second.end() ? Sequence() : entry->second;
}

std::vector<SkippedVersions> NamespaceSummary::list_versions(const std::string& table) const {
  std::vector<SkippedVersions> versions;
  if (const auto vector = version_vectors_.find(table); vector != version_vectors_.end()) {
    for (const auto& [origin, sequence] : vector->second) {
      versions.push_back({table, {origin, sequence}});
    }
  }
  return versions;
}

std::optional<FollowCursor> NamespaceSummary::find_cursor(NamespaceId source) const {
  const auto entry = cursors_.find(source);
  return entry == cursors_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<IdempotencyRecord> NamespaceSummary::find_idempotency_record(
    const IdempotencyRecord& record) const {
  const auto entry = record_indexes_.find(make_index_key(record));
  if (entry == record_indexes_.end()) return std::nullopt;
  return idempotency_records_[entry->second - expired_record_count_];
}

void NamespaceSummary::add_version(std::string_view table, const Version& version) {
  if (is_hidden_table(table)) return;
  Sequence& sequence = version_vectors_[table][version.origin];
  sequence = std::max(sequence, version.sequence);
}

void NamespaceSummary::add_idempotency_record(const IdempotencyRecord& record) {
  record_indexes_[make_index_key(record)] = expired_record_count_ + idempotency_records_.size();
  idempotency_records_.push_back(record);
  while (is_idempotency_key_expired(idempotency_records_.front().committed_at,
                                    idempotency_records_.size() - 1, record.committed_at)) {
    const IdempotencyRecord& oldest = idempotency_records_.front();
    record_indexes_.erase(make_index_key(oldest));
    idempotency_records_.pop_front();
    ++expired_record_count_;
  }
}

}  // namespace blobpool
