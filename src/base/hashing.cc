#include "base/hashing.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <xxhash.h>

#include <cstring>

#include "base/errors.h"

namespace blobpool {
namespace {

// EVP_sha256() would repeat the provider look-up, under a lock, for every digest.
const EVP_MD* get_sha256() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

}  // namespace

std::optional<Hash> Hash::parse_binary(std::string_view binary) {
  if (binary.size() != kSize) return std::nullopt;
  Hash hash;
  std::memcpy(hash.bytes.data(), binary.data(), kSize);
  return hash;
}

std::optional<Hash> Hash::parse_hex(std::string_view hex) {
  std::string binary;
  if (!absl::HexStringToBytes(hex, &binary)) return std::nullopt;
  return parse_binary(binary);
}

std::string Hash::to_hex() const { return absl::BytesToHexString(get_view()); }

Hasher::Hasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  BLOBPOOL_ASSERT(EVP_DigestInit_ex2(context_.get(), get_sha256(), nullptr) == 1);
}

void Hasher::update(std::string_view bytes) {
  BLOBPOOL_ASSERT(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

void Hasher::update(const ByteChain& chain) {
  for (const Bytes& segment : chain.get_segments()) update(segment.get_view());
}

Hash Hasher::finish() {
  Hash hash;
  BLOBPOOL_ASSERT(EVP_DigestFinal_ex(context_.get(), hash.bytes.data(), nullptr) == 1);
  BLOBPOOL_ASSERT(EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1);
  return hash;
}

Hash compute_hash(std::string_view bytes) {
  Hasher hasher;
  hasher.update(bytes);
  return hasher.finish();
}

Hash compute_hash(const ByteChain& chain) {
  Hasher hasher;
  hasher.update(chain);
  return hasher.finish();
}

Hash compute_hmac(std::string_view key, std::string_view message) {
  Hash hash;
  BLOBPOOL_ASSERT(HMAC(get_sha256(), key.data(), static_cast<int>(key.size()),
                       reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                       hash.bytes.data(), nullptr) != nullptr);
  return hash;
}

std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace blobpool
