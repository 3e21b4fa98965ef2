#include "format/head.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "format/envelope.h"
#include "format/proto_conversion.h"

namespace blobpool {

// Static instead of in an unnamed namespace, which argument-dependent lookup does not search.

static void write_message(const LogObject& object, proto::LogObject& message) {
  if (object.key) write_message(*object.key, *message.mutable_key());
  message.set_inline_content(object.inline_content.get_view());
  message.set_size(object.size);
}

static LogObject read_message(const proto::LogObject& message) {
  if (message.has_key()) return {.key = read_message(message.key()), .size = message.size()};
  return {.inline_content = Bytes(message.inline_content()), .size = message.size()};
}

static void write_message(const LogEntry& entry, proto::LogEntry& message) {
  message.set_first_sequence(entry.first_sequence);
  message.set_last_sequence(entry.last_sequence);
  message.set_generation(entry.generation);
  message.set_chain_checksum(entry.chain_checksum);
  write_message(entry.segment, *message.mutable_segment());
  write_messages(entry.directories, *message.mutable_directories());
}

static LogEntry read_message(const proto::LogEntry& message) {
  return {message.first_sequence(),
          message.last_sequence(),
          message.generation(),
          message.chain_checksum(),
          read_message(message.segment()),
          read_messages<ContentKey>(message.directories(), read_message)};
}

static void write_message(const CheckpointShard& shard, proto::CheckpointShard& message) {
  message.set_ref_count(shard.ref_count);
  message.set_last_committed_at(shard.last_committed_at.time_since_epoch().count());
  write_message(shard.content, *message.mutable_content());
}

static CheckpointShard read_message(const proto::CheckpointShard& message) {
  return {message.ref_count(), read_message(message.content()),
          WallTime(std::chrono::milliseconds(message.last_committed_at()))};
}

static void write_message(const Checkpoint& checkpoint, proto::Checkpoint& message) {
  message.set_sequence(checkpoint.sequence);
  message.set_chain_checksum(checkpoint.chain_checksum);
  write_messages(checkpoint.shards, *message.mutable_shards());
  if (checkpoint.directory) write_message(*checkpoint.directory, *message.mutable_directory());
  message.set_ref_count(checkpoint.ref_count);
  write_messages(checkpoint.idempotency_shards, *message.mutable_idempotency_shards());
  if (checkpoint.summary) write_message(*checkpoint.summary, *message.mutable_summary());
}

static Checkpoint read_message(const proto::Checkpoint& message) {
  Checkpoint checkpoint{message.sequence(), message.chain_checksum(),
                        read_messages<CheckpointShard>(message.shards(), read_message)};
  if (message.has_summary()) checkpoint.summary = read_message(message.summary());
  if (message.has_directory()) checkpoint.directory = read_message(message.directory());
  checkpoint.ref_count = message.ref_count();
  checkpoint.idempotency_shards =
      read_messages<CheckpointShard>(message.idempotency_shards(), read_message);
  return checkpoint;
}

static void write_message(const WitnessRegister& witness, proto::Witnesses::Register& message) {
  message.set_id(witness.id);
  message.set_address(witness.address);
}

static WitnessRegister read_message(const proto::Witnesses::Register& message) {
  return {message.id(), message.address()};
}

std::vector<LogObject> Checkpoint::get_objects() const {
  std::vector<LogObject> objects;
  objects.reserve(shards.size() + 1);
  for (const CheckpointShard& shard : shards) objects.push_back(shard.content);
  for (const CheckpointShard& shard : idempotency_shards) objects.push_back(shard.content);
  if (directory) objects.push_back(*directory);
  if (summary) objects.push_back(*summary);
  return objects;
}

std::uint64_t Checkpoint::get_size() const {
  std::uint64_t size = 0;
  for (const LogObject& object : get_objects()) size += object.size;
  return size;
}

std::string_view get_head_state_name(HeadState state) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"released", "mounted", "fenced", "retired"});
  return kNames.at(std::to_underlying(state));
}

