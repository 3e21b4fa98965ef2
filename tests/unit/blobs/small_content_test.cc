#include "base/concurrency.h"
#include "blob_fixture.h"

namespace blobpool::testing {
namespace {

using SmallContentTest = BlobTest;

bool set_small_content(PartUploader& uploader, const Files& files) {
  std::vector<BufferedFile> buffered;
  for (const auto& [path, content] : files) buffered.push_back({path, Bytes(content)});
  return uploader.set_small_content(buffered);
}

TEST_F(SmallContentTest, StoresTheSameBlobAsAStreamedPart) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    SeededRandomGenerator random(seed);
    Files files;
    for (std::uint64_t index = random.generate_below(7); index > 0; --index) {
      const std::size_t size = std::array{0, 1, 300, 20'000}.at(random.generate_below(4));
      files.emplace_back(fmt::format("d/{}", index), generate_content(size, index % 2));
    }
    BlobStore& store = add_store();
    const auto uploader = begin_upload(store);
    ASSERT_TRUE(set_small_content(*uploader, files));
    const UploadedPart part = fixture_.time.run(finish_upload(*uploader)).value();
    expect_stored_files(part, files);
    EXPECT_EQ(*fixture_.time.run(add_store().load_manifest(part.manifest_id)).value(),
              *part.manifest);

    BlobStore& streaming_store = add_store();
    const UploadedPart streamed = insert_part(streaming_store, files);
    EXPECT_EQ(part.manifest_id, streamed.manifest_id);
    EXPECT_EQ(part.content_hash, streamed.content_hash);
    EXPECT_EQ(store.get_statistics().deduplicated_bytes,
              streaming_store.get_statistics().deduplicated_bytes);
  }
}

TEST_F(SmallContentTest, RefusesConflictingPathsAndChunksThatNeedALookup) {
  const auto uploader = begin_upload(add_store());
  EXPECT_FALSE(set_small_content(*uploader, {{"a", "1"}, {"a", "2"}}));
  EXPECT_FALSE(set_small_content(*uploader, {{"a/b", "1"}, {"a", "2"}}));
  EXPECT_FALSE(set_small_content(*uploader, {{"a", std::string(kMinDeduplicatedChunkSize, 'x')}}));
  ASSERT_TRUE(fixture_.time.run(write_files(*uploader, {{"a", "1"}})));
  EXPECT_FALSE(set_small_content(*uploader, {{"b", "2"}}));
  expect_stored_files(fixture_.time.run(finish_upload(*uploader)).value(), {{"a", "1"}});
}

TEST_F(SmallContentTest, AnotherTableOvertakesTheBacklogOfAHotTable) {
  constexpr std::size_t kHotCount = 200;
  for (const std::size_t size : {44'000, 300'000}) {
    BlobStore& store = add_store({.memory_limit = 8 * kMiB});
    std::size_t finished_count = 0;
    const auto upload_part = [&](std::size_t index) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const auto uploader,
                          store.begin_upload(std::make_shared<FakePin>(namespace_),
                                             index < kHotCount ? "hot" : "other"));
      const Files files{{"a", generate_content(size, index)}};
      if (!set_small_content(*uploader, files)) {
        CO_RETURN_IF_ERROR(co_await write_files(*uploader, files));
      }
      CO_RETURN_IF_ERROR(co_await uploader->finish());
      if (index == kHotCount) EXPECT_LT(finished_count, kHotCount / 4) << size;
      ++finished_count;
      co_return Status();
    };
    EXPECT_TRUE(fixture_.time.run(
        run_in_parallel(fixture_.runtime, kHotCount + 1, kHotCount + 1, upload_part)));
  }
}

}  // namespace
}  // namespace blobpool::testing
