// The checks of AddressSanitizer that its options or the build's flags can disable.

#include <gtest/gtest.h>
#include <sanitizer/asan_interface.h>

#include <vector>

#include "base/buffer_pool.h"
#include "blobpool/bytes.h"

#if __has_feature(address_sanitizer)

namespace blobpool {
namespace {

char read_byte(const volatile char* address) { return *address; }

TEST(AddressSanitizerDeathTest, ReportsReadOfAVectorsUnusedCapacity) {
  std::vector<char> bytes(64);
  bytes.resize(8);
  EXPECT_DEATH(read_byte(bytes.data() + 32), "container-overflow");
}

TEST(AddressSanitizerDeathTest, ReportsReadOutsideALivePooledBuffer) {
  constexpr std::size_t kSize = kMiB + 1;
  std::shared_ptr<char> buffer = allocate_buffer(kSize);
  const char* const address = buffer.get();
  EXPECT_DEATH(read_byte(address + kSize), "use-after-poison");
  buffer.reset();
  EXPECT_DEATH(read_byte(address), "use-after-poison");
}

}  // namespace
}  // namespace blobpool

#endif
