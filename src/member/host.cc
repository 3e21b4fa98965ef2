#include "member/host.h"

#include <algorithm>
#include <thread>

#include "base/stop_runtime.h"

namespace blobpool {
namespace {

// An I/O thread moves about 3 GB/s and a worker hashes 1.4 GB/s, so more would only idle.
constexpr unsigned kMaxIoThreadCount = 4;
constexpr unsigned kMaxWorkerCount = 8;
// The hashing of a large part must not hold up that of a small one.
constexpr unsigned kMinWorkerCount = 4;
// A full round of the collector keeps about this many busy.
constexpr unsigned kMaxBackgroundWorkerCount = 4;

}  // namespace

Result<std::unique_ptr<Host>> Host::create(const StoreOptions& store_options) {
  auto host = std::make_unique<Host>();
  ASSIGN_OR_RETURN(host->store_, S3Store::create(host->io_threads_, store_options));
  return host;
}

Host::Host()
    : runtime_thread_(1, "member"),
      io_threads_(std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMaxIoThreadCount),
                  "client-io"),
      workers_(std::clamp(std::thread::hardware_concurrency(), kMinWorkerCount, kMaxWorkerCount)),
      background_workers_(
          std::clamp(std::thread::hardware_concurrency() / 4, 1U, kMaxBackgroundWorkerCount)),
      clock_(make_system_clock(runtime_thread_.get_next_executor())),
      runtime_(runtime_thread_.get_next_executor(), *clock_, random_, workers_.get_executor(),
               background_workers_.get_executor()) {}

void Host::stop() {
  if (std::exchange(is_stopped_, true)) return;
  stop_runtime(runtime_, [this] {
    if (store_) store_->close();
  });
  workers_.join();
  background_workers_.join();
  runtime_thread_.stop();
  io_threads_.stop();
}

}  // namespace blobpool
