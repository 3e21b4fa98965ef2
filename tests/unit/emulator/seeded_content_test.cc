#include "emulator/seeded_content.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/seeded_block.h"

namespace blobpool::emulator {
namespace {

ByteChain build_content(const std::string& upload, std::size_t piece_size) {
  SeededContentBuilder builder;
  for (std::size_t offset = 0; offset < upload.size(); offset += piece_size) {
    builder.append_bytes(Bytes(upload.substr(offset, piece_size)));
  }
  return builder.finish();
}

TEST(SeededContentTest, ReturnsExactlyTheUploadOfTruncatedAndDamagedBlocks) {
  SeededRandomGenerator random(1);
  for (int iteration = 0; iteration < 500; ++iteration) {
    std::string upload;
    for (int index = 0; index < 8; ++index) {
      const std::size_t offset = index % 3 == 0 ? random.generate_bits() % 40 : 0;
      const ByteChain block = generate_seeded_block(random.generate_bits() % 3);
      upload += block.get_slice(offset, 1 + (random.generate_bits() % 100)).flatten().get_view();
    }
    upload[random.generate_bits() % upload.size()] ^= 1;
    ASSERT_EQ(build_content(upload, 1 + (iteration % 97)).flatten().get_view(), upload);
  }
}

TEST(SeededContentTest, SharesEachPayloadWhereverTheUploadIsSplit) {
  const std::array blocks{generate_seeded_block(1), generate_seeded_block(2).get_slice(0, 1000),
                          generate_seeded_block(3)};
  std::string upload = "prefix";
  for (const ByteChain& block : blocks) upload += block.flatten().get_view();
  upload += "manifest";
  for (const std::size_t piece_size : {7, 20, 29, 30, 31, 65'536, 1'000'000}) {
    const ByteChain content = build_content(upload, piece_size);
    EXPECT_EQ(content.flatten().get_view(), upload);
    for (const ByteChain& block : blocks) {
      const Bytes& payload = block.get_segments().back();
      const auto segment = std::ranges::find(content.get_segments(), payload.data(), &Bytes::data);
      ASSERT_NE(segment, content.get_segments().end()) << piece_size;
      EXPECT_EQ(segment->size(), payload.size());
    }
  }
}

}  // namespace
}  // namespace blobpool::emulator
