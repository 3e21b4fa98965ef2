// Replays the file calls of a batch of asynchronous inserts, whose queue the embedded build lacks.
// A batch is one part with one deduplication record for each insert. The order of the calls is from
// ClickHouse's source; see journal/asynchronous-inserts.md.

#include <absl/strings/str_split.h>

#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

constexpr char kAddition = '1';
constexpr char kRemoval = '2';
// The default of async_insert_max_query_number.
constexpr int kMaxBatchSize = 450;

using Calls = std::vector<std::function<void()>>;

struct AsynchronousInsertFixture : ClickHouseFixture {
  AsynchronousInsertFixture() {
    run(mount->make_directories(make_table_path("deduplication_logs")));
    run(mount->write_file(make_log_path(), ""));
    load_table();
  }

  [[nodiscard]] std::string make_log_path() const {
    return make_table_path(fmt::format("deduplication_logs/deduplication_log_{}.txt", log_number));
  }

  void append_record(char type, std::string_view part, int token) {
    run(mount->write_file(make_log_path(), fmt::format("{}\t{}\t1_{}\n", type, part, token),
                          /*is_append=*/true));
  }

  void rotate_log() {
    run(mount->sync_path(make_log_path()));
    ++log_number;
    run(mount->write_file(make_log_path(), ""));
  }

  void load_table_with_logs() {
    load_table();
    const Inode log = fixture.time.run(mount->find_path(make_log_path())).value().inode;
    ASSERT_TRUE(
        fixture.time.run(mount->file_system->open_node(log, OpenMode::read, mount->thread)));
  }

  void insert_batch(const std::string& part, int last_token, int first_token = 1) {
    stage_part("tmp_insert_" + part);
    for (int token = first_token; token <= last_token; ++token)
      append_record(kAddition, part, token);
    rename_part("tmp_insert_" + part, part);
  }

  /// A batch with the tokens 2 to 5, of which the log has 2. Its first part is discarded, and its
  /// block number skipped. The log rotates after the record of `rotation_token`.
  Calls list_calls_of_partly_duplicate_batch(int rotation_token) {
    Calls calls{
        [this] { stage_part("tmp_insert_1_2_2_0"); },
        [this] { stage_part("tmp_insert_1_3_3_0"); },
        [this] {
          run(mount->rename_path(make_table_path("tmp_insert_1_2_2_0"),
                                 make_table_path("delete_tmp_tmp_insert_1_2_2_0")));
        },
    };
    for (const int token : {3, 4, 5}) {
      calls.emplace_back([this, token] { append_record(kAddition, "1_3_3_0", token); });
      if (token == rotation_token) calls.emplace_back([this] { rotate_log(); });
    }
    calls.emplace_back([this] {
      run(mount->rename_path(make_table_path("tmp_insert_1_3_3_0"), make_table_path("1_3_3_0")));
    });
    return calls;
  }

  /// Returns the blocks that ClickHouse would deduplicate, with an unlimited window.
  std::set<std::string> read_logged_blocks() {
    std::set<std::string> blocks;
    Files logs = fixture.read_tree(*mount, make_table_path("deduplication_logs"));
    for (int number = 1; number <= log_number; ++number) {
      const std::string& text = logs[fmt::format("deduplication_log_{}.txt", number)];
      for (const std::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
        const std::string block(line.substr(line.rfind('\t') + 1));
        if (line.starts_with(kAddition)) {
          blocks.insert(block);
        } else {
          blocks.erase(block);
        }
      }
    }
    return blocks;
  }

  std::set<std::string> list_stored_parts() {
    std::set<std::string> names = list_refs();
    std::erase_if(names, [](const std::string& name) { return name.contains('/'); });
    return names;
  }

  int log_number = 1;
};

TEST(AsynchronousInsertTest, CrashAfterAnyCallKeepsTheWholeBatchOrNothing) {
  for (const int rotation_token : {0, 3, 5}) {
    bool is_acknowledged = false;
    for (std::size_t call_count = 0; !is_acknowledged; ++call_count) {
      SCOPED_TRACE(fmt::format("rotation_token={} call_count={}", rotation_token, call_count));
      AsynchronousInsertFixture writer;
      writer.insert_batch("1_1_1_0", 2);
      const Calls calls = writer.list_calls_of_partly_duplicate_batch(rotation_token);
      for (const auto& call : std::span(calls).first(call_count)) {
        writer.commit_other_change();
        call();
      }
      is_acknowledged = call_count == calls.size();
      if (!is_acknowledged) writer.commit_other_change();

      writer.crash_and_restart();

      std::set<std::string> expected_parts{"1_1_1_0"};
      std::set<std::string> expected_blocks{"1_1", "1_2"};
      if (is_acknowledged) {
        expected_parts.insert("1_3_3_0");
        expected_blocks.insert({"1_3", "1_4", "1_5"});
      }
      EXPECT_EQ(writer.list_stored_parts(), expected_parts);
      EXPECT_EQ(writer.read_logged_blocks(), expected_blocks);
    }
  }
}

