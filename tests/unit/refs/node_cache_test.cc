#include "refs/runs/node_cache.h"

#include <gtest/gtest.h>

#include "refs_fixture.h"

namespace blobpool {
namespace {

TEST(NodeCacheTest, FindsAnEvictedPackOnlyWhileItIsInUse) {
  RefsFixture fixture;
  NodeCache cache(*fixture.pool, /*capacity=*/2 * kKiB);
  const auto make_key = [](int index) {
    return ContentKey{1, compute_hash(std::to_string(index))};
  };
  const Bytes payload(std::string(kKiB, 'p'));
  std::shared_ptr<NodePack> pack = cache.add_pack(make_key(0), payload);
  for (int index = 1; index < 100; ++index) cache.add_pack(make_key(index), payload);
  EXPECT_EQ(cache.find_pack(make_key(0)), pack);
  pack.reset();
  EXPECT_EQ(cache.find_pack(make_key(0)), nullptr);
  EXPECT_LE(cache.get_size(), cache.get_capacity());
}

}  // namespace
}  // namespace blobpool