std::string_view get_verdict_name(VerdictKind kind) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"kept", "abandoned", "absent", "late_stamp", "incomplete", "unrecorded"});
  return kNames.at(std::to_underlying(kind));
}

void Head::confirm_log() {
  commit_deadline.reset();
  is_prepare = false;
  witnesses.clear();
  is_single_write = false;
  required_blobs.clear();
  confirmed_sequence = get_sequence();
}

void Head::remove_last_batch() {
  log.pop_back();
  confirm_log();
  std::erase_if(carried_blobs,
                [&](const CarriedBlob& blob) { return blob.sequence > confirmed_sequence; });
}

void Head::record_void_batch(VerdictKind kind, const LogEntry& entry) {
  verdict = {kind, entry.first_sequence, entry.last_sequence};
  reserved_sequence = std::max(reserved_sequence, entry.last_sequence);
}

void Head::begin_epoch(HeadState new_state) {
  BLOBPOOL_ASSERT(!commit_deadline && state != HeadState::retired);
  ++epoch;
  state = new_state;
  is_drained = is_drained && state != HeadState::mounted;
  is_dropping = false;
  successor_instance_id = 0;
}

Sequence Head::get_next_sequence() const { return std::max(get_sequence(), reserved_sequence) + 1; }

Sequence Head::get_sequence() const {
  return log.empty() ? checkpoint.sequence : log.back().last_sequence;
}

std::uint64_t Head::get_chain_checksum() const {
  return log.empty() ? checkpoint.chain_checksum : log.back().chain_checksum;
}

const FollowCursor* Head::find_cursor(NamespaceId source) const {
  const auto cursor = std::ranges::find(cursors, source, &FollowCursor::source);
  return cursor == cursors.end() ? nullptr : &*cursor;
}

Sequence Head::get_uploaded_sequence() const {
  Sequence sequence = get_sequence();
  for (const CarriedBlob& blob : carried_blobs) sequence = std::min(sequence, blob.sequence - 1);
  return sequence;
}

bool Head::has_log_after(Sequence sequence) const {
  return sequence >= (log.empty() ? checkpoint.sequence : log.front().first_sequence - 1);
}

std::vector<ContentKey> Head::get_directory_keys() const {
  std::vector<ContentKey> keys;
  if (checkpoint.directory && checkpoint.directory->key) keys.push_back(*checkpoint.directory->key);
  if (release_generation >= generation) keys.append_range(released_directories);
  for (const LogEntry& entry : log) keys.append_range(entry.directories);
  return keys;
}

std::vector<ContentKey> Head::get_log_keys() const {
  std::vector<ContentKey> keys = get_directory_keys();
  for (const LogObject& object : checkpoint.get_objects()) {
    if (object.key && object != checkpoint.directory) keys.push_back(*object.key);
  }
  for (const LogEntry& entry : log) {
    if (entry.segment.key) keys.push_back(*entry.segment.key);
  }
  return keys;
}

