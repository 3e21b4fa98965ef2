#include "base/crc32c.h"

#include <absl/crc/crc32c.h>
#include <isa-l/crc.h>

namespace blobpool {

std::uint32_t extend_crc32c(std::uint32_t checksum, std::string_view bytes) {
  // ISA-L does not modify the buffer, and leaves both inversions to the caller.
  auto* buffer = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(buffer, static_cast<int>(bytes.size()), ~checksum);
}

std::uint32_t compute_crc32c(std::string_view content) { return extend_crc32c(0, content); }

std::uint32_t concatenate_crc32c(std::uint32_t first, std::uint32_t second,
                                 std::size_t second_size) {
  return static_cast<std::uint32_t>(
      absl::ConcatCrc32c(absl::crc32c_t{first}, absl::crc32c_t{second}, second_size));
}

}  // namespace blobpool
