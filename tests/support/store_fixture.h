#pragma once

#include <list>
#include <string>

#include "emulator/simulated_store.h"
#include "support/virtual_time.h"

namespace blobpool::testing {

/// An in-process bucket in virtual time, and a client of it on the main runtime:
///
///     StoreFixture fixture;
///     fixture.bucket.add_fault({.kind = emulator::FaultKind::throttle, .duration = 40s});
///     auto reply = fixture.time.run(fixture.store.get_object({"key"}, {}));
///
/// Call time.stop() before destroying other objects that the runtimes' tasks use.
struct StoreFixture {
  explicit StoreFixture(std::uint64_t seed = 1,
                        const emulator::SimulatedBucketOptions& options = {})
      : time(seed), bucket(time.add_runtime(), options) {}
  ~StoreFixture() { time.stop(); }

  /// Adds the client of another process, which runs on `client_runtime`.
  emulator::SimulatedStore& add_store(Runtime& client_runtime, std::string access_key) {
    return other_stores.emplace_back(client_runtime, bucket, std::move(access_key));
  }

  VirtualTime time;
  Runtime& runtime = time.get_runtime();
  emulator::SimulatedBucket bucket;
  emulator::SimulatedStore store{runtime, bucket, "main"};
  std::list<emulator::SimulatedStore> other_stores;
};

}  // namespace blobpool::testing
