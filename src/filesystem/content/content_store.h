#pragma once

#include <cerrno>

#include "filesystem/content/outage_monitor.h"
#include "filesystem/content/spool.h"

namespace blobpool::filesystem {

/// Waits for a fetch that began at the given time. Returns false to abandon the read.
using FetchWaiter = std::function<Task<bool>(Future<Result<ByteChain>>, TimePoint)>;

/// The errno of a read's permanent error. `not_found` means a drop, and all others damage.
inline int get_read_errno(const Error& error) {
  return error.code == ErrorCode::not_found ? ESTALE : EIO;
}

/// Reads the sources of extents. The member caches stored files, and reads ahead in them.
class ContentStore {
 public:
  ContentStore(Runtime& runtime, Spool& owner_spool) : spool(owner_spool), runtime_(runtime) {}

  /// Without a `waiter` it waits through outages. Only an abandoned read has a transient error.
  Task<Result<ByteChain>> read_extents(std::vector<Extent> extents, FetchWaiter waiter = nullptr);
  /// Returns up to `max_size` bytes from the start of a file.
  Task<FileResult<std::string>> read_text(const FileContent& content, std::uint64_t max_size);

  Spool& spool;

 private:
  struct Fetch {
    ByteRange range;
    Future<Result<ByteChain>> content;
    TimePoint start_time;
  };

  /// Joins a pending fetch that covers `range`, so that a read that is repeated in an outage
  /// neither adds requests nor restarts its timeout.
  Fetch start_fetch(const std::shared_ptr<const StoredFile>& file, ByteRange range);
  Task<Result<ByteChain>> read_stored_range(std::shared_ptr<const StoredFile> file, ByteRange range,
                                            const FetchWaiter& waiter);

  Runtime& runtime_;
  /// By the part's content hash and the file's path.
  std::multimap<std::pair<Hash, std::string>, Fetch> fetches_;
};

}  // namespace blobpool::filesystem
