#include "member_test_support.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;

constexpr std::size_t kFileSize = 20'000;
// A blob becomes sparse, is repacked and leaves the window.
constexpr int kGenerationCount = 10;

struct RepackTest : ::testing::Test {
  /// Leaves the part "kept" with half of the blob of a dropped part.
  void mutate_part(const Process& writer) {
    ASSERT_TRUE(fixture.insert_part(
        writer, "t", "base",
        {{"kept.bin", kept_files.at("kept.bin")}, {"removed.bin", std::string(kFileSize, 'r')}}));
    const auto part_writer = fixture.time.run(writer.member->begin_part()).value();
    ASSERT_TRUE(fixture.time.run(part_writer->keep_files("t", "base", {"removed.bin"})));
    const auto staged = fixture.time.run(part_writer->finish()).value();
    ASSERT_TRUE(
        fixture.commit(writer, {InsertOperation{"t", "kept", staged}, DropOperation{"t", "base"}}));
  }

  std::uint64_t get_stored_bytes() {
    std::uint64_t byte_count = 0;
    for (const std::string& key : fixture.bucket.list_keys("blobs/")) {
      byte_count += fixture.bucket.find_body(key).value().size();
    }
    return byte_count;
  }

  std::uint64_t get_repacked_bytes(const Process& process) {
    return fixture.get_status(process).statistics.blobs.repacked_bytes;
  }

  void expect_kept_part_after_restart(Process& process, const std::string& name) {
    process.kill();
    EXPECT_EQ(fixture.read_part(fixture.start_live_member(name), "t", "kept"), kept_files);
  }

  MemberFixture fixture{{.gc_grace = 1s}};
  Files kept_files{{"kept.bin", std::string(kFileSize, 'k')}};
};

TEST_F(RepackTest, OriginCopiesOnceAndEveryReplicaAndSnapshotMoves) {
  auto& writer = fixture.start_live_member("writer");
  auto& relay = fixture.start_live_member("relay", {{"writer"}});
  auto& sink = fixture.start_live_member("sink", {{"relay"}});
  mutate_part(writer);
  ASSERT_TRUE(fixture.time.run(writer.member->create_snapshot("snapshot", "", "")));
  const std::string position = fixture.time.run(writer.member->read_changes("", 0s))->position;

  collect_garbage(fixture, writer, kGenerationCount);

  EXPECT_LT(get_stored_bytes(), kFileSize * 11 / 10);
  EXPECT_EQ(get_repacked_bytes(writer), kFileSize);
  EXPECT_EQ(get_repacked_bytes(relay) + get_repacked_bytes(sink), 0);
  EXPECT_THAT(fixture.time.run(writer.member->read_changes(position, 0s))->transactions, IsEmpty());
  expect_kept_part_after_restart(sink, "sink");
  expect_kept_part_after_restart(writer, "writer");
}

TEST_F(RepackTest, FollowerThatWasDownMovesItsReplica) {
  auto& writer = fixture.start_live_member("writer");
  auto& follower = fixture.start_live_member("follower", {{"writer"}});
  mutate_part(writer);
  fixture.time.run_for(6s);
  follower.kill();
  collect_garbage(fixture, writer, kGenerationCount);
  EXPECT_GT(get_stored_bytes(), 3 * kFileSize);

  auto& restarted = fixture.start_live_member("follower", {{"writer"}});
  collect_garbage(fixture, writer, kGenerationCount);

  EXPECT_LT(get_stored_bytes(), kFileSize * 11 / 10);
  expect_kept_part_after_restart(restarted, "follower");
}

TEST_F(RepackTest, OpenReaderOutlivesTheOldBlobs) {
  auto& writer = fixture.start_live_member("writer");
  auto& follower = fixture.start_live_member("follower", {{"writer"}});
  mutate_part(writer);
  fixture.time.run_for(6s);
  const auto reader = fixture.time.run(follower.member->open_part("t", "kept", {})).value();
  collect_garbage(fixture, writer, kGenerationCount);
  ASSERT_LT(get_stored_bytes(), kFileSize * 11 / 10);

  const auto source = reader->read_file("kept.bin", {0, kFileSize}).value();
  const Result<ByteChain> content = fixture.time.run(read_all(*source, kFileSize));

  ASSERT_TRUE(content);
  EXPECT_EQ(content->flatten().get_view(), kept_files.at("kept.bin"));
}

