#pragma once

#include <cstdint>
#include <string_view>

namespace blobpool {

std::uint32_t extend_crc32c(std::uint32_t checksum, std::string_view bytes);
std::uint32_t compute_crc32c(std::string_view content);
/// Returns the CRC-32C of two byte strings in a row, from the CRC-32C of each.
std::uint32_t concatenate_crc32c(std::uint32_t first, std::uint32_t second,
                                 std::size_t second_size);

}  // namespace blobpool
