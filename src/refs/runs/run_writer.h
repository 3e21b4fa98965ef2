#pragma once

#include "refs/limits.h"
#include "refs/runs/node_cache.h"

namespace blobpool {

/// Writes runs, one after the other, into packs of one generation, which it also caches.
///
/// Indexes and leaves go to separate packs, so that a few requests load the indexes of all tables.
class RunWriter {
 public:
  RunWriter(NodeCache& cache, Generation generation, const LogLimits& limits,
            RequestOptions options)
      : cache_(cache), generation_(generation), limits_(limits), options_(options) {}

  /// `records` are consolidated, and follow those of the previous call.
  Task<Status> add_records(std::vector<RefRecord> records);
  /// Appends the run to `table`, unless it is empty. It is unreadable until finish().
  void end_run(StoredTable& table);
  /// Uploads the remaining packs, and completes the new runs, which `directory` must contain.
  Task<Status> finish(TableDirectory& directory);

 private:
  struct Pack {
    std::string payload;
    /// Set by the upload.
    std::optional<ContentKey> key;
    std::uint32_t size = 0;
  };

  /// The range has a `pack_size` of 0, and the pack's index in place of its generation.
  NodeRange append_node(std::optional<std::size_t>& pack_index, const Bytes& node);
  Task<Status> upload_full_packs();

  NodeCache& cache_;
  Generation generation_;
  LogLimits limits_;
  RequestOptions options_;
  std::vector<Pack> packs_;
  std::optional<std::size_t> leaf_pack_index_;
  std::optional<std::size_t> index_pack_index_;
  std::vector<std::size_t> full_pack_indexes_;
  RefRun run_;
  RunIndex index_;
};

}  // namespace blobpool
