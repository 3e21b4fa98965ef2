#include "base/retry.h"
#include "blobpool/backup.h"
#include "maintenance/backup/backup.h"
#include "member/command_store.h"
#include "s3/client/aws_environment.h"
#include "s3/client/bucket_address.h"
#include "store/scheduler/request_scheduler.h"

namespace blobpool {
namespace {

/// Empty unless both pools are in one store.
Result<std::string> find_copy_source_prefix(const StoreOptions& source,
                                            const StoreOptions& target) {
  ASSIGN_OR_RETURN(const StoreOptions source_options, s3::apply_aws_environment(source));
  ASSIGN_OR_RETURN(const StoreOptions target_options, s3::apply_aws_environment(target));
  if (source_options.endpoint != target_options.endpoint) return "";
  ASSIGN_OR_RETURN(const s3::BucketAddress address, s3::resolve_bucket_address(source_options));
  return fmt::format("{}/{}", address.bucket, address.key_prefix);
}

}  // namespace

Result<BackupReport> back_up_pool(const StoreOptions& source, const StoreOptions& target,
                                  const ProgressObserver& observe_progress) {
  ASSIGN_OR_RETURN(const std::string copy_source_prefix, find_copy_source_prefix(source, target));
  ASSIGN_OR_RETURN(const std::unique_ptr<Host> host, Host::create(source));
  ASSIGN_OR_RETURN(const auto target_store, S3Store::create(host->get_io_threads(), target));
  std::unique_ptr<CommandStore> source_store;
  std::unique_ptr<RequestScheduler> target_scheduler;
  Result<BackupReport> report = host->run([&]() -> Task<Result<BackupReport>> {
    Runtime& runtime = host->get_runtime();
    source_store = std::make_unique<CommandStore>(*host);
    target_scheduler = RequestScheduler::create(runtime, *target_store);
    const TimePoint deadline = runtime.get_time() + kCommandOpenTimeout;
    CO_ASSIGN_OR_RETURN(const auto pool, co_await source_store->open_pool(deadline));
    CO_RETURN_IF_ERROR(co_await retry_operation(runtime, {.deadline = deadline}, [&] {
      return target_store->check_bucket_settings(deadline);
    }));
    co_return co_await gc::back_up_pool(
        *pool, CollectorTuning(),
        {*target_scheduler, target_store->get_location(), copy_source_prefix}, observe_progress);
  });
  target_store->close();
  host->stop();
  return report;
}

}  // namespace blobpool