TEST_F(RepackTest, ReadOfAFreedVersionIsNotFoundOnlyIfTheNameIsAbsent) {
  auto& writer = fixture.start_live_member("writer");
  ASSERT_TRUE(fixture.insert_part(writer, "t", "kept", kept_files));
  const auto reader = fixture.time.run(writer.member->open_part("t", "kept", {})).value();
  const auto read_content = [&] {
    const auto source = reader->read_file("kept.bin", {0, kFileSize}).value();
    return fixture.time.run(read_all(*source, kFileSize));
  };
  const auto staged = stage_content(fixture, writer, "other content");
  ASSERT_TRUE(fixture.commit(writer, {InsertOperation{"t", "kept", staged, "", true}}));
  collect_garbage(fixture, writer, kGenerationCount);
  EXPECT_TRUE(has_error(read_content(), ErrorCode::storage_unavailable));

  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "kept"}}));
  EXPECT_TRUE(has_error(read_content(), ErrorCode::not_found));
}

TEST_F(RepackTest, DropDuringTheCopyWins) {
  auto& writer = fixture.start_live_member("writer");
  auto& follower = fixture.start_live_member("follower", {{"writer"}});
  mutate_part(writer);
  fixture.time.run_for(6s);
  bool has_lost_race = false;
  writer.runtime.set_probe_observer(
      [&](std::string_view probe) { has_lost_race |= probe == "repacked_part_was_dropped"; });
  fixture.bucket.add_fault({.kind = FaultKind::stall,
                            .key_prefix = "blobs/",
                            .operations = {FaultOperation::put},
                            .delay = 5s});
  fixture.start_process({.name = "collector"});
  while (fixture.get_status(writer).statistics.blobs.read_bytes == 0) fixture.time.run_for(100ms);

  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "kept"}}));
  fixture.time.run_for(120s);

  EXPECT_TRUE(has_lost_race);
  EXPECT_THAT(fixture.list_part_names(writer, "t"), IsEmpty());
  EXPECT_THAT(fixture.list_part_names(follower, "t"), IsEmpty());
  EXPECT_EQ(get_stored_bytes(), 0);
}

TEST_F(RepackTest, ExplicitRelinkMovesToTheCopyOfItsOrigin) {
  auto& borrower = fixture.start_live_member("borrower");
  auto& writer = fixture.start_live_member("writer");
  mutate_part(writer);
  ASSERT_TRUE(fixture.commit(borrower, {RelinkOperation{"writer", "t", "kept"}}));

  collect_garbage(fixture, writer, kGenerationCount);

  EXPECT_LT(get_stored_bytes(), kFileSize * 11 / 10);
  EXPECT_EQ(get_repacked_bytes(borrower), 0);
  expect_kept_part_after_restart(borrower, "borrower");
}

TEST_F(RepackTest, OneHolderCopiesThePartsOfADroppedOrigin) {
  auto& writer = fixture.start_live_member("writer");
  auto& first = fixture.start_live_member("first", {{"writer"}});
  auto& second = fixture.start_live_member("second", {{"writer"}});
  auto& borrower = fixture.start_live_member("borrower");
  mutate_part(writer);
  ASSERT_TRUE(fixture.commit(borrower, {RelinkOperation{"writer", "t", "kept"}}));
  fixture.time.run_for(6s);
  ASSERT_TRUE(fixture.time.run(writer.member->release(5s)));
  drop_member(fixture, first, "writer", /*is_new_writer=*/true);

  collect_garbage(fixture, second, kGenerationCount);

  EXPECT_LT(get_stored_bytes(), kFileSize * 11 / 10);
  EXPECT_EQ(get_repacked_bytes(first) + get_repacked_bytes(second) + get_repacked_bytes(borrower),
            kFileSize);
  expect_kept_part_after_restart(second, "second");
  expect_kept_part_after_restart(borrower, "borrower");
}

TEST_F(RepackTest, PromotedMemberCopiesThePartsOfTheOldWriter) {
  auto& old_writer = fixture.start_live_member("old");
  auto& reader = fixture.start_live_member("reader", {{"old"}});
  auto& new_writer = fixture.start_live_member("new", {{"old"}});
  mutate_part(old_writer);
  ASSERT_TRUE(fixture.time.run(new_writer.member->promote("old", "*")));

  collect_garbage(fixture, reader, kGenerationCount);

  EXPECT_LT(get_stored_bytes(), kFileSize * 11 / 10);
  EXPECT_EQ(get_repacked_bytes(old_writer) + get_repacked_bytes(reader), 0);
}

