#pragma once

#include <deque>
#include <memory>

#include "blobs/read/extent_loader.h"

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
  /// Shared with the task that loads it, which may outlive the reader.
  struct Load {
    Future<Result<ByteChain>> content;
    Semaphore::Permit memory;
    /// Begins with this load's extent.
    ReadPlan plan;
  };

  Task<Result<ByteChain>> read_extent();
  Task<Status> start_first_load();
  void start_read_ahead();
  void start_load(std::uint64_t target_size, Semaphore::Permit memory);
  static Task<> release_when_idle(Runtime& runtime, std::weak_ptr<FileReader*> handle);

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
  /// kNoDeadline during a read.
  TimePoint idle_deadline_ = kNoDeadline;
  /// Set while release_when_idle() runs.
  std::shared_ptr<FileReader*> handle_;
};

}  // namespace blobpool
