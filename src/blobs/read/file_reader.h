#pragma once

#include <deque>
#include <memory>

#include "blobs/read/extent_loader.h"

namespace blobpool {

/// Streams a range of a file, and loads its next extents in parallel while memory allows.
class FileReader final : public ByteSource {
 public:
  FileReader(BlobContext& context, ExtentLoader& loader, std::shared_ptr<const Manifest> manifest,
             std::size_t file_index, ByteRange range);

  Task<Result<Bytes>> read_next() override;

 private:
  /// Shared with the task that loads it, which may outlive the reader.
  struct Load {
    Future<Result<ByteChain>> content;
    Semaphore::Permit memory;
  };

  Task<Result<ByteChain>> read_extent();
  Task<> start_first_load();
  void start_read_ahead();
  void start_load(Extent extent, Semaphore::Permit memory);

  BlobContext& context_;
  ExtentLoader& loader_;
  std::shared_ptr<const Manifest> manifest_;
  ReadPlan plan_;
  std::deque<std::shared_ptr<Load>> loads_;
  std::size_t max_load_count_;
  /// The extent that is being returned, and the memory that accounts for it.
  Result<ByteChain> content_;
  std::size_t segment_index_ = 0;
  Semaphore::Permit content_memory_;
};

}  // namespace blobpool
