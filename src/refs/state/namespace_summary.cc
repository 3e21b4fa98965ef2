#include "refs/state/namespace_summary.h"

#include <algorithm>
#include <ranges>

#include "blobpool/transaction.h"

namespace blobpool {
namespace {

// A mount skips one sequence per microsecond since the previous mount. A void batch skips fewer.
constexpr std::uint64_t kMinGapLength = 1000;
// A stopped follower detects a restored head after up to this many mounts of its source. The limit
// keeps an endless series of restarts from adding more than 200 KB. All partial gaps are kept.
constexpr std::ptrdiff_t kMaxGapCount = 10'000;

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
      catalog_(records.catalog),
      released_claims_(records.released_claims),
      discard_count_(records.discard_count),
      follow_rules_(records.follow_rules) {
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
  records.catalog = catalog_;
  records.released_claims = released_claims_;
  records.discard_count = discard_count_;
  records.follow_rules = follow_rules_;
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
  merge_catalog(transaction.catalog);
  for (const auto& [table, epoch] : transaction.released_claims) {
    if (get_entry_epoch(table) <= epoch)
      released_claims_[table] = std::max(released_claims_[table], epoch);
  }
  for (const std::string& table : transaction.discarded_tables) discard_table(table);
  if (transaction.follow_rules) follow_rules_ = *transaction.follow_rules;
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
  if (std::ranges::count(gaps_, false, &SequenceGap::is_partial) >= kMaxGapCount)
    gaps_.erase(std::ranges::find(gaps_, false, &SequenceGap::is_partial));
  gaps_.push_back(gap);
}

bool NamespaceSummary::precedes_retained_gaps(Sequence sequence) const {
  return sequence > 0 &&
         std::ranges::count(gaps_, false, &SequenceGap::is_partial) >= kMaxGapCount &&
         sequence < std::ranges::find(gaps_, false, &SequenceGap::is_partial)->previous_sequence;
}

std::optional<SequenceGap> NamespaceSummary::find_gap(Sequence sequence) const {
  const auto gap = std::ranges::find_if(gaps_, [&](const SequenceGap& candidate) {
    return !candidate.is_partial && candidate.contains(sequence);
  });
  return gap == gaps_.end() ? std::nullopt : std::optional(*gap);
}

void NamespaceSummary::merge_catalog(const Catalog& copy) {
  for (const Succession& succession : copy.successions) catalog_.add_succession(succession);
  link_revision_ += copy.successions.size();
  for (const auto& [table, entry] : copy.tables) {
    TableEntry& known = catalog_.tables[table];
    TableEntry other = entry;
    if (entry.epoch > known.epoch) std::swap(known, other);
    known.links.merge(other.links);
    known.has_late_links = known.has_late_links || other.has_late_links;
    if (!known.links.empty() || !known.moves.empty() || !other.moves.empty() ||
        known.is_ambiguous || other.is_ambiguous)
      ++link_revision_;
    if (const auto released = released_claims_.find(table);
        released != released_claims_.end() && released->second < known.epoch)
      released_claims_.erase(released);
  }
}

void NamespaceSummary::discard_table(const std::string& table) {
  version_vectors_.erase(table);
  for (auto* tables_by_source : {&relayed_tables_, &dependent_tables_}) {
    for (std::set<std::string>& tables : *tables_by_source | std::views::values)
      tables.erase(table);
  }
  ++discard_count_;
  ++link_revision_;
}

std::uint64_t NamespaceSummary::get_entry_epoch(std::string_view table) const {
  const auto entry = catalog_.tables.find(table);
  return entry == catalog_.tables.end() ? 0 : entry->second.epoch;
}

bool NamespaceSummary::has_claim(const std::string& table, const std::string& member) const {
  const TableEntry* entry = catalog_.find_entry(table);
  return entry != nullptr && entry->writers.contains(member) && !released_claims_.contains(table);
}

Catalog NamespaceSummary::select_unknown_entries(
    const Catalog& copy, const std::string& member,
    const std::function<bool(const std::string& table)>& is_selected) const {
  Catalog unknown;
  for (const auto& [table, entry] : copy.tables) {
    const auto known = catalog_.tables.find(table);
    const bool is_new = known == catalog_.tables.end()
                            ? !entry.links.empty() || entry.writers.contains(member) ||
                                  entry.former_writers.contains(member) ||
                                  version_vectors_.contains(table) || is_selected(table)
                            : entry.epoch > known->second.epoch ||
                                  !std::ranges::includes(known->second.links, entry.links) ||
                                  (entry.has_late_links && !known->second.has_late_links);
    if (is_new) unknown.tables.emplace(table, entry);
  }
  for (const Succession& succession : copy.successions) {
    Catalog known{.successions = catalog_.successions};
    known.add_succession(succession);
    if (known.successions != catalog_.successions) unknown.successions.push_back(succession);
  }
  return unknown;
}

Catalog NamespaceSummary::select_catalog_changes(const Catalog& catalog,
                                                 const std::string& member) const {
  Catalog changes = select_unknown_entries(catalog, member, [](const auto&) { return false; });
  for (const auto& [table, entry] : catalog_.tables) {
    if (!entry.writers.empty() && entry.epoch < catalog.revision && !catalog.tables.contains(table))
      changes.tables[table] = {.epoch = catalog.revision};
  }
  return changes;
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
