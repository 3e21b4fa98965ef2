#pragma once

#include <string>
#include <vector>

#include "gc/index/index_store.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// Finds the objects that round `generation` frees, and writes them to delete lists.
class Sweep {
 public:
  Sweep(IndexStore& store, Generation generation) : store_(store), generation_(generation) {}

  /// Exempts the blobs whose key generation is less than `bound`.
  void retain_blobs(Generation bound) { retained_bound_ = bound; }

  /// Lists the generations from `first_generation` up to the window, for blobs that `blobs` lacks.
  Task<Status> find_orphans(const IndexRun& blobs, Generation first_generation, bool is_small);
  /// Removes the blobs that have left the window from the table.
  Task<Status> remove_expired_blobs(IndexRun& blobs);
  /// Finds the log objects before the window that no head of `heads` names, or may name.
  Task<Status> find_unnamed_log_objects(const HeadSet& heads);
  /// Lists the index objects of earlier rounds, for find_unnamed_index_objects().
  Task<Status> list_index_objects();
  /// Finds the listed index objects that are not in `named_keys`.
  Task<Status> find_unnamed_index_objects(std::vector<ContentKey> named_keys);

  /// Writes the last list, and returns all.
  Task<Result<std::vector<proto::PendingDeletes>>> finish();

 private:
  struct DeadObject {
    std::string key;
    /// Absent unless it is a blob.
    std::optional<std::uint64_t> blob_size;
  };

  Task<Status> add_dead_object(DeadObject object);
  Task<Status> add_dead_blob(const BlobKey& key, std::uint64_t size);
  Task<Status> write_list();

  IndexStore& store_;
  Job& job_ = store_.get_job();
  Generation generation_;
  Generation retained_bound_ = 0;
  std::vector<ContentKey> index_keys_;
  std::vector<DeadObject> dead_objects_;
  std::vector<proto::PendingDeletes> lists_;
};

}  // namespace blobpool::gc
