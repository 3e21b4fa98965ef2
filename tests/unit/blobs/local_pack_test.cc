#include "blob_fixture.h"

namespace blobpool::testing {
namespace {

class MemoryFile final : public LocalFile {
 public:
  explicit MemoryFile(std::string content) : content_(std::move(content)) {}

  [[nodiscard]] const std::string& get_path() const override { return path_; }
  [[nodiscard]] std::uint64_t get_size() const override { return content_.size(); }
  Task<Result<Bytes>> read_range(ByteRange range) const override {
    co_return content_.get_slice(range.offset, range.length);
  }

 private:
  std::string path_;
  Bytes content_;
};

struct LocalPackTest : BlobTest {
  static constexpr std::uint64_t kPartSize = 14UL * kChunkSize;

  /// Returns the number of its PUTs.
  std::uint64_t upload_part(std::uint64_t expected_size) {
    const std::uint64_t initial_count = get_put_count();
    const std::string content = generate_content(kPartSize, initial_count);
    const auto uploader = begin_upload(store);
    uploader->set_expected_size(expected_size);
    EXPECT_TRUE(uploader->begin_file("a"));
    EXPECT_TRUE(fixture_.time.run(
        uploader->append_local_chunk(std::make_shared<MemoryFile>(content), {0, kPartSize})));
    EXPECT_TRUE(fixture_.time.run(finish_upload(*uploader)));
    return get_put_count() - initial_count;
  }

  BlobStore& store = add_store();
};

TEST_F(LocalPackTest, InsertNeedsFewerPutsOnlyDuringSustainedMerges) {
  const std::uint64_t idle_put_count = upload_part(/*expected_size=*/0);
  for (int index = 0; index < 30; ++index) upload_part(kPartSize);

  EXPECT_LE(upload_part(/*expected_size=*/0), idle_put_count / 2);

  fixture_.time.run_for(1min);
  EXPECT_EQ(upload_part(/*expected_size=*/0), idle_put_count);
}

}  // namespace
}  // namespace blobpool::testing
