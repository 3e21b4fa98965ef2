#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "emulator/bucket.h"
#include "emulator/fault_engine.h"
#include "emulator/request_statistics.h"
#include "store/object_store.h"

namespace blobpool::emulator {

struct SimulatedBucketOptions {
  LatencyProfile latency = LatencyProfile::make_s3();
  /// Otherwise equal bodies have equal ETags, as MD5 gives on Amazon S3.
  bool has_random_etags = false;
  BucketOptions bucket;
};

struct AppliedWrite {
  std::string_view access_key;
  std::string_view key;
  /// Null for the delete of an existing key.
  std::shared_ptr<const StoredObject> object;
};

/// The server side of an in-process bucket. Its runtime is the store's clock, and executes the
/// requests of every SimulatedStore, so a request outlives its client. All runtimes must share one
/// thread, and this object must outlive the tasks of its runtime.
class SimulatedBucket final : private Timer {
 public:
  explicit SimulatedBucket(Runtime& runtime, const SimulatedBucketOptions& options = {});

  FaultId add_fault(FaultRule rule) { return faults_.add_rule(std::move(rule), get_time()); }
  void remove_fault(FaultId id) { faults_.remove_rule(id); }
  void remove_all_faults() { faults_.remove_all_rules(); }
  [[nodiscard]] std::uint64_t get_affected_count(FaultId id) const {
    return faults_.get_affected_count(id).value_or(0);
  }

  /// The requests that a fault has affected and that are not applied yet. They outlive its rule,
  /// and the delays of several rules add up.
  [[nodiscard]] std::size_t get_faulted_request_count() const { return faulted_request_count_; }

  /// Calls `observer` right after each write that a request has applied.
  void set_write_observer(std::function<void(const AppliedWrite&)> observer) {
    write_observer_ = std::move(observer);
  }
  [[nodiscard]] RequestReport get_report(std::string_view key_prefix = {}) const {
    return statistics_.get_report(key_prefix);
  }
  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }

  /// Direct access, without latency, faults, statistics or the observer.
  [[nodiscard]] Bucket& get_objects() { return bucket_; }
  [[nodiscard]] std::optional<Bytes> find_body(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> list_keys(std::string prefix = {}) const;
  void put_body(const std::string& key, const ByteChain& body);
  void delete_key(const std::string& key);

 private:
  friend class SimulatedStore;

  struct Caller {
    std::string access_key;
    /// Expires when the client's call returns, which stands for a closed connection.
    std::weak_ptr<const void> connection;
  };

  [[nodiscard]] TimePoint get_time() const override { return runtime_.get_time(); }
  Task<> sleep_until(TimePoint time) override { return runtime_.sleep_until(time); }

  Task<Result<GetReply>> serve_get(Caller caller, GetRequest request);
  Task<Result<PutReply>> serve_put(Caller caller, PutRequest request);
  Task<Result<ListReply>> serve_list(Caller caller, ListRequest request);
  Task<Result<DeleteReply>> serve_delete(Caller caller, std::vector<std::string> keys);

  /// Calls `apply` as the request's plan says. An error is the plan's, or that of `apply`.
  template <typename Reply>
  Task<Result<Reply>> execute_request(const Caller& caller, const RequestInfo& request,
                                      std::function<Result<Reply>(const RequestPlan&)> apply);
  Task<bool> transfer_bytes(const Caller& caller, const RequestPlan& plan,
                            std::uint64_t byte_count);
  Result<GetReply> apply_get(const GetRequest& request, const RequestPlan& plan) const;
  Result<PutReply> apply_put(std::string_view access_key, const PutRequest& request,
                             TimePoint arrival_time);
  StoredObject make_object(const ByteChain& body, const Hash& body_hash);

  Runtime& runtime_;
  bool has_random_etags_;
  Bucket bucket_;
  FaultEngine faults_;
  RequestStatistics statistics_;
  std::size_t faulted_request_count_ = 0;
  std::function<void(const AppliedWrite&)> write_observer_;
};

/// The error of a request that got no reply.
std::unexpected<Error> make_no_reply_error(bool is_write, std::string_view cause);

}  // namespace blobpool::emulator
