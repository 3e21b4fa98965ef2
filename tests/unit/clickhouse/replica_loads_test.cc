#include "clickhouse/agent/replica_loads.h"

#include <gmock/gmock.h>

#include "support/virtual_time.h"

namespace blobpool::clickhouse {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

TEST(ReplicaLoadsTest, RequestedTableIsFirstAndThenTheSmallest) {
  testing::VirtualTime time;
  Runtime& runtime = time.get_runtime();
  ReplicaLoads loads(runtime);
  std::vector<std::size_t> admitted_sizes;
  for (const std::size_t part_count : {5000, 4000, 3000, 2000, 1000, 10}) {
    runtime.spawn([&, part_count]() -> Task<> {
      co_await loads.wait_for_admission(std::to_string(part_count), part_count);
      admitted_sizes.push_back(part_count);
    });
  }
  time.run_for(1s);
  EXPECT_THAT(admitted_sizes, UnorderedElementsAre(10, 1000, 2000));
  admitted_sizes.clear();
  loads.prioritize_load("5000");
  for (const char* table : {"1000", "2000", "5000"}) {
    loads.end_load(table);
    time.run_for(1s);
  }
  EXPECT_THAT(admitted_sizes, ElementsAre(5000, 3000, 4000));
}

}  // namespace
}  // namespace blobpool::clickhouse