TEST(AsynchronousInsertTest, TableLoadRemovesEveryRecordOfAnUnpublishedBatch) {
  AsynchronousInsertFixture writer;
  writer.insert_batch("1_1_1_0", 2);
  const Files expected_logs =
      writer.fixture.read_tree(*writer.mount, make_table_path("deduplication_logs"));
  Calls calls = writer.list_calls_of_partly_duplicate_batch(/*rotation_token=*/3);
  calls.pop_back();
  for (const auto& call : calls) call();

  writer.load_table();

  Files logs = writer.fixture.read_tree(*writer.mount, make_table_path("deduplication_logs"));
  EXPECT_EQ(logs.extract("deduplication_log_2.txt").mapped(), "");
  EXPECT_EQ(logs, expected_logs);
}

TEST(AsynchronousInsertTest, DropOfABatchWaitsOnlyForItsLastRemovalRecord) {
  // ClickHouse writes no removal record for a block that has left the window.
  for (const int window_size : {kMaxBatchSize, 100}) {
    SCOPED_TRACE(fmt::format("window_size={}", window_size));
    AsynchronousInsertFixture writer;
    writer.insert_batch("1_1_1_0", kMaxBatchSize);
    writer.stage_part("tmp_empty_1_1_1_1", /*row_count=*/0);
    writer.rename_part("tmp_empty_1_1_1_1", "1_1_1_1");
    const TimePoint start_time = writer.fixture.time.get_time();

    for (int token = kMaxBatchSize - window_size + 1; token < kMaxBatchSize; ++token)
      writer.append_record(kRemoval, "1_1_1_0", token);
    EXPECT_EQ(to_seconds(writer.fixture.time.get_time() - start_time), 0);
    writer.append_record(kRemoval, "1_1_1_0", kMaxBatchSize);

    writer.crash_and_restart();
    EXPECT_EQ(std::ssize(writer.read_logged_blocks()), kMaxBatchSize - window_size);
  }
}

TEST(AsynchronousInsertTest, DropAfterATableLoadWaitsOnlyForItsLastRemovalRecord) {
  AsynchronousInsertFixture writer;
  // The names of the logs 9 and 10 sort in the opposite order.
  while (writer.log_number < 9) writer.rotate_log();
  writer.insert_batch("1_1_1_0", 2);
  writer.rotate_log();
  writer.insert_batch("1_2_2_0", 4, /*first_token=*/3);
  writer.load_table_with_logs();
  writer.stage_part("tmp_empty_1_1_2_1", /*row_count=*/0);
  writer.rename_part("tmp_empty_1_1_2_1", "1_1_2_1");
  const TimePoint start_time = writer.fixture.time.get_time();

  for (const int token : {1, 2}) writer.append_record(kRemoval, "1_1_1_0", token);
  writer.append_record(kRemoval, "1_2_2_0", 3);
  EXPECT_EQ(to_seconds(writer.fixture.time.get_time() - start_time), 0);
  writer.append_record(kRemoval, "1_2_2_0", 4);

  writer.crash_and_restart();
  EXPECT_THAT(writer.read_logged_blocks(), ::testing::IsEmpty());
}

TEST(AsynchronousInsertTest, DropAfterATableLoadIsDurableIfTheLogRepeatsABlock) {
  AsynchronousInsertFixture writer;
  writer.insert_batch("1_1_1_0", 2);
  // Token 1 had left the window. A load with a larger window keeps its first record.
  writer.insert_batch("1_2_2_0", 1);
  writer.load_table_with_logs();
  writer.stage_part("tmp_empty_1_1_2_1", /*row_count=*/0);
  writer.rename_part("tmp_empty_1_1_2_1", "1_1_2_1");

  for (const int token : {1, 2}) writer.append_record(kRemoval, "1_1_1_0", token);

  writer.crash_and_restart();
  EXPECT_THAT(writer.read_logged_blocks(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace blobpool::clickhouse
