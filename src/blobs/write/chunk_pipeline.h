#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "blobs/deduplication/deduplicator.h"
#include "blobs/write/pack.h"

namespace blobpool {

/// Hashes, deduplicates, packs and uploads the chunks of one part.
///
/// Batches of chunks are hashed and looked up concurrently, but enter packs in their original
/// order. Unless memory is scarce, the packs therefore depend only on the content, its expected
/// size and the lookups' results, and two writers of the same part produce the same keys. A file
/// that fills a pack gets packs of its own, which become garbage as a whole when a mutation
/// replaces it.
class ChunkPipeline : public std::enable_shared_from_this<ChunkPipeline> {
 public:
  ChunkPipeline(BlobContext& context, Deduplicator& deduplicator, std::shared_ptr<WritePin> pin);

  void set_expected_size(std::uint64_t byte_count) { expected_size_ = byte_count; }
  /// Returns the chunk's description, which drain_chunks() completes except for its location.
  std::shared_ptr<const Chunk> add_chunk(std::size_t file_index, ChunkContent content,
                                         Semaphore::Permit memory);
  /// Slows a writer of local chunks, which take no memory, to the speed of the uploads.
  Task<Status> wait_for_backlog();

  /// While the writer waits for memory, its unfilled packs may be uploaded to prevent a deadlock.
  void set_blocked(bool is_blocked);
  /// After an error, no further upload starts.
  void record_status(Status status);
  /// Returns the first error of any batch or upload.
  [[nodiscard]] const Status& get_status() const { return status_; }

  /// Starts the upload of every chunk so far.
  Task<Status> flush_chunks();
  /// Waits until every chunk has a location, and returns the pack that is still open.
  Task<Result<Pack>> drain_chunks();
  /// A location in the pack that drain_chunks() returned has a default-constructed blob key.
  [[nodiscard]] const ChunkLocation& get_location(const Hash& hash) const {
    return locations_.at(hash);
  }
  Task<Status> wait_for_uploads();

  [[nodiscard]] bool has_pending_uploads() const { return pending_upload_count_ > 0; }
  [[nodiscard]] bool has_sealed_pack() const { return sealed_bytes_ > 0; }
  /// True if a lookup has shown that the pool lacks some of the part's content.
  [[nodiscard]] bool has_lookup_miss() const { return has_lookup_miss_; }

 private:
  struct PendingChunk {
    std::shared_ptr<Chunk> chunk;
    std::size_t file_index = 0;
    ChunkContent content;
    Semaphore::Permit memory;
  };
  /// A sequence of packs whose size grows with the bytes that it has already sealed.
  struct PackStream {
    std::vector<PendingChunk> chunks;
    std::uint64_t open_bytes = 0;
    std::uint64_t sealed_bytes = 0;
  };

  void start_batch();
  /// Moves every chunk that is in no pack to the mixed stream.
  Task<> finish_batches();
  Task<> process_batch(std::vector<PendingChunk> batch, std::uint64_t batch_index);
  Task<Status> digest_batch(std::span<const PendingChunk> batch);
  void assign_location(PendingChunk pending, const std::optional<ChunkLocation>& stored_location);
  [[nodiscard]] std::uint64_t get_target_size() const;
  void append_to_stream(PackStream& stream, PendingChunk pending);
  void close_file_stream();
  Pack take_pack(PackStream& stream);
  void seal_pack(PackStream& stream);
  Task<> load_and_upload(Pack pack);
  void start_upload(Pack pack);
  Task<> send_pack(BlobKey key, Pack pack);
  [[nodiscard]] bool has_unsealed_chunks() const;
  Task<> flush_packs_while_blocked();

  BlobContext& context_;
  Deduplicator& deduplicator_;
  std::shared_ptr<WritePin> pin_;
  Status status_;
  Condition progress_;
  std::uint64_t min_local_pack_size_;

  std::vector<PendingChunk> batch_;
  std::uint64_t batch_bytes_ = 0;
  std::uint64_t started_batch_count_ = 0;
  std::uint64_t finished_batch_count_ = 0;

  absl::flat_hash_map<Hash, ChunkLocation> locations_;
  std::size_t file_index_ = 0;
  /// The chunks of file `file_index_`, and those of earlier files that filled no pack.
  PackStream file_stream_;
  PackStream mixed_stream_;
  std::size_t pending_upload_count_ = 0;
  /// The sealed packs that have no key yet.
  std::size_t loading_pack_count_ = 0;
  /// Of the part, or zero if it is unknown.
  std::uint64_t expected_size_ = 0;
  /// Of all streams.
  std::uint64_t sealed_bytes_ = 0;
  /// Replaces the target size while the open packs are being divided.
  std::optional<std::uint64_t> final_target_size_;
  bool has_local_chunks_ = false;
  bool has_lookup_miss_ = false;
  bool has_duplicate_ = false;
  bool is_blocked_ = false;
  bool is_flush_scheduled_ = false;
};

}  // namespace blobpool
