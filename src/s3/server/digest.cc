#include "s3/server/digest.h"

#include <aws/checksums/checksums.h>
#include <aws/checksums/crc.h>
#include <openssl/evp.h>

#include <bit>
#include <mutex>

#include "base/errors.h"

namespace blobpool::s3 {
namespace {

template <typename Value>
class CrcDigest final : public Digest {
 public:
  using Function = Value (*)(const std::uint8_t*, std::size_t, Value);
  using Combiner = Value (*)(Value, Value, std::uint64_t);

  CrcDigest(Function function, Combiner combine) : function_(function), combine_(combine) {
    static std::once_flag is_initialized;
    std::call_once(is_initialized, aws_checksums_library_init, aws_default_allocator());
  }

  void update(std::string_view bytes) override {
    value_ = function_(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size(), value_);
  }
  void append_crc(std::string_view crc, std::uint64_t size) override {
    Value appended = 0;
    for (const unsigned char byte : crc) appended = (appended << 8U) | byte;
    value_ = combine_(value_, appended, size);
  }
  std::string finish() override {
    static_assert(std::endian::native == std::endian::little);
    const auto bytes = std::bit_cast<std::array<char, sizeof(Value)>>(std::byteswap(value_));
    return {bytes.begin(), bytes.end()};
  }

 private:
  Function function_;
  Combiner combine_;
  Value value_ = 0;
};

class OpenSslDigest final : public Digest {
 public:
  explicit OpenSslDigest(std::string_view algorithm) {
    const EVP_MD* type = EVP_get_digestbyname(std::string(algorithm).c_str());
    BLOBPOOL_ASSERT(EVP_DigestInit_ex(context_.get(), type, nullptr) == 1);
  }

  void update(std::string_view bytes) override {
    BLOBPOOL_ASSERT(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  }
  void append_crc(std::string_view /*crc*/, std::uint64_t /*size*/) override {
    BLOBPOOL_ASSERT(false);
  }
  std::string finish() override {
    std::array<unsigned char, EVP_MAX_MD_SIZE> value{};
    unsigned int size = 0;
    BLOBPOOL_ASSERT(EVP_DigestFinal_ex(context_.get(), value.data(), &size) == 1);
    return {value.begin(), value.begin() + size};
  }

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

}  // namespace

std::unique_ptr<Digest> Digest::create(std::string_view algorithm) {
  using Crc32 = CrcDigest<std::uint32_t>;
  using Crc64 = CrcDigest<std::uint64_t>;
  if (algorithm == "crc32")
    return std::make_unique<Crc32>(aws_checksums_crc32_ex, aws_checksums_crc32_combine);
  if (algorithm == "crc32c")
    return std::make_unique<Crc32>(aws_checksums_crc32c_ex, aws_checksums_crc32c_combine);
  if (algorithm == "crc64nvme")
    return std::make_unique<Crc64>(aws_checksums_crc64nvme_ex, aws_checksums_crc64nvme_combine);
  return std::make_unique<OpenSslDigest>(algorithm);
}

}  // namespace blobpool::s3
