#include "s3/signature.h"

#include <gmock/gmock.h>

#include "base/hashing.h"

namespace blobpool::s3 {
namespace {

using std::chrono::year;
using ::testing::EndsWith;

// The expected signatures are those of the examples in the Amazon S3 API reference.
constexpr std::string_view kExampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";

std::string sign_example(http::ClientRequest request) {
  request.headers.add("Host", "examplebucket.s3.amazonaws.com");
  const WallTime time = std::chrono::sys_days(year(2013) / 5 / 24);
  EXPECT_TRUE(add_signature(request, {"example", std::string(kExampleSecret)}, "us-east-1", time,
                            compute_hash(std::string_view()).to_hex()));
  return std::string(request.headers.find("Authorization").value());
}

TEST(SignatureTest, SignsRangeRequest) {
  EXPECT_THAT(sign_example({.target = "/test.txt", .headers = {{"Range", " bytes=0-9 "}}}),
              EndsWith("f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
}

TEST(SignatureTest, SortsParametersAndCompletesEmptyOnes) {
  EXPECT_THAT(sign_example({.target = "/?prefix=J&max-keys=2"}),
              EndsWith("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
  EXPECT_THAT(sign_example({.target = "/?lifecycle"}),
              EndsWith("fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543"));
}

TEST(SignatureTest, SignsChunk) {
  const Signer signer(kExampleSecret, "20130524T000000Z", "us-east-1");
  EXPECT_EQ(signer.sign_chunk("4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
                              compute_hash(std::string(64 * kKiB, 'a'))),
            "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648");
}

}  // namespace
}  // namespace blobpool::s3
