#include "refs/commit/batch_builder.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"

namespace blobpool {

Result<CommitOutcome> make_repeated_outcome(const IdempotencyRecord& request,
                                            const IdempotencyRecord& committed) {
  if (committed.is_inherited && committed.request_checksum == kUnknownOutcomeChecksum) {
    return make_error(ErrorCode::conflict,
                      "the idempotency key was inherited from a dropped member, whose parts may be "
                      "lost; list the table, and repeat the request with a new key if necessary");
  }
  if (request.request_checksum != committed.request_checksum) {
    return make_error(ErrorCode::conflict, "the idempotency key was used for a different request");
  }
  return CommitOutcome{.sequence = committed.sequence, .is_repeated = true};
}

BatchBuilder::BatchBuilder(NamespaceMemory& memory, const Head& head, WallTime time)
    : memory_(memory),
      namespace_id_(head.namespace_id),
      time_(time),
      batch_{head.generation, head.get_chain_checksum()} {
  BLOBPOOL_ASSERT(memory.get_state().is_at(head));
  batch_.gap_length =
      std::max({head.reserved_sequence, memory.get_reserved_sequence(), head.get_sequence()}) -
      head.get_sequence();
  batch_.transactions.reserve(memory.get_relinks().get_relinks().size());
  for (const QueuedRelink& relink : memory.get_relinks().get_relinks()) {
    if (!relink.is_uploaded()) break;
    append_transaction({});
    batch_.encoded_prefix += relink.encoded_transaction;
    ++relink_count_;
  }
  batch_.encoded_count = relink_count_;
}

std::optional<Result<CommitOutcome>> BatchBuilder::add_request(const QueuedRequest& request,
                                                               RefReader& reader) {
  if (request.idempotency) {
    if (const auto committed = find_committed_record(*request.idempotency)) {
      return make_repeated_outcome(*request.idempotency, *committed);
    }
  }
  const Sequence sequence = get_next_sequence();
  TransactionBuilder builder(reader, overlay_, {namespace_id_, sequence}, batch_.generation, time_);
  const Status status = request.build(builder);
  if (must_wait(builder, !reader.is_complete())) return std::nullopt;
  Transaction transaction = builder.make_transaction();
  for (const std::string& table : builder.get_written_tables()) {
    RETURN_IF_ERROR(memory_.check_table_writer(table, namespace_id_));
  }
  if (!status) return std::unexpected(status.error());

  if (!add_own_tables(transaction)) return std::nullopt;
  if (!transaction.cursor)
    transaction.dependent_tables = memory_.list_incomplete_tables(transaction);
  skips_versions_ = skips_versions_ || !transaction.skipped_versions.empty() ||
                    transaction.reissued_sequence > 0 || !transaction.discarded_tables.empty();
  if (request.idempotency) {
    transaction.idempotency = request.idempotency;
    transaction.idempotency->sequence = sequence;
    transaction.idempotency->committed_at = time_;
    batch_summary_.apply_transaction({.idempotency = transaction.idempotency});
  }
  if (transaction.has_effect()) {
    for (const auto& [name, refs] : builder.get_accessed_names()) overlay_[name] = refs;
    memory_.get_deferred_uploads().mark_named(
        sequence, [&](const BlobKey& key) { return request.pins_blob(key); });
    append_transaction(std::move(transaction));
  }
  return CommitOutcome{
      batch_.transactions.empty() ? memory_.get_state().sequence : batch_.get_last_sequence(),
      batch_.generation};
}

void BatchBuilder::add_touched_blobs(std::vector<BlobKey> blobs) {
  if (!blobs.empty()) append_transaction({.touched_blobs = std::move(blobs)});
}

void BatchBuilder::append_transaction(Transaction transaction) {
  transaction.sequence = get_next_sequence();
  BLOBPOOL_ASSERT(std::ranges::all_of(transaction.puts, [&](const NamedRef& put) {
    return put.ref.version == Version{namespace_id_, transaction.sequence};
  }));
  BLOBPOOL_ASSERT(!transaction.changes_whole_tables() || transaction.get_change_count() == 0);
  batch_.transactions.push_back(std::move(transaction));
}

std::optional<IdempotencyRecord> BatchBuilder::find_committed_record(
    const IdempotencyRecord& record) const {
  return memory_.get_state().summary.find_idempotency_record(record).or_else(
      [&] { return batch_summary_.find_idempotency_record(record); });
}

bool BatchBuilder::add_own_tables(const Transaction& transaction) {
  std::vector<std::string> tables;
  transaction.visit_links([&](const DirectoryLink& link, int) {
    tables.append_range(link.directory->tables | std::views::keys);
  });
  tables.append_range(transaction.discarded_tables);
  const auto is_changed = [&](const std::string& table) { return own_tables_.contains(table); };
  if (std::ranges::any_of(tables, is_changed)) return false;
  own_tables_.insert(tables.begin(), tables.end());
  return true;
}

bool BatchBuilder::must_wait(const TransactionBuilder& builder, bool lacks_nodes) {
  const auto names = builder.get_accessed_names() | std::views::keys;
  // A table must not become durable before the relink that makes it depend on its source.
  const bool is_blocked = lacks_nodes || memory_.get_relinks().has_own_versions(relink_count_) ||
                          (builder.has_listed() && !own_tables_.empty()) ||
                          std::ranges::any_of(names, [&](const RefName& name) {
                            return waiting_names_.contains(name) ||
                                   own_tables_.contains(name.first) ||
                                   memory_.get_relinks().changes_name(name, relink_count_) ||
                                   memory_.get_relinks().creates_table(name.first, relink_count_);
                          });
  if (is_blocked) waiting_names_.insert(names.begin(), names.end());
  return is_blocked;
}

}  // namespace blobpool
