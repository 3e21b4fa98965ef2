#include "base/buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

#include "blobpool/bytes.h"

namespace blobpool {
namespace {

TEST(BufferPoolTest, ReusesLargeBufferOnlyAfterItsRelease) {
  constexpr std::size_t kSize = 1'000'000;
  std::shared_ptr<char> first = allocate_buffer(kSize);
  const std::shared_ptr<char> second = allocate_buffer(kSize);
  const char* const address = first.get();
  EXPECT_NE(second.get(), address);
  first.get()[kSize - 1] = 'x';

  first.reset();
  const std::shared_ptr<char> reused = allocate_buffer(kSize + 1);

  EXPECT_EQ(reused.get(), address);
  EXPECT_EQ(reused.get()[kSize - 1], 'x');
}

TEST(BufferPoolTest, EvictedBufferLosesItsPagesAndKeepsItsAddress) {
  std::shared_ptr<char> evicted = allocate_buffer(kMiB);
  const std::shared_ptr<char> neighbour = allocate_buffer(kMiB);
  const char* const address = evicted.get();
  std::ranges::fill(std::span(evicted.get(), kMiB), 'x');
  std::ranges::fill(std::span(neighbour.get(), kMiB), 'y');

  evicted.reset();
  release_free_memory();
  const std::shared_ptr<char> reused = allocate_buffer(kMiB);

  EXPECT_EQ(reused.get(), address);
  EXPECT_EQ(std::ranges::count(std::span(reused.get(), kMiB), '\0'), kMiB);
  EXPECT_EQ(std::ranges::count(std::span(neighbour.get(), kMiB), 'y'), kMiB);
}

TEST(BufferPoolTest, BuffersOfEverySizeClassDoNotOverlap) {
  std::vector<std::pair<std::shared_ptr<char>, std::size_t>> buffers;
  for (std::size_t size = 100'000; size < 10'000'000; size += size / 9) {
    const auto& [buffer, _] = buffers.emplace_back(allocate_buffer(size), size);
    std::ranges::fill(std::span(buffer.get(), size), static_cast<char>(size));
  }
  for (const auto& [buffer, size] : buffers) {
    EXPECT_EQ(std::ranges::count(std::span(buffer.get(), size), static_cast<char>(size)), size);
  }
}

}  // namespace
}  // namespace blobpool
