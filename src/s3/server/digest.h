#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace blobpool::s3 {

/// The NAME of each supported x-amz-checksum-NAME header.
inline constexpr std::array<std::string_view, 7> kChecksumAlgorithms = {
    "crc32", "crc32c", "crc64nvme", "md5", "sha1", "sha256", "sha512"};

inline bool is_crc(std::string_view algorithm) { return algorithm.starts_with("crc"); }

inline constexpr std::string_view kChecksumPrefix = "x-amz-checksum-";

inline std::string make_checksum_header(std::string_view algorithm) {
  return std::string(kChecksumPrefix).append(algorithm);
}

/// An incremental checksum or cryptographic hash.
class Digest {
 public:
  /// `algorithm` is one of kChecksumAlgorithms.
  static std::unique_ptr<Digest> create(std::string_view algorithm);
  virtual ~Digest() = default;

  virtual void update(std::string_view bytes) = 0;
  /// As update() with `size` bytes whose finish() value is `crc`. Requires is_crc().
  virtual void append_crc(std::string_view crc, std::uint64_t size) = 0;
  /// Returns the binary value; a CRC is big-endian. Call it once.
  virtual std::string finish() = 0;
};

}  // namespace blobpool::s3
