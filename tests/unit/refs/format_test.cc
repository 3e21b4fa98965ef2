#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>

#include "base/hashing.h"
#include "format/envelope.h"
#include "format/log.h"
#include "refs/head/head_store.h"
#include "support/store_fixture.h"

namespace blobpool {
namespace {

TEST(EnvelopeTest, EveryFlippedBitAndTruncationIsCorrupt) {
  const Bytes object = seal_envelope(ObjectType::head, "payload", Compression::zstd);
  EXPECT_EQ(open_envelope(ObjectType::head, object), Bytes("payload"));
  for (std::size_t index = 0; index < object.size(); ++index) {
    std::string damaged(object.get_view());
    damaged[index] ^= 1;
    EXPECT_TRUE(has_error(open_envelope(ObjectType::head, Bytes(damaged)), ErrorCode::corrupt));
    EXPECT_TRUE(
        has_error(open_envelope(ObjectType::head, object.get_slice(0, index)), ErrorCode::corrupt));
  }
}

Bytes make_object_of_version(char version) {
  std::string object(seal_envelope(ObjectType::head, "payload").get_view());
  object[4] = version;
  const std::size_t checked_size = object.size() - 8;
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&object[checked_size]),
                                  compute_checksum(object.substr(0, checked_size)));
  return Bytes(object);
}

TEST(EnvelopeTest, WritesVersion3AndReadsEarlierVersions) {
  EXPECT_EQ(seal_envelope(ObjectType::head, "payload"), make_object_of_version(3));
  EXPECT_EQ(open_envelope(ObjectType::head, make_object_of_version(2)), Bytes("payload"));
  EXPECT_EQ(open_envelope(ObjectType::head, make_object_of_version(1)), Bytes("payload"));
}

TEST(EnvelopeTest, NewerFormatVersionIsRefusedByName) {
  const Result<Bytes> result = open_envelope(ObjectType::head, make_object_of_version(4));
  ASSERT_TRUE(has_error(result, ErrorCode::unsupported));
  EXPECT_THAT(result.error().message, ::testing::HasSubstr("format_version=4"));
}

TEST(KeysTest, ContentKeyParsesOnlyInItsCanonicalForm) {
  const BlobKey key{42, compute_hash("content")};
  EXPECT_EQ(parse_content_key(make_blob_key(key)), key);
  EXPECT_EQ(parse_content_key("blobs/e/42/" + key.hash.to_hex()), std::nullopt);
  EXPECT_EQ(parse_content_key("blobs/notes.txt"), std::nullopt);
}

struct LateWriteTest : ::testing::Test {
  /// Stores a head with one unconfirmed batch, and returns its presumed sequence.
  Sequence write_head(Duration lateness, std::string location) {
    const WallTime now = fixture.bucket.get_runtime().get_wall_time();
    const Head head{.location = std::move(location),
                    .commit_deadline = std::chrono::floor<WallTime::duration>(now - lateness),
                    .confirmed_sequence = 1,
                    .log = {{1, 1}, {2, 2}}};
    fixture.bucket.put_body(make_head_key({}), encode_head(head));
    return fixture.time.run(read_head(pool, {}, {}))->get_presumed_head().get_sequence();
  }

  testing::StoreFixture fixture;
  Pool pool{fixture.runtime, fixture.store, "here", {}, {}};
};

TEST_F(LateWriteTest, BatchIsVoidUnlessItsStampProvesItTimely) {
  EXPECT_EQ(write_head(-2s, "here"), 2);
  EXPECT_EQ(write_head(0s, "here"), 1);
  EXPECT_EQ(write_head(15min, "here"), 1);
}

TEST_F(LateWriteTest, BatchOfCopiedOrRestoredHeadStands) {
  EXPECT_EQ(write_head(15min, "elsewhere"), 2);
  EXPECT_EQ(write_head(2h, "here"), 2);
}

}  // namespace
}  // namespace blobpool