Bytes encode_head(const Head& head) {
  proto::Head message;
  message.set_write_id(head.write_id);
  message.set_namespace_id(std::to_underlying(head.namespace_id));
  message.set_location(head.location);
  message.set_is_drained(head.is_drained);
  message.set_is_dropping(head.is_dropping);
  message.set_fenced_lease_end_ms(head.fenced_lease_end.time_since_epoch().count());
  message.set_epoch(head.epoch);
  message.set_state(static_cast<proto::Head::State>(head.state));
  message.set_holder_instance_id(head.holder.instance_id);
  message.set_holder_address(head.holder.address);
  message.set_holder_lock_identity(head.holder.lock_identity);
  message.set_holder_lineage_id(head.holder.lineage_id);
  message.set_generation(head.generation);
  message.set_lease_expires_at_ms(head.lease_expires_at.time_since_epoch().count());
  if (head.commit_deadline) {
    message.set_commit_deadline_ms(head.commit_deadline->time_since_epoch().count());
  }
  message.set_confirmed_sequence(head.confirmed_sequence);
  write_message(head.checkpoint, *message.mutable_checkpoint());
  write_messages(head.log, *message.mutable_log());
  write_messages(head.carried_blobs, *message.mutable_carried_blobs());
  message.set_reserved_sequence(head.reserved_sequence);
  write_messages(head.released_directories, *message.mutable_released_directories());
  message.set_release_generation(head.release_generation);
  write_messages(head.cursors, *message.mutable_cursors());
  if (head.verdict) {
    proto::Verdict& verdict = *message.mutable_verdict();
    verdict.set_kind(static_cast<proto::Verdict::Kind>(head.verdict->kind));
    verdict.set_first_sequence(head.verdict->first_sequence);
    verdict.set_last_sequence(head.verdict->last_sequence);
  }
  message.set_has_unreliable_stamps(head.has_unreliable_stamps);
  message.set_is_prepare(head.is_prepare);
  if (!head.witnesses.empty()) {
    write_messages(head.witnesses, *message.mutable_witnesses()->mutable_registers());
    message.mutable_witnesses()->set_is_single_write(head.is_single_write);
  }
  write_messages(head.required_blobs, *message.mutable_required_blobs());
  message.set_successor_instance_id(head.successor_instance_id);
  return seal_envelope(ObjectType::head, message);
}

Result<Head> decode_head(const Bytes& object) {
  proto::Head message;
  RETURN_IF_ERROR(open_envelope(ObjectType::head, object, message));
  if (!proto::Head::State_IsValid(message.state())) {
    return make_error(ErrorCode::corrupt, "invalid head state={}",
                      static_cast<int>(message.state()));
  }
  Head head{.write_id = message.write_id(),
            .namespace_id = NamespaceId{message.namespace_id()},
            .location = message.location(),
            .epoch = message.epoch(),
            .state = static_cast<HeadState>(message.state()),
            .holder = {message.holder_instance_id(), message.holder_address(),
                       message.holder_lock_identity(), message.holder_lineage_id()},
            .generation = message.generation(),
            .lease_expires_at = WallTime(WallTime::duration(message.lease_expires_at_ms())),
            .confirmed_sequence = message.confirmed_sequence(),
            .checkpoint = read_message(message.checkpoint()),
            .log = read_messages<LogEntry>(message.log(), read_message),
            .carried_blobs = read_messages<CarriedBlob>(message.carried_blobs(), read_message),
            .reserved_sequence = message.reserved_sequence(),
            .cursors = read_messages<FollowCursor>(message.cursors(), read_message),
            .released_directories =
                read_messages<ContentKey>(message.released_directories(), read_message),
            .release_generation = message.release_generation()};
  if (message.has_commit_deadline_ms()) {
    head.commit_deadline = WallTime(WallTime::duration(message.commit_deadline_ms()));
  }
  if (message.has_verdict()) {
    const proto::Verdict& verdict = message.verdict();
    head.verdict = {static_cast<VerdictKind>(verdict.kind()), verdict.first_sequence(),
                    verdict.last_sequence()};
  }
  head.is_drained = message.is_drained();
  head.is_dropping = message.is_dropping();
  head.fenced_lease_end = WallTime(WallTime::duration(message.fenced_lease_end_ms()));
  head.has_unreliable_stamps = message.has_unreliable_stamps();
  head.is_prepare = message.is_prepare();
  head.witnesses = read_messages<WitnessRegister>(message.witnesses().registers(), read_message);
  head.is_single_write = message.witnesses().is_single_write();
  head.required_blobs = read_messages<BlobKey>(message.required_blobs(), read_message);
  head.successor_instance_id = message.successor_instance_id();
  return head;
}

}  // namespace blobpool
