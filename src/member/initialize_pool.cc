#include "base/deadline.h"
#include "base/retry.h"
#include "blobpool/pool.h"
#include "member/host.h"
#include "pool/pool.h"
#include "store/scheduler/request_scheduler.h"
#include "store/store_probe.h"

namespace blobpool {

Result<PoolDescription> initialize_pool(const StoreOptions& store_options,
                                        const PoolSettings& settings, Duration timeout) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Host> host, Host::create(store_options));
  std::unique_ptr<RequestScheduler> scheduler;
  Result<PoolDescription> description = host->run([&]() -> Task<Result<PoolDescription>> {
    Runtime& runtime = host->get_runtime();
    S3Store& store = host->get_store();
    const TimePoint deadline = make_deadline(runtime.get_time(), timeout);
    const auto check_settings = [&] { return store.check_bucket_settings(deadline); };
    CO_ASSIGN_OR_RETURN(auto warnings,
                        co_await retry_operation(runtime, {.deadline = deadline}, check_settings));
    scheduler = RequestScheduler::create(runtime, store);
    CO_RETURN_IF_ERROR(
        co_await probe_concurrent_writes(runtime, *scheduler, {.deadline = deadline}));
    CO_ASSIGN_OR_RETURN(
        const auto pool,
        co_await Pool::initialize(runtime, *scheduler, store.get_location(), settings, deadline));
    const PoolConfig& config = pool->get_config();
    co_return PoolDescription{pool->get_location(), fmt::format("{:016x}", config.pool_id),
                              config.lease_ttl, config.gc_grace, std::move(warnings)};
  });
  host->stop();
  return description;
}

}  // namespace blobpool
