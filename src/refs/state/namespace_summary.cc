#include "refs/state/namespace_summary.h"

#include <algorithm>
#include <ranges>

#include "blobpool/transaction.h"

namespace blobpool {

NamespaceSummary::NamespaceSummary(const SummaryRecords& records)
    : reissued_sequence_(records.reissued_sequence) {
  for (const auto& [table, version] : records.table_versions) add_version(table, version);
  for (const FollowCursor& cursor : records.cursors) set_cursor(cursor);
  for (const IdempotencyRecord& record : records.idempotency_records) {
    add_idempotency_record(record);
  }
}

SummaryRecords NamespaceSummary::to_records() const {
  SummaryRecords records{.cursors = std::ranges::to<std::vector>(cursors_ | std::views::values),
                         .idempotency_records = std::ranges::to<std::vector>(idempotency_records_),
                         .reissued_sequence = reissued_sequence_};
  for (const auto& [table, vector] : version_vectors_) {
    for (const auto& [origin, sequence] : vector) {
      records.table_versions.push_back({table, {origin, sequence}});
    }
  }
  return records;
}

void NamespaceSummary::apply_transaction(const Transaction& transaction) {
  for (const NamedRef& put : transaction.puts) add_version(put.table, put.ref.version);
  for (const auto& [table, version] : transaction.skipped_versions) add_version(table, version);
  if (transaction.cursor && !transaction.cursor->is_partial) set_cursor(*transaction.cursor);
  reissued_sequence_ = std::max(reissued_sequence_, transaction.reissued_sequence);
  if (transaction.idempotency) add_idempotency_record(*transaction.idempotency);
}

bool NamespaceSummary::has_seen(std::string_view table, const Version& version) const {
  const auto vector = version_vectors_.find(table);
  if (vector == version_vectors_.end()) return false;
  const auto entry = vector->second.find(version.origin);
  return entry != vector->second.end() && entry->second >= version.sequence;
}

std::optional<FollowCursor> NamespaceSummary::find_cursor(NamespaceId source) const {
  const auto entry = cursors_.find(source);
  return entry == cursors_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<IdempotencyRecord> NamespaceSummary::find_idempotency_record(
    const IdempotencyRecord& record) const {
  const auto entry = record_indexes_.find({record.key_high, record.key_low});
  if (entry == record_indexes_.end()) return std::nullopt;
  return idempotency_records_[entry->second - expired_record_count_];
}

void NamespaceSummary::add_version(std::string_view table, const Version& version) {
  if (is_hidden_table(table)) return;
  Sequence& sequence = version_vectors_[table][version.origin];
  sequence = std::max(sequence, version.sequence);
}

void NamespaceSummary::add_idempotency_record(const IdempotencyRecord& record) {
  record_indexes_[{record.key_high, record.key_low}] =
      expired_record_count_ + idempotency_records_.size();
  idempotency_records_.push_back(record);
  if (idempotency_records_.size() <= kMaxIdempotencyKeyCount) return;
  const IdempotencyRecord& oldest = idempotency_records_.front();
  record_indexes_.erase({oldest.key_high, oldest.key_low});
  idempotency_records_.pop_front();
  ++expired_record_count_;
}

}  // namespace blobpool