TEST_F(RepackTest, OldWriterCopiesThePartsThatItsRecreatedSuccessorLacks) {
  auto& writer = fixture.start_live_member("writer");
  mutate_part(writer);
  const auto& successor = fixture.start_live_member("successor");
  ASSERT_TRUE(fixture.time.run(successor.member->promote("writer", "*")));
  ASSERT_TRUE(fixture.time.run(successor.member->release(5s)));
  drop_member(fixture, writer, "successor", /*is_new_writer=*/true);
  fixture.start_live_member("successor");
  fixture.time.run_for(6s);

  collect_garbage(fixture, writer, kGenerationCount);

  EXPECT_LT(get_stored_bytes(), kFileSize * 11 / 10);
}

TEST_F(RepackTest, MemberThatRegainsATableFromAThirdCopiesItsNewParts) {
  auto& writer = fixture.start_live_member("writer");
  fixture.start_live_member("third");
  ASSERT_TRUE(
      fixture.time.run(fixture.start_live_member("successor").member->promote("writer", "*")));
  ASSERT_TRUE(fixture.time.run(writer.member->promote("third", "*")));
  mutate_part(writer);

  collect_garbage(fixture, writer, kGenerationCount);

  EXPECT_LT(get_stored_bytes(), kFileSize * 11 / 10);
}

TEST_F(RepackTest, PartWithLargeManifestIsRepackedOnlyOnce) {
  auto& writer = fixture.start_live_member("writer");
  const Files files{{"kept", std::string(300, 'k')}, {"new", std::string(300, 'n')}};
  ASSERT_TRUE(fixture.insert_part(writer, "t", "base",
                                  {{"kept", files.at("kept")}, {"old", std::string(300, 'o')}}));
  {
    const auto part_writer = fixture.time.run(writer.member->begin_part()).value();
    ASSERT_TRUE(fixture.time.run(part_writer->begin_file("new")));
    ASSERT_TRUE(fixture.time.run(part_writer->append_bytes(Bytes(files.at("new")))));
    ASSERT_TRUE(fixture.time.run(part_writer->keep_files("t", "base", {"old"})));
    const auto staged = fixture.time.run(part_writer->finish()).value();
    ASSERT_TRUE(
        fixture.commit(writer, {InsertOperation{"t", "p", staged}, DropOperation{"t", "base"}}));
  }

  collect_garbage(fixture, writer, 2 * kGenerationCount);

  EXPECT_EQ(get_repacked_bytes(writer), 600);
  EXPECT_EQ(fixture.bucket.list_keys("blobs/").size(), 1);
  EXPECT_EQ(fixture.read_part(writer, "t", "p"), files);
}

TEST_F(RepackTest, PartLeavesTheBlobOfAManifestThatMovesInTheSamePass) {
  auto& writer = fixture.start_live_member("writer");
  const auto derive_part = [&](const std::string& base, const std::string& part) {
    const auto part_writer = fixture.time.run(writer.member->begin_part()).value();
    ASSERT_TRUE(fixture.time.run(part_writer->begin_file(part)));
    ASSERT_TRUE(
        fixture.time.run(part_writer->append_bytes(Bytes(std::string(kFileSize, part[0])))));
    ASSERT_TRUE(fixture.time.run(part_writer->keep_files("t", base, {"removed.bin"})));
    const auto staged = fixture.time.run(part_writer->finish()).value();
    ASSERT_TRUE(fixture.commit(writer, {InsertOperation{"t", part, staged}}));
  };
  ASSERT_TRUE(fixture.insert_part(
      writer, "t", "base", {{"kept.bin", "k"}, {"removed.bin", std::string(kFileSize, 'r')}}));
  derive_part("base", "first");
  derive_part("first", "second");
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "base"}}));
  const Files files = fixture.read_part(writer, "t", "second").value();
  const std::vector<std::string> old_keys = fixture.bucket.list_keys("blobs/");

  collect_garbage(fixture, writer, kGenerationCount);

  for (const std::string& key : old_keys) EXPECT_FALSE(fixture.bucket.find_body(key)) << key;
  EXPECT_EQ(fixture.read_part(writer, "t", "second"), files);
}

TEST_F(RepackTest, LittleDeadSpaceIsRepackedOnlyAfterTheErasureDelay) {
  auto& writer = fixture.start_live_member("writer");
  mutate_part(writer);
  ASSERT_TRUE(
      fixture.insert_part(writer, "t", "large", make_files(std::string(20 * kFileSize, 'l'))));

  collect_garbage(fixture, writer, kGenerationCount);

  EXPECT_EQ(get_repacked_bytes(writer), 0);
  collect_garbage(fixture, writer, kGenerationCount);
  EXPECT_EQ(get_repacked_bytes(writer), kFileSize);
}

}  // namespace
}  // namespace blobpool
