#include "format/log.h"

#include <google/protobuf/arena.h>

#include <array>
#include <utility>

#include "base/errors.h"
#include "base/hashing.h"
#include "format/envelope.h"
#include "format/proto_conversion.h"

namespace blobpool {

using google::protobuf::Arena;

// Static instead of in an unnamed namespace, which argument-dependent lookup does not search.

static void write_message(const TableVersion& entry, proto::TableVersion& message) {
  message.set_table(entry.table);
  message.set_origin(std::to_underlying(entry.version.origin));
  message.set_sequence(entry.version.sequence);
}

static TableVersion read_message(const proto::TableVersion& message) {
  return {message.table(), {NamespaceId{message.origin()}, message.sequence()}};
}

static void write_message(const SkippedVersions& skipped, proto::TableVersion& message) {
  write_message(TableVersion{skipped.table, skipped.version}, message);
  if (skipped.previous_sequence) message.set_previous_sequence(*skipped.previous_sequence);
}

static SkippedVersions read_skipped_versions(const proto::TableVersion& message) {
  SkippedVersions skipped{message.table(), read_message(message).version};
  if (message.has_previous_sequence()) skipped.previous_sequence = message.previous_sequence();
  return skipped;
}

static void write_message(const SequenceGap& gap, proto::SequenceGap& message) {
  message.set_previous_sequence(gap.previous_sequence);
  message.set_last_sequence(gap.last_sequence);
  message.set_is_partial(gap.is_partial);
}

static SequenceGap read_message(const proto::SequenceGap& message) {
  return {message.previous_sequence(), message.last_sequence(), message.is_partial()};
}

static void write_message(const IdempotencyRecord& record, proto::IdempotencyRecord& message) {
  message.set_key_high(record.key_high);
  message.set_key_low(record.key_low);
  message.set_request_checksum(record.request_checksum);
  message.set_committed_at(record.committed_at.time_since_epoch().count());
  message.set_sequence(record.sequence);
  message.set_is_inherited(record.is_inherited);
}

static IdempotencyRecord read_message(const proto::IdempotencyRecord& message) {
  return {message.key_high(),
          message.key_low(),
          message.request_checksum(),
          message.sequence(),
          WallTime(std::chrono::milliseconds(message.committed_at())),
          message.is_inherited()};
}

static void write_claims(const ReleasedClaims& claims,
                         google::protobuf::RepeatedPtrField<proto::ReleasedClaim>& messages) {
  for (const auto& [table, epoch] : claims) {
    proto::ReleasedClaim& message = *messages.Add();
    message.set_table(table);
    message.set_epoch(epoch);
  }
}

static ReleasedClaims read_claims(
    const google::protobuf::RepeatedPtrField<proto::ReleasedClaim>& messages) {
  ReleasedClaims claims;
  for (const proto::ReleasedClaim& message : messages) claims[message.table()] = message.epoch();
  return claims;
}

static void write_message(const Transaction& transaction, proto::Transaction& message) {
  write_refs(transaction.drops, *message.mutable_drops());
  write_refs(transaction.puts, *message.mutable_puts());
  write_messages(transaction.touched_blobs, *message.mutable_touched_blobs());
  if (transaction.idempotency) {
    write_message(*transaction.idempotency, *message.mutable_idempotency());
  }
  write_messages(transaction.inherited_keys, *message.mutable_inherited_keys());
  if (transaction.cursor) write_message(*transaction.cursor, *message.mutable_cursor());
  write_messages(transaction.skipped_versions, *message.mutable_skipped_versions());
  write_refs(transaction.retained_refs, *message.mutable_retained_refs());
  transaction.visit_links([&](const DirectoryLink& link, int weight) {
    write_message(link.key, weight > 0 ? *message.mutable_attached_tables()
                                       : *message.mutable_detached_tables());
  });
  for (const std::string& table : transaction.dependent_tables) message.add_dependent_tables(table);
  message.set_reissued_sequence(transaction.reissued_sequence);
  write_messages(transaction.handovers, *message.mutable_handovers());
  if (!transaction.catalog.is_empty())
    write_message(transaction.catalog, *message.mutable_catalog());
  write_claims(transaction.released_claims, *message.mutable_released_claims());
  for (const std::string& table : transaction.discarded_tables) message.add_discarded_tables(table);
  if (transaction.follow_rules) {
    write_message(*transaction.follow_rules, *message.mutable_follow_rules());
  }
  for (const Relocation& relocation : transaction.relocations) {
    write_refs(std::array{relocation.previous, relocation.get_result()},
               *message.mutable_relocations());
  }
}

static Transaction read_message(const proto::Transaction& message) {
  Transaction transaction{
      .drops = read_refs(message.drops()),
      .puts = read_refs(message.puts()),
      .touched_blobs = read_messages<BlobKey>(message.touched_blobs(), read_message),
      .skipped_versions = read_messages(message.skipped_versions(), read_skipped_versions),
      .retained_refs = read_refs(message.retained_refs())};
  if (message.has_idempotency()) transaction.idempotency = read_message(message.idempotency());
  transaction.inherited_keys =
      read_messages<IdempotencyRecord>(message.inherited_keys(), read_message);
  if (message.has_cursor()) transaction.cursor = read_message(message.cursor());
  if (message.has_attached_tables()) {
    transaction.attached_tables.emplace(read_message(message.attached_tables()));
  }
  if (message.has_detached_tables()) {
    transaction.detached_tables.emplace(read_message(message.detached_tables()));
  }
  transaction.dependent_tables.insert_range(message.dependent_tables());
  transaction.reissued_sequence = message.reissued_sequence();
  transaction.handovers = read_messages<Handover>(message.handovers(), read_message);
  transaction.catalog = read_message(message.catalog());
  transaction.released_claims = read_claims(message.released_claims());
  transaction.discarded_tables.insert_range(message.discarded_tables());
  if (message.has_follow_rules()) transaction.follow_rules = read_message(message.follow_rules());
  std::vector<NamedRef> relocated = read_refs(message.relocations());
  for (std::size_t index = 1; index < relocated.size(); index += 2) {
    transaction.relocations.push_back(
        {std::move(relocated[index - 1]), relocated[index].ref.manifest});
  }
  return transaction;
}

std::string encode_transaction(const Transaction& transaction) {
  Arena arena;
  auto& message = *Arena::Create<proto::Batch>(&arena);
  write_message(transaction, *message.add_transactions());
  return message.SerializeAsString();
}

Bytes encode_batch(const Batch& batch) {
  Arena arena;
  auto& message = *Arena::Create<proto::Batch>(&arena);
  message.set_first_sequence(batch.get_first_sequence());
  message.set_gap_length(batch.gap_length);
  message.set_generation(batch.generation);
  message.set_previous_checksum(batch.previous_checksum);
  for (const Transaction& transaction :
       std::span(batch.transactions).subspan(batch.encoded_count)) {
    write_message(transaction, *message.add_transactions());
  }
  // Concatenated messages parse as one, whose repeated fields are concatenated.
  return Bytes(batch.encoded_prefix + message.SerializeAsString());
}

Result<Batch> decode_batch(const Bytes& encoded_batch) {
  Arena arena;
  auto& message = *Arena::Create<proto::Batch>(&arena);
  if (!message.ParseFromString(encoded_batch.get_view()) || message.transactions().empty()) {
    return make_error(ErrorCode::corrupt, "invalid batch of {} bytes", encoded_batch.size());
  }
  Batch batch{message.generation(), message.previous_checksum(),
              read_messages<Transaction>(message.transactions(), read_message),
              message.gap_length()};
  Sequence sequence = message.first_sequence();
  for (Transaction& transaction : batch.transactions) transaction.sequence = sequence++;
  return batch;
}

std::uint64_t get_chain_checksum(const Bytes& encoded_batch) {
  return compute_checksum(encoded_batch.get_view());
}

bool continues_cursor(const Batch& batch, const Bytes& encoded_batch, const LogCursor& cursor) {
  if (cursor.sequence == batch.get_previous_sequence()) {
    return cursor.matches_checksum(batch.previous_checksum);
  }
  return cursor.sequence >= batch.get_first_sequence() &&
         cursor.sequence <= batch.get_last_sequence() &&
         cursor.matches_checksum(get_chain_checksum(encoded_batch));
}

Bytes encode_segment(std::span<const Bytes> encoded_batches) {
  // Compressing the few refs of a typical inline batch would cost latency and save nothing.
  constexpr std::size_t kMinCompressedSize = 4 * kKiB;
  proto::Segment message;
  for (const Bytes& batch : encoded_batches) message.add_batches(batch.get_view());
  return seal_envelope(
      ObjectType::log_segment, message,
      message.ByteSizeLong() < kMinCompressedSize ? Compression::none : Compression::zstd);
}

Result<std::vector<Bytes>> decode_segment(const Bytes& segment) {
  proto::Segment message;
  RETURN_IF_ERROR(open_envelope(ObjectType::log_segment, segment, message));
  std::vector<Bytes> batches;
  for (std::string& batch : *message.mutable_batches()) batches.emplace_back(std::move(batch));
  return batches;
}

Result<std::vector<NamedRef>> decode_ref_shard(const Bytes& shard) {
  Arena arena;
  auto& message = *Arena::Create<proto::RefShard>(&arena);
  RETURN_IF_ERROR(open_envelope(ObjectType::ref_shard, shard, message));
  return read_refs(message.refs());
}

Bytes encode_summary(const SummaryRecords& records) {
  proto::NamespaceSummary message;
  write_messages(records.table_versions, *message.mutable_table_versions());
  write_messages(records.cursors, *message.mutable_cursors());
  write_messages(records.idempotency_records, *message.mutable_idempotency_records());
  message.set_reissued_sequence(records.reissued_sequence);
  message.set_own_change_sequence(records.own_change_sequence);
  write_messages(records.handovers, *message.mutable_handovers());
  write_message(records.follow_rules, *message.mutable_follow_rules());
  write_messages(records.table_relays, *message.mutable_table_relays());
  write_messages(records.table_dependencies, *message.mutable_table_dependencies());
  write_messages(records.sequence_gaps, *message.mutable_sequence_gaps());
  write_message(records.catalog, *message.mutable_catalog());
  write_claims(records.released_claims, *message.mutable_released_claims());
  message.set_discard_count(records.discard_count);
  return seal_envelope(ObjectType::namespace_summary, message, Compression::zstd);
}

Result<SummaryRecords> decode_summary(const Bytes& summary) {
  proto::NamespaceSummary message;
  RETURN_IF_ERROR(open_envelope(ObjectType::namespace_summary, summary, message));
  return SummaryRecords{
      read_messages<TableVersion>(message.table_versions(), read_message),
      read_messages<FollowCursor>(message.cursors(), read_message),
      read_messages<IdempotencyRecord>(message.idempotency_records(), read_message),
      message.reissued_sequence(),
      read_messages<Handover>(message.handovers(), read_message),
      read_message(message.follow_rules()),
      read_messages<TableVersion>(message.table_relays(), read_message),
      read_messages<TableVersion>(message.table_dependencies(), read_message),
      read_messages<SequenceGap>(message.sequence_gaps(), read_message),
      message.own_change_sequence(),
      read_message(message.catalog()),
      read_claims(message.released_claims()),
      message.discard_count()};
}

}  // namespace blobpool
