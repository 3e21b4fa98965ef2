#include <algorithm>

#include "base/hashing.h"
#include "blob_fixture.h"
#include "blobs/write/pack.h"

namespace blobpool::testing {
namespace {

using emulator::FaultKind;
using UploadTest = BlobTest;

Files make_small_part(std::uint64_t seed) {
  return {{"data.bin", generate_content(5000, seed)}, {"count.txt", "7"}, {"empty", ""}};
}

TEST_F(UploadTest, StoresSmallPartWithOnePut) {
  const UploadedPart part = insert_part(add_store(), make_small_part(1));

  EXPECT_EQ(get_put_count(), 1);
  const Bytes blob = fixture_.bucket.find_body(make_blob_key(part.manifest_id.blob)).value();
  EXPECT_EQ(compute_hash(blob.get_view()), part.manifest_id.blob.hash);
  expect_stored_files(part, make_small_part(1));
}

TEST_F(UploadTest, StoresPartWithoutFiles) {
  expect_stored_files(insert_part(add_store(), {}), {});
}

TEST_F(UploadTest, DeferredPartIsReadableWithoutRequestsOrDelay) {
  namespace_.accepts_deferred_uploads = true;
  BlobStore& store = add_store();
  const TimePoint start = fixture_.time.get_time();

  insert_part(store, make_small_part(1));
  const UploadedPart part = insert_part(store, make_small_part(2));

  expect_stored_files(part, make_small_part(2));
  EXPECT_EQ(fixture_.time.get_time(), start);
  EXPECT_EQ(get_counts().get_total_count(), 0);
}

TEST_F(UploadTest, RandomPartsReadBackAndHashIndependentlyOfSplitAndOrder) {
  SeededRandomGenerator random(1);
  for (int iteration = 0; iteration < 25; ++iteration) {
    SCOPED_TRACE(iteration);
    Files files;
    for (std::uint64_t index = random.generate_below(12); index > 0; --index) {
      // Sizes near multiples of a block or chunk, and few seeds, so that contents repeat.
      const std::size_t unit = std::array{1UZ, 1000UZ, 65536UZ, 262144UZ}.at(random() % 4);
      const std::size_t size = unit * (1 + random.generate_below(8)) + random.generate_below(3) - 1;
      files.emplace_back(fmt::format("f{}", index), generate_content(size, random() % 3));
    }
    const UploadedPart first = insert_part(add_store(), files);
    std::ranges::shuffle(files, random);
    const std::size_t piece_size = 500 + random.generate_below(2 * kChunkSize);
    const auto second = fixture_.time.run(upload_files(add_store(), files, piece_size)).value();

    EXPECT_EQ(first.content_hash, second.content_hash);
    expect_stored_files(first, files);
    expect_stored_files(second, files);
  }
}

TEST_F(UploadTest, ContentHashDistinguishesPathsAndFileBoundaries) {
  BlobStore& store = add_store();
  std::set<Hash> hashes;
  const std::vector<Files> parts{{{"a", "xy"}},
                                 {{"b", "xy"}},
                                 {{"a", "x"}, {"b", "y"}},
                                 {{"a", "y"}, {"b", "x"}},
                                 {{"a", "xy"}, {"b", ""}},
                                 {}};
  for (const Files& files : parts) hashes.insert(insert_part(store, files).content_hash);
  EXPECT_EQ(hashes.size(), parts.size());
}

TEST_F(UploadTest, RejectsDuplicatePathAndBytesWithoutFile) {
  const auto uploader = begin_upload(add_store());
  EXPECT_TRUE(has_error(fixture_.time.run(uploader->append_bytes(Bytes("x"))),
                        ErrorCode::invalid_argument));
  ASSERT_TRUE(uploader->begin_file("a"));
  EXPECT_TRUE(has_error(uploader->begin_file("a"), ErrorCode::invalid_argument));
}

TEST_F(UploadTest, RejectsPathThatIsBothFileAndDirectory) {
  const auto uploader = begin_upload(add_store());
  for (const char* path : {"a/b", "a/b.bin", "a.bin", "a/bc/d"}) {
    ASSERT_TRUE(uploader->begin_file(path)) << path;
  }
  for (const char* path : {"a", "a/bc", "a/b/c", "a/b/c/d"}) {
    EXPECT_TRUE(has_error(uploader->begin_file(path), ErrorCode::invalid_argument)) << path;
  }
}

TEST_F(UploadTest, LargeFileSharesNoPackWithOtherFiles) {
  const UploadedPart part = insert_part(add_store(), {{"a", generate_content(1000, 1)},
                                                      {"b", generate_content(2 * kPackSize, 2)},
                                                      {"c", generate_content(1000, 3)}});
  EXPECT_EQ(get_put_count(), 3);
  for (const Chunk& chunk : part.manifest->find_file("b")->chunks) {
    EXPECT_EQ(chunk.location.blob_size, kPackSize);
  }
}

TEST_F(UploadTest, OnlyLargeExpectedSizeSelectsLargePacksFromTheFirstByte) {
  const auto upload_packs = [&](std::uint32_t small_pack_count, std::uint64_t expected_size) {
    const Files files{{"a", generate_content(std::size_t{small_pack_count} * kPackSize, 1)}};
    const auto uploader = begin_upload(add_store());
    uploader->set_expected_size(expected_size);
    EXPECT_TRUE(fixture_.time.run(write_files(*uploader, files)));
    const UploadedPart part = fixture_.time.run(finish_upload(*uploader)).value();
    expect_stored_files(part, files);
    return part.manifest->find_file("a")->chunks.front().location.blob_size;
  };
  EXPECT_EQ(upload_packs(9, 0), kPackSize);
  EXPECT_EQ(upload_packs(5, 5UL * kPackSize), kPackSize);
  EXPECT_EQ(upload_packs(9, 9UL * kPackSize), 3 * kPackSize);
  EXPECT_EQ(upload_packs(4, UINT64_MAX), 3 * kPackSize);
}

TEST_F(UploadTest, AppendsWrittenFileByReference) {
  const std::string content = generate_content(kChunkSize + 10, 1);
  const auto uploader = begin_upload(add_store());
  ASSERT_TRUE(fixture_.time.run(write_files(*uploader, {{"a", content}, {"link", ""}})));
  EXPECT_TRUE(
      has_error(fixture_.time.run(uploader->append_written_file("absent")), ErrorCode::not_found));
  ASSERT_TRUE(fixture_.time.run(uploader->append_written_file("a")));

  const UploadedPart part = fixture_.time.run(finish_upload(*uploader)).value();

  EXPECT_LT(get_counts().bytes_received, content.size() + kKiB);
  expect_stored_files(part, {{"a", content}, {"link", content}});
}

TEST_F(UploadTest, ConcurrentSmallPartsShareFewPacks) {
  std::vector<Files> parts;
  for (std::uint64_t seed = 0; seed < 100; ++seed) parts.push_back(make_small_part(seed));

  const std::vector<UploadedPart> uploaded = upload_concurrently({&add_store()}, parts);

  EXPECT_LE(get_put_count(), 2);
  for (std::size_t index = 0; index < parts.size(); ++index) {
    expect_stored_files(uploaded[index], parts[index]);
  }
}

TEST_F(UploadTest, OneFilePartsThatArriveMillisecondsApartShareOnePack) {
  BlobStore& store = add_store();
  const auto upload_part = [&](std::size_t index) -> Task<Status> {
    co_await fixture_.runtime.sleep_for(index * 1ms);
    CO_RETURN_IF_ERROR(co_await upload_files(store, {{"data", generate_content(300, index)}}));
    co_return Status();
  };
  ASSERT_TRUE(fixture_.time.run(run_in_parallel(fixture_.runtime, 10, 10, upload_part)));
  EXPECT_EQ(get_put_count(), 1);
}

TEST_F(UploadTest, ConcurrentUploadsFinishWithinMemoryLimitThatCannotHoldTheirPacks) {
  constexpr std::uint64_t kMemoryLimit = 4 * kMiB;
  BlobStore& store = add_store({.memory_limit = kMemoryLimit});
  std::uint64_t max_buffered_bytes = 0;
  fixture_.bucket.set_write_observer([&](const emulator::AppliedWrite&) {
    max_buffered_bytes = std::max(max_buffered_bytes, store.get_statistics().buffered_bytes);
  });
  std::vector<Files> parts;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    parts.push_back({{"a", generate_content(100'000, seed)},
                     {"b", generate_content(2 * kPackSize, seed + 100)}});
  }

  const std::vector<UploadedPart> uploaded = upload_concurrently({&store}, parts);

  EXPECT_GT(max_buffered_bytes, 0);
  EXPECT_LE(max_buffered_bytes, kMemoryLimit / 2);
  EXPECT_EQ(store.get_statistics().buffered_bytes, 0);
  for (std::size_t index = 0; index < parts.size(); ++index) {
    expect_stored_files(uploaded[index], parts[index]);
  }
}

TEST_F(UploadTest, PacksStaySmallWhileSeveralWritersWaitForMemory) {
  BlobStore& store = add_store({.memory_limit = 64 * kMiB});
  std::vector<Files> parts;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    parts.push_back({{"a", generate_content(24UL * kPackSize, seed)}});
  }

  for (const UploadedPart& part : upload_concurrently({&store}, parts)) {
    const auto& chunks = part.manifest->find_file("a")->chunks;
    EXPECT_EQ(chunks[chunks.size() / 2].location.blob_size, kPackSize);
  }
}

TEST_F(UploadTest, StalledWriterMakesLargePartOverloadedButNotSmallPart) {
  BlobStore& store = add_store({.memory_limit = kMiB});
  const auto stalled = begin_upload(store);
  ASSERT_TRUE(fixture_.time.run(write_files(*stalled, {{"a", generate_content(100'000, 1)}})));

  const auto blocked = begin_upload(store);
  EXPECT_TRUE(
      has_error(fixture_.time.run(write_files(*blocked, {{"a", generate_content(100'000, 2)}})),
                ErrorCode::overloaded));
  EXPECT_TRUE(has_error(fixture_.time.run(blocked->finish()), ErrorCode::overloaded));
  EXPECT_TRUE(fixture_.time.run(upload_files(store, make_small_part(3))));
}

TEST_F(UploadTest, ReleasingMemoryFreesTheBudgetAndKeepsTheContentHash) {
  const Files files{{"a", generate_content(2 * kPackSize, 1)}};
  const Bytes content(files.begin()->second);
  BlobStore& store = add_store();
  const auto uploader = begin_upload(store);
  ASSERT_TRUE(uploader->begin_file("a"));
  for (std::size_t offset = 0; offset < content.size(); offset += 300'001) {
    ASSERT_TRUE(fixture_.time.run(uploader->append_bytes(content.get_slice(offset, 300'001))));
    const ByteChain incomplete_chunk = fixture_.time.run(uploader->release_memory()).value();
    fixture_.time.run_for(5s);
    EXPECT_EQ(store.get_statistics().buffered_bytes, 0);
    ASSERT_TRUE(fixture_.time.run(uploader->append_bytes(incomplete_chunk)));
  }
  const UploadedPart part = fixture_.time.run(uploader->finish()).value();
  expect_stored_files(part, files);
  EXPECT_EQ(store.get_statistics().written_bytes, content.size());
  EXPECT_EQ(part.content_hash, insert_part(add_store(), files).content_hash);
}

TEST_F(UploadTest, FailsIfAnyPutFails) {
  const Files files{{"a", generate_content(3 * kPackSize + 1000, 1)}};
  for (std::uint64_t skip_count = 0; skip_count < 4; ++skip_count) {
    fixture_.bucket.add_fault(
        {.kind = FaultKind::throttle, .skip_count = skip_count, .max_count = 1});
    const Result<UploadedPart> part = fixture_.time.run(upload_files(add_store(), files));
    ASSERT_FALSE(part) << skip_count;
    EXPECT_TRUE(part.error().is_transient());
    fixture_.time.run_for(5s);
  }
}

TEST_F(UploadTest, FailsAfterLeaseLapse) {
  const auto uploader = begin_upload(add_store());
  ASSERT_TRUE(fixture_.time.run(write_files(*uploader, make_small_part(1))));
  namespace_.has_lease = false;
  EXPECT_TRUE(has_error(fixture_.time.run(uploader->finish()), ErrorCode::not_mounted));
  EXPECT_EQ(get_put_count(), 0);
}

TEST_F(UploadTest, AbandonedUploadReleasesItsMemory) {
  BlobStore& store = add_store();
  auto uploader = begin_upload(store);
  ASSERT_TRUE(fixture_.time.run(write_files(*uploader, {{"a", generate_content(2 * kMiB, 1)}})));
  EXPECT_GT(store.get_statistics().buffered_bytes, 0);

  uploader.reset();
  fixture_.time.run_for(5s);

  EXPECT_EQ(store.get_statistics().buffered_bytes, 0);
}

TEST(PackTest, SmallPackOfEntryHashesHasAnotherKeyThanTheLargePack) {
  const Bytes content(generate_content(kMaxSmallPackSize + 1, 1));
  const Hash entry_hash = compute_hash(content.get_view());
  const Pack large{content, {entry_hash}};
  const Pack small{Bytes(std::string(entry_hash.get_view()))};
  EXPECT_NE(large.compute_key_hash(), small.compute_key_hash());
}

}  // namespace
}  // namespace blobpool::testing
