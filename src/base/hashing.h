#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "blobpool/bytes.h"
#include "blobpool/hash.h"

struct evp_md_ctx_st;

namespace blobpool {

/// Incremental SHA-256.
class Hasher {
 public:
  Hasher();
  void update(std::string_view bytes);
  void update(const ByteChain& chain);
  /// Returns the digest and resets the hasher.
  Hash finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

Hash compute_hash(std::string_view bytes);
Hash compute_hash(const ByteChain& chain);
Hash compute_hmac(std::string_view key, std::string_view message);

/// XXH3-64: detects corruption, not tampering.
std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed = 0);

/// Compares secrets in time that does not depend on their content.
bool are_secrets_equal(std::string_view left, std::string_view right);

}  // namespace blobpool
