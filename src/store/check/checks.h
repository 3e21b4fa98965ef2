#pragma once

#include "blobpool/store_check.h"
#include "store/delete_all_keys.h"
#include "store/s3/s3_store.h"

namespace blobpool::store_check {

/// Implements check_store().
Task<std::vector<StoreCheck>> run_checks(Runtime& runtime, S3Store& store,
                                         StoreCheckOptions options);

/// What one check uses. It bypasses the scheduler, whose hedges would change the measurements, and
/// could land after the cleanup.
struct Context {
  [[nodiscard]] RequestOptions get_options() const {
    return {.deadline = deadline, .reports_unsupported = true};
  }

  // These repeat a request after a transient error.
  [[nodiscard]] Task<Result<GetReply>> get_object(GetRequest request) const;
  [[nodiscard]] Task<Result<PutReply>> put_object(PutRequest request) const;
  /// Reads every page.
  [[nodiscard]] Task<Result<std::vector<std::string>>> list_keys(ListRequest request) const;

  Runtime& runtime;
  S3Store& store;
  /// The prefix of every key that a check writes.
  std::string directory;
  TimePoint deadline;
};

// A permanent error makes a check `failed`, and a transient one `inconclusive`.
Task<Result<StoreCheck>> check_settings(const Context& context);
Task<Result<StoreCheck>> check_permissions(const Context& context);
Task<Result<StoreCheck>> check_conditions(const Context& context);
Task<Result<StoreCheck>> check_consistency(const Context& context);
Task<Result<StoreCheck>> check_listing(const Context& context);
Task<Result<StoreCheck>> check_checksums(const Context& context);
Task<Result<StoreCheck>> measure_clocks(const Context& context);
Task<Result<StoreCheck>> measure_conflicts(const Context& context);
Task<Result<StoreCheck>> measure_commit_rate(const Context& context);
Task<Result<StoreCheck>> measure_latency(const Context& context);
Task<Result<StoreCheck>> measure_throughput(const Context& context);

}  // namespace blobpool::store_check
