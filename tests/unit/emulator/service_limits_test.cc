#include "emulator/service_limits.h"

#include <gmock/gmock.h>

namespace blobpool::emulator {
namespace {

constexpr TimePoint kStart{1h};

TEST(ServiceLimitsTest, OnlyOverlappingConditionalWritesOfOneKeyConflict) {
  ServiceLimits limits;
  const auto admit_put = [&](const char* key, bool is_conditional, Duration offset) {
    return limits.admit_request({RequestKind::put, "", {key}, is_conditional}, kStart + offset,
                                70ms);
  };
  EXPECT_EQ(admit_put("a", true, 0ms), std::nullopt);
  EXPECT_EQ(admit_put("b", true, 10ms), std::nullopt);
  EXPECT_EQ(admit_put("a", false, 10ms), std::nullopt);
  EXPECT_EQ(admit_put("a", true, 69ms), kConflictStatus);
  EXPECT_EQ(admit_put("a", true, 70ms), std::nullopt);
  EXPECT_EQ(limits.get_refusal_counts().conflict_count, 1);
}

int count_admitted(ServiceLimits& limits, RequestKind kind, const char* key, Duration offset = {}) {
  int count = 0;
  while (!limits.admit_request({kind, "", {key}}, kStart + offset, {})) ++count;
  return count;
}

TEST(ServiceLimitsTest, EachPartitionHasAReadAndAWriteRate) {
  ServiceLimits limits;
  for (const char* key : {"pool/pool/state", "pool/heads/a", "pool/logs/a/1/b", "pool/blobs/0/1/a",
                          "pool/blobs/f/1/a", "a/b/heads/a", "heads/a"}) {
    EXPECT_EQ(count_admitted(limits, RequestKind::put, key), 3500) << key;
    EXPECT_EQ(count_admitted(limits, RequestKind::get, key), 5500) << key;
  }
  EXPECT_EQ(count_admitted(limits, RequestKind::put, "pool/logs/b/2/c"), 0);
  EXPECT_EQ(count_admitted(limits, RequestKind::put, "pool/blobs/0/2/b", 500ms), 1750);
}

TEST(ServiceLimitsTest, BatchDeleteIsAdmittedAndThenChargedPerKey) {
  ServiceLimits limits;
  const RequestInfo batch{RequestKind::remove, "", std::vector<std::string>(1000, "blobs/0/1/a")};
  for (int index = 0; index < 4; ++index) EXPECT_FALSE(limits.admit_request(batch, kStart, {}));
  EXPECT_EQ(limits.admit_request(batch, kStart, {}), kSlowDownStatus);
  EXPECT_EQ(count_admitted(limits, RequestKind::put, "blobs/0/2/b", 1s), 3000);
}

}  // namespace
}  // namespace blobpool::emulator
