#pragma once

#include <atomic>

#include "emulator/fault_engine.h"
#include "emulator/request_statistics.h"
#include "emulator/server/options.h"
#include "emulator/server/storage.h"

namespace blobpool::emulator {

/// Real time on the caller's executor. Thread-safe.
class SystemTimer final : public Timer {
 public:
  [[nodiscard]] TimePoint get_time() const override;
  /// Throws RuntimeStopped soon after cancel_sleeps().
  Task<> sleep_until(TimePoint time) override;
  void cancel_sleeps() { is_cancelled_ = true; }

 private:
  std::atomic<bool> is_cancelled_ = false;
};

/// What the requests of one emulator share. Each member is thread-safe.
struct EmulatorState {
  explicit EmulatorState(EmulatorOptions emulator_options) : options(std::move(emulator_options)) {}

  const EmulatorOptions options;
  Storage storage{options.bucket};
  s3::Service service{options.etag_mode};
  FaultEngine faults{options.latency, options.seed};
  RequestStatistics statistics;
  SystemTimer timer;
};

}  // namespace blobpool::emulator
