#include "s3/server/payload.h"

#include <gtest/gtest.h>

#include "http/fields.h"
#include "support/virtual_time.h"

namespace blobpool::s3 {
namespace {

constexpr std::string_view kTimestamp = "20300101T000000Z";
/// The CRC32C of "123456789".
constexpr std::string_view kTrailer = "x-amz-checksum-crc32c:4waSgw==";

class SlicedSource final : public ByteSource {
 public:
  SlicedSource(std::string content, std::size_t slice_size)
      : remainder_(std::move(content)), slice_size_(slice_size) {}

  Task<Result<Bytes>> read_next() override {
    const Bytes slice = remainder_.get_slice(0, slice_size_);
    remainder_ = remainder_.get_slice(slice.size());
    co_return slice;
  }

 private:
  Bytes remainder_;
  std::size_t slice_size_;
};

class SignedPayloadTest : public ::testing::Test {
 protected:
  [[nodiscard]] std::string encode_body() const {
    std::string body;
    std::string signature = authentication.signature;
    for (const std::string_view chunk : {"1234", "56789", ""}) {
      signature = authentication.signer.sign_chunk(signature, compute_hash(chunk));
      body += fmt::format("{:x};chunk-signature={}\r\n{}{}", chunk.size(), signature, chunk,
                          chunk.empty() ? "" : "\r\n");
    }
    signature = authentication.signer.sign_trailer(signature, fmt::format("{}\n", kTrailer));
    return fmt::format("{}{}\r\nx-amz-trailer-signature:{}\r\n\r\n", body, kTrailer, signature);
  }

  /// Returns nullopt if the payload refuses `body`.
  std::optional<std::string> decode_body(std::string body, std::size_t slice_size) {
    SlicedSource source(std::move(body), slice_size);
    const http::ServerRequest request{.headers = {{"x-amz-trailer", "x-amz-checksum-crc32c"},
                                                  {"x-amz-decoded-content-length", "9"}},
                                      .body = &source};
    const std::unique_ptr<Payload> payload =
        Payload::open(request, request.headers, authentication, true).value();
    const Result<ByteChain> content = time.run(read_all(*payload, kMiB));
    EXPECT_NE(content.has_value(), payload->get_failure().has_value());
    return content ? std::optional<std::string>(content->flatten().get_view()) : std::nullopt;
  }

  testing::VirtualTime time;
  Authentication authentication{"key", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER",
                                Signer("secret", std::string(kTimestamp), "us-east-1"), "seed"};
};

TEST_F(SignedPayloadTest, DecodesBodyInSlicesOfEverySize) {
  for (std::size_t slice_size = 1; slice_size <= encode_body().size(); ++slice_size) {
    EXPECT_EQ(decode_body(encode_body(), slice_size), "123456789");
  }
}

TEST_F(SignedPayloadTest, RefusesEveryTruncationAndChangedCharacter) {
  const std::string body = encode_body();
  // The final empty line carries no information.
  for (std::size_t offset = 0; offset + 2 < body.size(); ++offset) {
    EXPECT_EQ(decode_body(body.substr(0, offset), 7), std::nullopt) << offset;
    std::string changed = body;
    changed[offset] = changed[offset] == '1' ? '2' : '1';
    EXPECT_EQ(decode_body(changed, 7), std::nullopt) << offset;
  }
}

TEST_F(SignedPayloadTest, RefusesOverlongLine) {
  EXPECT_EQ(decode_body(std::string(kMiB, '0') + encode_body(), kMiB), std::nullopt);
}

TEST(AuthenticationTest, AcceptsTimestampOnlyWithinFifteenMinutes) {
  const WallTime signed_at = http::parse_time(kTimestampFormat, kTimestamp).value_or(WallTime());
  http::ClientRequest sent{.target = "/bucket/key", .headers = {{"Host", "localhost"}}};
  ASSERT_TRUE(add_signature(sent, {"key", "secret"}, "any-region", signed_at, kUnsignedPayload));
  const auto authenticate_at = [&](WallTime now) {
    return authenticate_request(
        {sent.method, sent.target, sent.headers}, http::parse_target(sent.target).value(),
        [](const std::string&) { return "secret"; }, now);
  };
  EXPECT_TRUE(authenticate_at(signed_at + 15min));
  EXPECT_EQ(authenticate_at(signed_at + 16min).error().code, "RequestTimeTooSkewed");
  EXPECT_EQ(authenticate_at(signed_at - 16min).error().code, "RequestTimeTooSkewed");
}

}  // namespace
}  // namespace blobpool::s3
