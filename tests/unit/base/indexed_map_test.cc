#include "base/indexed_map.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace blobpool {
namespace {

TEST(IndexedMapTest, CopyHasAnIndexOfItsOwn) {
  IndexedMap<int> original;
  original["c"] = 3;
  original["a"] = 1;
  original["b"] = 2;
  IndexedMap<int> copy;
  copy = original;
  copy["a"] = 4;
  copy.erase("b");
  copy.erase("absent");
  EXPECT_EQ(original.at("a"), 1);
  EXPECT_TRUE(original.contains("b"));

  original = std::move(copy);
  EXPECT_TRUE(std::ranges::equal(original, std::map<std::string, int>{{"a", 4}, {"c", 3}}));
  EXPECT_EQ(original.find("b"), original.end());
  EXPECT_EQ(original.find("c"), original.lower_bound("b"));
}

}  // namespace
}  // namespace blobpool
