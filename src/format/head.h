#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "blobpool/bytes.h"
#include "blobpool/time.h"
#include "format/log.h"

namespace blobpool {

/// Immutable content that a head holds inline, or names by its key under logs/.
struct LogObject {
  std::optional<ContentKey> key;
  Bytes inline_content;
  std::uint64_t size = 0;

  friend bool operator==(const LogObject&, const LogObject&) = default;
};

/// Consecutive batches, as a segment.
struct LogEntry {
  /// Follows the previous entry's last sequence, even if it is unused.
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
  /// Of the newest batch.
  Generation generation = 0;
  std::uint64_t chain_checksum = 0;
  LogObject segment;
  /// Those that its transactions name.
  std::vector<ContentKey> directories;
};

struct CheckpointShard {
  std::uint64_t ref_count = 0;
  LogObject content;
  /// Of its newest idempotency record.
  WallTime last_committed_at;
};

/// The exact state after transaction `sequence`, which is the last of a batch.
struct Checkpoint {
  Sequence sequence = 0;
  std::uint64_t chain_checksum = 0;
  /// The refs in format version 1, in order.
  std::vector<CheckpointShard> shards;
  /// Absent while `sequence` is 0.
  std::optional<LogObject> summary;
  /// A TableDirectory. Absent if there is no ref.
  std::optional<LogObject> directory;
  std::uint64_t ref_count = 0;
  /// Summaries that hold only idempotency records, older than those of `summary`. Oldest first.
  std::vector<CheckpointShard> idempotency_shards;

  [[nodiscard]] std::vector<LogObject> get_objects() const;
  /// The stored bytes of all objects.
  [[nodiscard]] std::uint64_t get_size() const;
};

/// A small blob whose PUT was not confirmed when a ref first named it. It counts as stored while a
/// head carries it, and leaves the head only after a confirmed PUT.
struct CarriedBlob {
  /// The first transaction that names the blob.
  Sequence sequence = 0;
  BlobKey key;
  Bytes content;
};

enum class HeadState : std::uint8_t { released, mounted, fenced, retired };

std::string_view get_head_state_name(HeadState state);

struct Holder {
  /// Random per process.
  std::uint64_t instance_id = 0;
  /// The URL of its peer endpoint.
  std::string address;
  /// Identifies a lock that the process holds until it dies. Empty if there is none.
  std::string lock_identity;
  /// Shared by consecutive holders with one `lock_identity`, and by no other. Zero if unknown.
  std::uint64_t lineage_id = 0;
};

/// A record in a process's memory of the last batch that a holder has seen stored in time.
struct WitnessRegister {
  std::uint64_t id = 0;
  /// The URL of that process's peer endpoint. Empty if it has none.
  std::string address;
};

/// Whether an unconfirmed batch was kept, or else the evidence on which it is void.
enum class VerdictKind : std::uint8_t {
  kept,
  abandoned,   ///< It was only prepared, or its holder knew that it had not confirmed it.
  absent,      ///< It had not landed at its commit deadline. Only in heads of earlier releases.
  late_stamp,  ///< Its Last-Modified was late. A snapshot has its changes.
  incomplete,  ///< One of its required blobs was missing.
  unrecorded,  ///< A witness's register lacked it. A snapshot has its changes.
};

std::string_view get_verdict_name(VerdictKind kind);

struct Verdict {
  VerdictKind kind = VerdictKind::kept;
  /// Of the batch's log entry.
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
};

/// A namespace's one mutable object: its lease, fence and commit point.
struct Head {
  /// Random in each write of a holder. A fence, or a reader's confirmation, keeps it.
  std::uint64_t write_id = 0;
  NamespaceId namespace_id{};
  /// The bucket and prefix at which this version was written.
  std::string location;
  std::uint64_t epoch = 0;
  HeadState state = HeadState::released;
  /// The last holder had committed every relink that it showed when it released the lease.
  bool is_drained = false;
  Holder holder;
  Generation generation = 0;
  WallTime lease_expires_at;
  /// Present if the last log entry, which follows `confirmed_sequence`, is an unconfirmed batch:
  /// the end of the lease under which it was sent.
  std::optional<WallTime> commit_deadline;
  Sequence confirmed_sequence = 0;
  Checkpoint checkpoint;
  /// Consecutive. Holds every transaction after the checkpoint, and may start before it.
  std::vector<LogEntry> log;
  std::vector<CarriedBlob> carried_blobs;
  /// No further transaction gets a sequence up to this one.
  Sequence reserved_sequence = 0;
  /// For each followed source, how much of its log this namespace's log reflects.
  std::vector<FollowCursor> cursors;
  /// Directories that the head stopped using in `release_generation`. They stay named until that
  /// ends, because another namespace may be about to name their packs.
  std::vector<ContentKey> released_directories;
  Generation release_generation = 0;
  /// The newest verdict on a batch of this namespace.
  std::optional<Verdict> verdict;
  /// Last-Modified is no evidence against the unconfirmed batch. Only earlier releases clear it.
  bool has_unreliable_stamps = false;
  /// The unconfirmed batch is only prepared: it is void unless the next version commits it.
  bool is_prepare = false;
  /// The registers that all record the unconfirmed batch before it is acknowledged, unless a later
  /// version confirms it. The first is the holder's own. Empty in a prepare write.
  std::vector<WitnessRegister> witnesses;
  /// The unconfirmed batch has had no prepare write, because `witnesses` has a peer.
  bool is_single_write = false;
  /// The blobs that the unconfirmed batch names, and whose PUTs were in flight beside this write.
  std::vector<BlobKey> required_blobs;
  /// The standby that may take over once its promises to the holder have ended. Zero if there is
  /// none.
  std::uint64_t successor_instance_id = 0;
  /// Only for reports: `lease_expires_at` before a fence shortened it. Zero otherwise.
  WallTime fenced_lease_end;
  /// `member drop` has fenced the head, and retires it unless it changes first.
  bool is_dropping = false;

  /// Marks the whole log as confirmed.
  void confirm_log();
  /// Removes the unconfirmed batch, and the blobs that only it needs.
  void remove_last_batch();
  /// Records that a batch which has been removed is void.
  void record_void_batch(VerdictKind kind, const LogEntry& entry);
  /// Increments the epoch, which clears the successor.
  void begin_epoch(HeadState new_state);

  [[nodiscard]] Sequence get_sequence() const;
  /// The sequence that the next transaction gets.
  [[nodiscard]] Sequence get_next_sequence() const;
  [[nodiscard]] std::uint64_t get_chain_checksum() const;
  [[nodiscard]] LogCursor get_cursor() const { return {get_sequence(), get_chain_checksum()}; }
  /// Returns nullptr if the namespace does not follow `source`.
  [[nodiscard]] const FollowCursor* find_cursor(NamespaceId source) const;
  /// Every blob that the transactions up to this one name is in the bucket.
  [[nodiscard]] Sequence get_uploaded_sequence() const;
  /// True if `log` holds every transaction after `sequence`.
  [[nodiscard]] bool has_log_after(Sequence sequence) const;
  /// The keys under logs/<namespace_id>/ that this version names.
  [[nodiscard]] std::vector<ContentKey> get_log_keys() const;
  /// Those of them that are directories, which name node packs.
  [[nodiscard]] std::vector<ContentKey> get_directory_keys() const;
};

Bytes encode_head(const Head& head);
/// Returns the head as written. Only refs/head/head_store.h knows its effective state.
Result<Head> decode_head(const Bytes& object);

}  // namespace blobpool
