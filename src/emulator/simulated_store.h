#pragma once

#include <string>

#include "emulator/simulated_bucket.h"

namespace blobpool::emulator {

/// One process's connection to a SimulatedBucket. A request that was sent continues after its
/// deadline, after `runtime` has stopped, and after this object is destroyed.
class SimulatedStore final : public ObjectStore {
 public:
  /// `runtime` is the client's: deadlines and StoreDate::sent_at are on its clock.
  SimulatedStore(Runtime& runtime, SimulatedBucket& bucket, std::string access_key)
      : runtime_(runtime), bucket_(bucket), access_key_(std::move(access_key)) {}

  /// While it is set, new calls fail with `storage_unavailable` and send nothing.
  void set_connection_refused(bool is_refused) { is_connection_refused_ = is_refused; }

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override;
  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override;
  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override;
  Task<Result<DeleteReply>> delete_objects(std::vector<std::string> keys,
                                           RequestOptions options) override;

 private:
  template <typename Reply, typename Request>
  using Handler = Task<Result<Reply>> (SimulatedBucket::*)(SimulatedBucket::Caller, Request);

  template <typename Reply, typename Request>
  Task<Result<Reply>> send_request(Handler<Reply, Request> handler, Request request, bool is_write,
                                   TimePoint deadline);

  Runtime& runtime_;
  SimulatedBucket& bucket_;
  std::string access_key_;
  bool is_connection_refused_ = false;
};

}  // namespace blobpool::emulator
