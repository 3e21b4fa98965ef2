#pragma once

#include "member/host.h"
#include "pool/pool.h"
#include "store/scheduler/request_scheduler.h"

namespace blobpool {

/// The store of a command that runs without a member. It refuses every write to a pool of an
/// earlier format version, whose members could not read the written object, and every read of the
/// catalog that such a pool lacks.
class CommandStore final : public ObjectStore {
 public:
  explicit CommandStore(Host& host)
      : host_(host), scheduler_(RequestScheduler::create(host.get_runtime(), host.get_store())) {}

  Task<Result<std::unique_ptr<Pool>>> open_pool(TimePoint deadline);

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override;
  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override {
    return scheduler_->list_objects(std::move(request), options);
  }
  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override;
  Task<Result<DeleteReply>> delete_objects(std::vector<std::string> keys,
                                           RequestOptions options) override;
  [[nodiscard]] bool rejects_overlapping_writes() const override {
    return scheduler_->rejects_overlapping_writes();
  }

 private:
  Host& host_;
  std::unique_ptr<RequestScheduler> scheduler_;
  Status write_access_;
};

}  // namespace blobpool
