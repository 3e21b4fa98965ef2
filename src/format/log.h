#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "blobpool/bytes.h"
#include "blobpool/time.h"
#include "format/catalog.h"
#include "format/handover.h"
#include "format/manifest_id.h"
#include "format/stored_table.h"

namespace blobpool {

/// The transaction that created a ref. A replica keeps the version of the ref that it relinks.
struct Version {
  NamespaceId origin{};
  Sequence sequence = 0;

  friend auto operator<=>(const Version&, const Version&) = default;
};

struct Ref {
  ManifestId manifest;
  Hash content_hash;
  std::uint64_t byte_count = 0;
  Version version;
  /// Opaque to the pool.
  std::string attributes;
  /// True if the origin took the manifest from another origin's ref, as an explicit relink does.
  /// Before it repacks such a ref, it asks whether another holder has.
  bool is_borrowed = false;
  /// See PartInfo::modified_at. Zero in a ref of format version 1.
  WallTime modified_at;

  friend bool operator==(const Ref&, const Ref&) = default;
};

/// Tables whose name starts with this character belong to named snapshots. They are never listed
/// or followed.
inline constexpr char kHiddenTablePrefix = '\0';

inline bool is_hidden_table(std::string_view table) {
  return table.starts_with(kHiddenTablePrefix);
}

/// A table and a part.
using RefName = std::pair<std::string, std::string>;

/// (table, part, ref.version) is unique in a namespace.
struct NamedRef {
  std::string table;
  std::string part;
  Ref ref;

  [[nodiscard]] RefName get_name() const { return {table, part}; }
  friend bool operator==(const NamedRef&, const NamedRef&) = default;
};

/// Points a ref at another manifest with the same content, and changes nothing else. The new
/// ManifestId is the greater, so replicas converge in whatever order relocations reach them.
struct Relocation {
  NamedRef previous;
  ManifestId manifest;

  [[nodiscard]] NamedRef get_result() const {
    NamedRef result = previous;
    result.ref.manifest = manifest;
    return result;
  }
};

/// The newest version of one origin that a namespace has ever had in a table.
struct TableVersion {
  std::string table;
  Version version;
};

/// The versions of one origin after `previous_sequence`, up to `version`. Those that the
/// transaction does not put are dropped.
struct SkippedVersions {
  std::string table;
  Version version;
  /// If it is absent, a follower must compare whole states.
  std::optional<Sequence> previous_sequence;
};

/// A transaction of one history. A head that is restored or copied starts another history, which
/// lacks the transactions after it.
struct LogCursor {
  Sequence sequence = 0;
  /// Of the batch that holds the transaction. Zero matches every history.
  std::uint64_t chain_checksum = 0;

  [[nodiscard]] bool matches_checksum(std::uint64_t checksum) const {
    return chain_checksum == 0 || chain_checksum == checksum;
  }
  friend bool operator==(const LogCursor&, const LogCursor&) = default;
};

/// The sequences after `previous_sequence`, up to `last_sequence`, which a history leaves unused.
struct SequenceGap {
  Sequence previous_sequence = 0;
  Sequence last_sequence = 0;
  /// The history has used them, but a repair may have lost some of their changes. Reads refuse such
  /// a position, but a follower whose cursor is there has not diverged.
  bool is_partial = false;

  [[nodiscard]] bool contains(Sequence sequence) const {
    return sequence > previous_sequence && sequence <= last_sequence;
  }
  friend bool operator==(const SequenceGap&, const SequenceGap&) = default;
};

/// How far a follower has applied a source's log.
struct FollowCursor {
  NamespaceId source{};
  Sequence sequence = 0;
  /// Identifies the table patterns with which the log was filtered.
  std::uint64_t filter_checksum = 0;
  /// Only the tables that the transaction changes have reached `sequence`, so the namespace keeps
  /// its previous cursor.
  bool is_partial = false;
  /// See LogCursor.
  std::uint64_t chain_checksum = 0;

  [[nodiscard]] LogCursor get_log_cursor() const { return {sequence, chain_checksum}; }
};

struct IdempotencyRecord {
  std::uint64_t key_high = 0;  ///< With `key_low`, 128 bits of the key's hash.
  std::uint64_t key_low = 0;
  std::uint64_t request_checksum = 0;
  Sequence sequence = 0;
  /// Zero in a record of format version 1.
  WallTime committed_at;
  /// The request was committed by a member from which this one has taken tables over. Such a key
  /// is distinct from an equal key of this namespace.
  bool is_inherited = false;
};

/// By table, the epoch of the catalog's entry up to which a member has given up its claim.
using ReleasedClaims = std::map<std::string, std::uint64_t>;

/// An atomic change, fully resolved: every drop removes a ref that exists, and every put adds one
/// that does not. Drops apply before puts. A relocated ref exists before and after it.
struct Transaction {
  Sequence sequence = 0;
  std::vector<NamedRef> drops;
  std::vector<NamedRef> puts;
  /// Blobs of writes in progress, named in the batch's generation as if by a ref that is dropped
  /// at once. They need not exist, and the manifests inside them are not named.
  std::vector<BlobKey> touched_blobs;
  std::optional<IdempotencyRecord> idempotency;
  std::optional<FollowCursor> cursor;
  /// Set by a comparison with a source's whole state: the version vectors moved up to these, past
  /// refs that the log never puts or drops.
  std::vector<SkippedVersions> skipped_versions;
  std::vector<Relocation> relocations;
  /// The other refs of the names that it drops or puts. A name rarely has several.
  std::vector<NamedRef> retained_refs;
  /// Set by a repair, which has undone the lost transactions of this origin up to this sequence.
  Sequence reissued_sequence = 0;
  /// Only in format versions 1 and 2, for their conversion.
  std::vector<Handover> handovers;
  /// Replaces the namespace's follow rules.
  std::optional<StoredFollowRules> follow_rules;
  /// Tables that the source of `cursor` is about to change for the first time.
  std::set<std::string> dependent_tables;
  /// Whole tables that it adds, which were absent, and that it removes, with exactly those refs.
  std::optional<DirectoryLink> attached_tables;
  std::optional<DirectoryLink> detached_tables;
  /// See IdempotencyRecord::is_inherited.
  std::vector<IdempotencyRecord> inherited_keys;
  /// Entries and successions that the namespace learns of. They apply before its refs.
  Catalog catalog;
  ReleasedClaims released_claims;
  /// It drops every ref of these tables, and forgets their versions. Followers ignore those drops.
  std::set<std::string> discarded_tables;

