#pragma once

#include "blobs/read/column_predictor.h"
#include "blobs/read/read_ahead.h"

namespace blobpool {

/// Reads single ranges, and infers from them what to read ahead: any number of sequential streams
/// in each file, and a part's other columns. Its callers have the kernel's page cache, so only
/// tiny files enter the memory cache.
class RangeReader {
 public:
  RangeReader(BlobContext& context, ExtentLoader& loader);

  Task<Result<ByteChain>> read_range(std::shared_ptr<const Manifest> manifest,
                                     std::size_t file_index, ByteRange range);

  void list_tags(CacheTags& tags) const;
  void evict_tags(const CacheTags& tags);

 private:
  struct FileState {
    ReadAhead read_ahead;
    /// Fetched because of a prediction, since the file's last read.
    std::uint64_t predicted_size = 0;
  };
  /// Shared with the reads in progress.
  struct PartState {
    std::shared_ptr<const Manifest> manifest;
    std::map<std::size_t, FileState> files;
    ColumnPredictor columns;
    TimePoint read_time;
  };
  /// The manifest's checksum, the file's index, and the block's index.
  using BlockKey = std::tuple<CacheTag, std::size_t, std::uint64_t>;

  FileState& get_file_state(PartState& part, std::size_t file_index);
  void start_prefetches(PartState& part, std::size_t file_index, ByteRange range);
  /// Returns how many consecutive blocks have been read up to the end of `range`.
  std::uint64_t record_access(CacheTag tag, std::size_t file_index, ByteRange range);
  void prefetch_columns(PartState& part, ColumnPredictor::Position miss);
  Task<> discard_unread_loads();

  BlobContext& context_;
  ExtentLoader& loader_;
  absl::linked_hash_map<const Manifest*, std::shared_ptr<PartState>> parts_;
  /// For each recently read block, how many consecutive blocks were read up to it.
  LruCache<BlockKey, std::uint64_t> run_lengths_;
  /// The bytes that predictions may still fetch.
  std::uint64_t prediction_budget_;
  bool is_discarding_ = false;
};

}  // namespace blobpool
