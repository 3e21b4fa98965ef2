#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/concurrency.h"
#include "blobpool/part_feed.h"

namespace blobpool::clickhouse {

/// Reads, verifies and caches the files with which ClickHouse loads parts. The smallest request is
/// served first, so a new part or a small table does not wait for the load of a large table.
class PartPrefetcher {
 public:
  explicit PartPrefetcher(Runtime& runtime) : runtime_(runtime) {}

  /// Fails with the first error.
  Task<Status> prefetch_entries(std::vector<std::shared_ptr<PartHandle>> entries);

 private:
  struct Request {
    std::vector<std::shared_ptr<PartHandle>> entries;
    Future<Status> result;
    std::size_t started_count = 0;
    std::size_t completed_count = 0;
  };

  Task<> run_worker();

  Runtime& runtime_;
  /// Those with an entry that is not started, by their size.
  std::multimap<std::size_t, std::shared_ptr<Request>> requests_;
  std::size_t worker_count_ = 0;
};

}  // namespace blobpool::clickhouse
