#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "blobpool/bytes.h"
#include "format/collector.pb.h"
#include "format/manifest.h"

// The pool index: tables of fixed-size records, sorted and split into immutable shards. A record is
// either a table's entry, or a change to one, whose count may be negative.

namespace blobpool {

/// Records are stored as their bytes in memory.
template <typename Record>
concept IndexRecord =
    std::has_unique_object_representations_v<Record> &&
    std::endian::native == std::endian::little && requires(Record record, const Record& other) {
      // Records with equal shard keys are always in one shard.
      { other.get_shard_key() } -> std::convertible_to<ContentKey>;
      // The sort key, which starts with the shard key.
      other.get_identity() < other.get_identity();
      record.add_change(other);
    };

struct ManifestRecord {
  BlobKey blob;
  std::uint64_t checksum = 0;
  /// In a change: the newest generation in which a ref to the manifest was dropped.
  std::uint32_t last_seen = 0;
  std::uint32_t self_contained_size = 0;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  std::uint32_t blob_size = 0;
  /// The live refs that name the manifest, in all namespaces.
  std::int32_t count = 0;

  static ManifestRecord from_id(const ManifestId& id, std::int32_t count, Generation last_seen) {
    return {id.blob,
            id.checksum,
            static_cast<std::uint32_t>(last_seen),
            id.self_contained_size,
            id.offset,
            id.length,
            id.blob_size,
            count};
  }
  [[nodiscard]] ManifestId get_id() const {
    return {blob, offset, length, blob_size, checksum, self_contained_size};
  }
  [[nodiscard]] const ContentKey& get_shard_key() const { return blob; }
  [[nodiscard]] auto get_identity() const { return std::tie(blob, offset); }
  void add_change(const ManifestRecord& change) {
    count += change.count;
    last_seen = std::max(last_seen, change.last_seen);
  }
};

struct BlobRecord {
  BlobKey key;
  /// In the table: zero if is_fully_referenced(), and the generation since which the blob has had
  /// unreferenced bytes if is_partly_referenced().
  Generation last_seen = 0;
  /// Zero if only a write in progress has named the blob.
  std::uint32_t size = 0;
  /// If manifests lie in the blob, their share of `count`; their ranges never overlap. Otherwise
  /// the negated number of manifests that use all of the blob.
  std::int32_t coverage = 0;
  /// The referenced bytes: each live manifest adds the size of its distinct chunks in the blob, and
  /// its own length if it lies in the blob.
  std::int64_t count = 0;

  [[nodiscard]] const ContentKey& get_shard_key() const { return key; }
  [[nodiscard]] const ContentKey& get_identity() const { return key; }
  /// The bytes of a referenced blob that no manifest uses, or fewer if manifests share chunks.
  [[nodiscard]] std::uint64_t get_dead_space() const {
    return count > 0 ? size - std::min<std::uint64_t>(size, count) : 0;
  }
  [[nodiscard]] bool is_fully_referenced() const {
    return count > 0 && (coverage < 0 || std::cmp_equal(coverage, size));
  }
  /// True for every referenced blob that holds a byte which no manifest uses.
  [[nodiscard]] bool is_partly_referenced() const { return count > 0 && !is_fully_referenced(); }
  void add_change(const BlobRecord& change) {
    coverage += change.coverage;
    count += change.count;
    last_seen = std::max(last_seen, change.last_seen);
    size = std::max(size, change.size);
  }
};

/// Always a change: a chunk is live at a location if its counts in all runs have a positive sum.
struct ChunkRecord {
  Hash hash;
  BlobKey blob;
  std::uint32_t offset = 0;
  std::uint32_t blob_size = 0;
  std::int64_t count = 0;

  [[nodiscard]] ContentKey get_shard_key() const { return {0, hash}; }
  [[nodiscard]] auto get_identity() const { return std::tie(hash, blob, offset); }
  void add_change(const ChunkRecord& change) { count += change.count; }
};

struct IndexShard {
  ContentKey first_key;
  ContentKey object;
  std::uint64_t record_count = 0;
  /// Of the blob table: the blobs' total size, and the least `last_seen` of an unreferenced blob.
  std::uint64_t byte_count = 0;
  std::optional<Generation> oldest_last_seen;
  /// Of the blob table: how the size of the referenced blobs divides.
  std::uint64_t referenced_bytes = 0;
  std::uint64_t dead_space = 0;
  /// Of the blob table: the least `last_seen` of a partly referenced blob.
  std::optional<Generation> oldest_partial_generation;
};

/// Sorted records. A shard holds the keys from its first one up to that of the next shard.
struct IndexRun {
  std::vector<IndexShard> shards;
  /// Of a published chunk run: one filter per shard, in order.
  std::vector<ContentKey> filter_pages;

  [[nodiscard]] std::uint64_t get_record_count() const;
  /// Returns the index of the shard that holds `key`, or would; 0 if there are no shards.
  [[nodiscard]] std::size_t find_shard(const ContentKey& key) const;
};

struct IndexRoot {
  /// The live manifests.
  IndexRun manifests;
  /// The blobs that a live manifest reaches, or that were last seen within the window.
  IndexRun blobs;
  /// Oldest first.
  std::vector<IndexRun> chunk_runs;

  /// The keys under index/ that the root names.
  [[nodiscard]] std::vector<ContentKey> get_object_keys() const;
};

void write_message(const IndexRun& run, proto::IndexRun& message);
IndexRun read_message(const proto::IndexRun& message);
void write_message(const IndexRoot& root, proto::IndexRoot& message);
IndexRoot read_message(const proto::IndexRoot& message);

struct EncodedShard {
  Bytes object;
  /// Where each block starts, followed by the size of the object.
  std::vector<std::uint32_t> block_offsets;
};

/// A shard is a sequence of blocks, which can be read and verified separately.
EncodedShard encode_index_blocks(std::string_view records, std::size_t block_size);
/// Decodes any number of whole blocks.
Result<std::vector<Bytes>> decode_index_blocks(const Bytes& blocks, std::size_t record_size);

template <IndexRecord Record>
EncodedShard encode_index_records(std::span<const Record> records, std::size_t block_record_count) {
  return encode_index_blocks({reinterpret_cast<const char*>(records.data()), records.size_bytes()},
                             block_record_count * sizeof(Record));
}

template <IndexRecord Record>
Result<std::vector<Record>> decode_index_records(const Bytes& blocks) {
  return decode_index_blocks(blocks, sizeof(Record)).transform([](const auto& payloads) {
    std::vector<Record> records;
    for (const Bytes& payload : payloads) {
      const std::size_t offset = records.size();
      records.resize(offset + payload.size() / sizeof(Record));
      std::memcpy(records.data() + offset, payload.data(), payload.size());
    }
    return records;
  });
}

}  // namespace blobpool
