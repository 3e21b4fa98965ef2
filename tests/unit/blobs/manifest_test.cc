#include <gtest/gtest.h>

#include <ranges>

#include "base/hashing.h"
#include "blob_fixture.h"
#include "blobs/checksums.h"

namespace blobpool {
namespace {

constexpr std::uint32_t kManifestOffset = 1000;

ManifestId make_id(const Bytes& encoded, std::uint32_t offset = kManifestOffset) {
  const auto length = static_cast<std::uint32_t>(encoded.size());
  return {{7, compute_hash("own blob")},
          offset,
          length,
          offset + length,
          compute_checksum(encoded.get_view())};
}

Manifest make_manifest() {
  const Chunk local{compute_hash("local"), 30, {.offset = 10}, {1}};
  const Chunk remote{compute_hash("remote"), 50, {{3, compute_hash("blob")}, 20, 70}, {2}};
  return {{{"a", 80, {local, remote}}, {"b", 0, {}}}};
}

TEST(ManifestTest, ResolvesLocalChunksRelativeToTheManifest) {
  Manifest expected = make_manifest();
  const Bytes encoded = encode_manifest(expected);
  const ManifestId id = make_id(encoded);
  expected.files[0].chunks[0].location = {id.blob, kManifestOffset - 30, id.blob_size};

  EXPECT_EQ(decode_manifest(id, encoded), expected);
}

TEST(ManifestTest, RejectsEveryChangedByte) {
  const Bytes encoded = encode_manifest(make_manifest());
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    std::string damaged(encoded.get_view());
    damaged[index] ^= 1;
    EXPECT_TRUE(has_error(decode_manifest(make_id(encoded), Bytes(damaged)), ErrorCode::corrupt));
  }
}

TEST(ManifestTest, RejectsChunkOutsideItsBlob) {
  Manifest manifest = make_manifest();
  const Bytes valid = encode_manifest(manifest);
  EXPECT_TRUE(has_error(decode_manifest(make_id(valid, 39), valid), ErrorCode::corrupt));
  ++manifest.files[0].chunks[1].location.offset;
  const Bytes invalid = encode_manifest(manifest);
  EXPECT_TRUE(has_error(decode_manifest(make_id(invalid), invalid), ErrorCode::corrupt));
}

TEST(ChecksumTest, MatchesTheCheckValueOfCrc32cAcrossSegments) {
  ByteChain content(Bytes("1234"));
  content.append(Bytes("56789"));
  EXPECT_EQ(compute_crc32c("123456789"), 0xE3069283);
  EXPECT_EQ(digest_chunk(content).block_checksums, std::vector<std::uint32_t>{0xE3069283});
  EXPECT_EQ(digest_chunk(content).hash, compute_hash("123456789"));
}

TEST(ChecksumTest, ChunksOfAnySizeAndSegmentationMatchTheirSeparateDigests) {
  SeededRandomGenerator random(1);
  const auto draw_size = [&] { return 1 + random.generate_below(4U << random.generate_below(17)); };
  const Bytes source(testing::generate_content(kMiB, 1));
  for (int round = 0; round < 200; ++round) {
    std::vector<ByteChain> contents(1 + random.generate_below(5));
    for (ByteChain& content : contents) {
      for (auto count = 1 + random.generate_below(6); count > 0; --count) {
        content.append(source.get_slice(random.generate_below(source.size()), draw_size()));
      }
    }
    const std::vector<Chunk> chunks = digest_chunks(contents);
    for (const auto& [content, chunk] : std::views::zip(contents, chunks)) {
      EXPECT_EQ(chunk.hash, compute_hash(content));
      const BlockRun blocks = BlockRun::cover_range(chunk, {0, content.size()});
      EXPECT_TRUE(blocks.verify_content(content.flatten().get_view()));
    }
  }
}

TEST(ChecksumTest, BlockChecksumsCombineToTheChecksumOfTheChunk) {
  std::string content;
  for (int index = 0; content.size() < 200'000; ++index) content += std::to_string(index);
  EXPECT_EQ(combine_block_checksums(digest_chunk(Bytes(content))), compute_crc32c(content));
}

}  // namespace
}  // namespace blobpool
