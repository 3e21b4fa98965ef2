#include "clickhouse/agent/replica_loads.h"

#include "base/errors.h"

namespace blobpool::clickhouse {
namespace {

// A small table's prefetch takes two round trips to the store, so many must overlap.
constexpr std::size_t kMaxSmallLoadCount = 256;
constexpr std::size_t kMaxSmallPartCount = 4000;

}  // namespace

ReplicaLoads::ReplicaLoads(Runtime& runtime)
    : runtime_(runtime), queue_(kMaxSmallLoadCount, kMaxSmallPartCount) {}

Task<> ReplicaLoads::wait_for_admission(std::string pool_table, std::size_t part_count) {
  const Future<bool> is_admitted(runtime_);
  const bool is_new = waiting_loads_.try_emplace(pool_table, part_count, is_admitted).second;
  BLOBPOOL_ASSERT(is_new);
  queue_.add_load(pool_table, {.part_count = part_count});
  // The other loads of the same event join the queue first.
  co_await runtime_.sleep_for(0s);
  admit_loads();
  co_await is_admitted.wait();
}

void ReplicaLoads::end_load(const std::string& pool_table) {
  BLOBPOOL_ASSERT(!waiting_loads_.contains(pool_table));
  queue_.remove_load(pool_table);
  admit_loads();
}

void ReplicaLoads::prioritize_load(const std::string& pool_table) {
  if (const auto load = waiting_loads_.find(pool_table); load != waiting_loads_.end())
    queue_.add_load(pool_table, {.is_unrequested = false, .part_count = load->second.part_count});
}

void ReplicaLoads::admit_loads() {
  for (const std::string& pool_table : queue_.admit_loads())
    waiting_loads_.extract(pool_table).mapped().is_admitted.set_value(true);
}

}  // namespace blobpool::clickhouse
