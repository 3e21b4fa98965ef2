#pragma once

#include "simulation/model/pool_history.h"
#include "store/object_store.h"

namespace blobpool::simulation {

/// Forwards to a process's store, and records in `history` which heads it has read after their
/// lease.
class ObservedStore final : public ObjectStore {
 public:
  ObservedStore(ObjectStore& store, ProcessHistory& history, Duration lease_ttl)
      : store_(store), history_(history), lease_ttl_(lease_ttl) {}

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override;
  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    return store_.put_object(std::move(request), options);
  }
  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override {
    return store_.list_objects(std::move(request), options);
  }
  Task<Result<DeleteReply>> delete_objects(std::vector<std::string> keys,
                                           RequestOptions options) override {
    return store_.delete_objects(std::move(keys), options);
  }

 private:
  ObjectStore& store_;
  ProcessHistory& history_;
  Duration lease_ttl_;
  /// The Date of the newest intact reply, by head key.
  std::map<std::string, WallTime> dates_;
};

}  // namespace blobpool::simulation