  [[nodiscard]] bool changes_whole_tables() const { return attached_tables || detached_tables; }
  /// Calls `visit` with each DirectoryLink, and with 1 or -1 for attached or detached tables.
  void visit_links(this auto& self, const auto& visit) {
    if (self.attached_tables) visit(*self.attached_tables, 1);
    if (self.detached_tables) visit(*self.detached_tables, -1);
  }
  [[nodiscard]] std::size_t get_change_count() const {
    return drops.size() + puts.size() + relocations.size();
  }
  /// True if it names a manifest that the namespace may not have named before.
  [[nodiscard]] bool needs_evidence() const { return !puts.empty() || !relocations.empty(); }
  /// False if it does no more than move a cursor.
  [[nodiscard]] bool has_effect() const {
    return get_change_count() > 0 || !skipped_versions.empty() || !touched_blobs.empty() ||
           idempotency.has_value() || reissued_sequence > 0 || follow_rules.has_value() ||
           changes_whole_tables() || !dependent_tables.empty() || !inherited_keys.empty() ||
           !catalog.is_empty() || !released_claims.empty();
  }
  /// Calls `visit` with each ref that is dropped, put or relocated.
  void visit_refs(const auto& visit) const {
    for (const NamedRef& ref : drops) visit(ref);
    for (const NamedRef& ref : puts) visit(ref);
    for (const Relocation& relocation : relocations) visit(relocation.previous);
  }
};

/// The transactions of one head write. Their sequences are consecutive.
struct Batch {
  /// Every manifest in the batch, and every blob that it touches, was named in this generation.
  Generation generation = 0;
  /// The chain checksum of the previous batch: see get_chain_checksum().
  std::uint64_t previous_checksum = 0;
  std::vector<Transaction> transactions;
  /// The unused sequences between the previous batch and this one.
  std::uint64_t gap_length = 0;
  /// The concatenated encode_transaction() results that encode_batch() takes in place of the first
  /// `encoded_count` transactions, which then need only their sequences.
  std::string encoded_prefix;
  std::size_t encoded_count = 0;

  /// The last sequence of the previous batch.
  [[nodiscard]] Sequence get_previous_sequence() const {
    return get_first_sequence() - 1 - gap_length;
  }
  [[nodiscard]] Sequence get_first_sequence() const { return transactions.front().sequence; }
  [[nodiscard]] Sequence get_last_sequence() const { return transactions.back().sequence; }
};

/// Returns an encoded batch that has only `transaction`, without its sequence.
std::string encode_transaction(const Transaction& transaction);
Bytes encode_batch(const Batch& batch);
Result<Batch> decode_batch(const Bytes& encoded_batch);
/// Covers the batch and, through `previous_checksum`, the whole log before it.
std::uint64_t get_chain_checksum(const Bytes& encoded_batch);

/// True if `batch` holds the transaction of `cursor`, or directly follows it, in the same history.
bool continues_cursor(const Batch& batch, const Bytes& encoded_batch, const LogCursor& cursor);

/// A segment is a sequence of encoded batches.
Bytes encode_segment(std::span<const Bytes> encoded_batches);
Result<std::vector<Bytes>> decode_segment(const Bytes& segment);

/// A checkpoint shard of format version 1: refs sorted by table and part, and within one name in
/// the order of their puts.
Result<std::vector<NamedRef>> decode_ref_shard(const Bytes& shard);

/// The state of a namespace other than its refs.
struct SummaryRecords {
  std::vector<TableVersion> table_versions;
  std::vector<FollowCursor> cursors;
  std::vector<IdempotencyRecord> idempotency_records;  ///< Oldest first.
  Sequence reissued_sequence = 0;
  /// Only in format versions 1 and 2, for their conversion.
  std::vector<Handover> handovers;
  StoredFollowRules follow_rules;
  /// Each `version.origin` is a source that has passed on another origin's ref to the table.
  std::vector<TableVersion> table_relays;
  /// Likewise for Transaction::dependent_tables.
  std::vector<TableVersion> table_dependencies;
  /// What the newest mounts have skipped. Oldest first.
  std::vector<SequenceGap> sequence_gaps;
  /// The newest transaction that has put or dropped refs other than by replication.
  Sequence own_change_sequence = 0;
  /// See the fields of Transaction.
  Catalog catalog;
  ReleasedClaims released_claims;
  /// Counts the transactions with `discarded_tables`.
  std::uint64_t discard_count = 0;
};

Bytes encode_summary(const SummaryRecords& records);
Result<SummaryRecords> decode_summary(const Bytes& summary);

}  // namespace blobpool
