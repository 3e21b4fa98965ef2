#pragma once

#include <memory>

#include "blobs/read/read_ahead.h"

namespace blobpool {

/// Streams a range of a file, and loads its next extents in parallel while memory allows. It
/// frees that memory by itself if its caller stops reading.
class FileReader final : public ByteSource {
 public:
  FileReader(BlobContext& context, ExtentLoader& loader, std::shared_ptr<const Manifest> manifest,
             std::size_t file_index, ByteRange range);

  Task<Result<Bytes>> read_next() override;
  void release_memory() override;

 private:
  Task<Result<ByteChain>> read_extent();
  static Task<> release_when_idle(Runtime& runtime, std::weak_ptr<FileReader*> handle);

  BlobContext& context_;
  ReadAhead read_ahead_;
  ByteRange remaining_range_;
  std::size_t max_load_count_;
  /// The extent that is being returned, and the memory that accounts for it.
  Result<ByteChain> content_;
  std::size_t segment_index_ = 0;
  Semaphore::Permit content_memory_;
  /// kNoDeadline during a read.
  TimePoint idle_deadline_ = kNoDeadline;
  /// Set while release_when_idle() runs.
  std::shared_ptr<FileReader*> handle_;
};

}  // namespace blobpool
