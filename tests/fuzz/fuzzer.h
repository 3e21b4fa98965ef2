#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

// Include this once in each libFuzzer target.

namespace blobpool {

/// Defined by the target. It must not crash, hang or fail an assertion, whatever the input.
void fuzz_input(std::string_view input);

}  // namespace blobpool

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  blobpool::fuzz_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
