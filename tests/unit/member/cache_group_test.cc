#include <gtest/gtest.h>

#include "base/concurrency.h"
#include "replication/cache/item_request.h"
#include "replication/peer/peer_channel.h"
#include "support/member_fixture.h"

namespace blobpool::testing {
namespace {

enum class PeerFault : std::uint8_t { none, slow, refusing, partitioned, lying };

/// A writer and its followers. `fault_` applies to the item requests of `faulty_peers_`.
class CacheGroupTest : public ::testing::TestWithParam<PeerFault>, public PeerTransport {
 public:
  Task<Result<Bytes>> exchange_message(std::string address, Bytes message,
                                       TimePoint deadline) override {
    const auto method = static_cast<PeerMethod>(message.get_view().at(Hash::kSize + 1));
    const PeerFault fault = faulty_peers_.contains(address) && method == PeerMethod::read_cache_item
                                ? fault_
                                : PeerFault::none;
    co_await fixture_.runtime.sleep_for(fault == PeerFault::slow ? Duration(1s) : 200us);
    if (is_overloaded_ && method == PeerMethod::read_cache_item) {
      co_await fixture_.runtime.sleep_for(
          100ms + std::chrono::milliseconds(fixture_.runtime.get_random().generate_bits() % 400));
    }
    if (fault == PeerFault::partitioned) co_await fixture_.runtime.sleep_until(deadline);
    if (fault == PeerFault::partitioned || fault == PeerFault::refusing) {
      co_return make_error(ErrorCode::storage_unavailable, "no reply from peer={}", address);
    }
    if (fault == PeerFault::lying) co_return co_await lying_channel_.handle_message(message);
    co_return co_await members_.at(address)->handle_peer_message(message);
  }

 protected:
  static constexpr std::uint64_t kPartSize = 2 * kMiB;

  CacheGroupTest() {
    // Its replies have a valid signature and the expected size.
    lying_channel_.set_handler(
        PeerMethod::read_cache_item, [](Bytes request) -> Task<Result<Bytes>> {
          co_return Bytes(
              std::string(decode_item_request(request)->item.get_blob_range().length, 'x'));
        });
    for (const char* path : {"a.bin", "b.bin"}) {
      while (files_[path].size() < kPartSize / 2) {
        files_[path] += fmt::format("{:016x}", fixture_.runtime.get_random().generate_bits());
      }
    }
  }
  ~CacheGroupTest() override { fixture_.time.stop(); }

  Member& start_member(const std::string& name, std::vector<FollowRule> rules, std::string group) {
    Runtime& runtime = fixture_.time.add_runtime();
    members_[name] = create_member({.runtime = runtime,
                                    .store = fixture_.add_store(runtime, name),
                                    .peer_transport = *this,
                                    .location = std::string(MemberFixture::kLocation),
                                    .tuning = {.chunk_size = 128 * kKiB}},
                                   {.name = name,
                                    .advertised_url = name,
                                    .follow_rules = std::move(rules),
                                    .cache_group = std::move(group),
                                    .is_gc_enabled = false})
                         .value();
    EXPECT_TRUE(fixture_.time.run(members_[name]->wait_until_live(60s)));
    return *members_[name];
  }

  void start_readers(std::size_t count, const std::string& group = "default") {
    for (std::size_t index = 0; index < count; ++index) {
      readers_.push_back(
          &start_member(fmt::format("reader-{}", readers_.size()), {{"writer"}}, group));
    }
    sleep_for(3s);
  }

  void insert_files() {
    ASSERT_TRUE(fixture_.time.run(insert_part(writer_, "t", "p", files_)));
    sleep_for(3s);
  }

  /// A read then begins with requests to several peers.
  void load_manifests() {
    for (Member* reader : readers_) ASSERT_TRUE(fixture_.time.run(reader->open_part("t", "p", {})));
  }

  void sleep_for(Duration duration) { fixture_.time.run(fixture_.runtime.sleep_for(duration)); }

  /// Reads the part on `readers` at once, and returns the multiple of its size that the store sent.
  double measure_downloads(const std::vector<Member*>& readers) {
    const std::uint64_t initial_bytes = fixture_.bucket.get_report("blobs/").total.bytes_sent;
    const auto verify_part = [&](std::size_t index) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const Files files, co_await read_part(*readers[index], "t", "p"));
      EXPECT_TRUE(files == files_);
      co_return Status();
    };
    EXPECT_TRUE(fixture_.time.run(
        run_in_parallel(fixture_.runtime, readers.size(), readers.size(), verify_part)));
    const std::uint64_t final_bytes = fixture_.bucket.get_report("blobs/").total.bytes_sent;
    return static_cast<double>(final_bytes - initial_bytes) / kPartSize;
  }

  PeerCacheStatistics get_statistics(Member& member) {
    return fixture_.time.run(member.get_status()).statistics.replication.peer_cache;
  }

  MemberFixture fixture_;
  std::unique_ptr<Pool> pool_ =
      fixture_.time
          .run(Pool::open(fixture_.runtime, fixture_.store, std::string(MemberFixture::kLocation),
                          kNoDeadline))
          .value();
  PeerChannel lying_channel_{*pool_, *this};
  PeerFault fault_ = PeerFault::none;
  std::set<std::string> faulty_peers_{"reader-0"};
  /// Every item request takes 100 to 500 ms.
  bool is_overloaded_ = false;
  std::map<std::string, std::unique_ptr<Member>> members_;
  Member& writer_ = start_member("writer", {}, "default");
  std::vector<Member*> readers_;
  Files files_;
};

TEST_F(CacheGroupTest, TwentyReadersDownloadEachByteOnce) {
  start_readers(20);
  insert_files();
  EXPECT_NEAR(measure_downloads(readers_), 1, 0.05);
}

TEST_F(CacheGroupTest, OverloadedReadersDownloadEachByteOnce) {
  start_readers(20);
  insert_files();
  load_manifests();
  is_overloaded_ = true;
  EXPECT_NEAR(measure_downloads(readers_), 1, 0.05);
}

TEST_F(CacheGroupTest, NextOwnerAnswersTheRequestsThatADeadOwnerRefused) {
  start_readers(8);
  insert_files();
  load_manifests();
  fault_ = PeerFault::refusing;
  faulty_peers_ = {"writer", "reader-0", "reader-1"};
  // Only a new owner's own retry is a second download.
  EXPECT_LT(measure_downloads({readers_.begin() + 2, readers_.end()}), 2);
}

TEST_F(CacheGroupTest, PartitionFromAllPeersIsHedgedBeforeTheRequestTimeout) {
  start_readers(4);
  insert_files();
  load_manifests();
  fault_ = PeerFault::partitioned;
  faulty_peers_ = {"writer", "reader-0", "reader-1", "reader-2"};
  const TimePoint start_time = fixture_.runtime.get_time();
  measure_downloads({readers_[3]});
  EXPECT_LT(fixture_.runtime.get_time() - start_time, 1s);
}

TEST_F(CacheGroupTest, BusyWriterSendsEachCachedByteOnceAndAReaderAtMostEightTimes) {
  insert_files();
  // Without a disk, only a read fills the writer's cache. The copy is a fresh part with those
  // bytes.
  measure_downloads({&writer_});
  // A writer of over 64 MiB/s neither owns nor relays items.
  Files large_files;
  for (int index = 0; index < 130; ++index) large_files[std::to_string(index)] = files_["a.bin"];
  ASSERT_TRUE(fixture_.time.run(insert_part(writer_, "t", "large", large_files)));
  start_readers(200);
  ASSERT_TRUE(fixture_.time.run(insert_part(writer_, "t", "copy", files_)));
  sleep_for(1s);
  EXPECT_LT(measure_downloads(readers_), 0.05);
  EXPECT_NEAR(get_statistics(writer_).sent_bytes, kPartSize, 64 * kKiB);
  for (Member* reader : readers_) EXPECT_LE(get_statistics(*reader).sent_bytes, 8 * kPartSize);
}

TEST_F(CacheGroupTest, EachGroupDownloadsItsOwnCopy) {
  start_readers(3, "zone-a");
  start_readers(3, "zone-b");
  start_readers(2, "none");
  insert_files();
  EXPECT_NEAR(measure_downloads(readers_), 4, 0.2);
  EXPECT_EQ(get_statistics(*readers_.front()).peer_count, 2);
  EXPECT_EQ(get_statistics(*readers_.back()).peer_count, 0);
  EXPECT_EQ(get_statistics(writer_).sent_bytes, 0);
}

TEST_F(CacheGroupTest, PeersAnswerWhileTheStoreRefusesBlobs) {
  start_readers(4);
  insert_files();
  measure_downloads({readers_[0]});
  fixture_.bucket.add_fault({.kind = emulator::FaultKind::throttle, .key_prefix = "blobs/"});
  EXPECT_EQ(measure_downloads(readers_), 0);
}

TEST_P(CacheGroupTest, FaultyPeerCostsOneShortHedgeAndIsUsedAgainLater) {
  start_readers(2);
  insert_files();
  fault_ = GetParam();
  const TimePoint start_time = fixture_.runtime.get_time();
  measure_downloads({readers_[1]});
  EXPECT_LT(fixture_.runtime.get_time() - start_time, 500ms);
  const PeerCacheStatistics statistics = get_statistics(*readers_[1]);
  EXPECT_EQ(statistics.peer_count, 1);
  EXPECT_EQ(statistics.corrupt_reply_count > 0, fault_ == PeerFault::lying);
  EXPECT_EQ(statistics.failure_count > 0, fault_ == PeerFault::refusing);
  EXPECT_EQ(statistics.hedge_count > 0,
            fault_ == PeerFault::slow || fault_ == PeerFault::partitioned);

  fault_ = PeerFault::none;
  sleep_for(70s);
  EXPECT_EQ(get_statistics(*readers_[1]).peer_count, 2);
}

TEST_P(CacheGroupTest, FaultyRelaysAddBoundedDelayAndDownloads) {
  // Each of the 16 items has an owner and 4 relays, and a fifth of the members are faulty.
  constexpr std::size_t kReaderCount = 40;
  constexpr std::size_t kFaultyCount = 8;
  start_readers(kReaderCount);
  insert_files();
  load_manifests();
  ASSERT_EQ(get_statistics(*readers_.back()).peer_count, kReaderCount);
  fault_ = GetParam();
  for (std::size_t index = 0; index < kFaultyCount; ++index)
    faulty_peers_.insert(fmt::format("reader-{}", index));
  const std::vector<Member*> healthy_readers(readers_.begin() + kFaultyCount, readers_.end());
  const TimePoint start_time = fixture_.runtime.get_time();
  // The children of a stalled member read from the store. After an error, they ask a new parent.
  const bool is_stalled = fault_ == PeerFault::slow || fault_ == PeerFault::partitioned;
  EXPECT_LT(measure_downloads(healthy_readers), is_stalled ? 10 : 2);
  EXPECT_LT(fixture_.runtime.get_time() - start_time, 500ms);
  const auto has_suspended_peer = [&](Member* reader) {
    return get_statistics(*reader).peer_count < kReaderCount;
  };
  EXPECT_GT(std::ranges::count_if(healthy_readers, has_suspended_peer), healthy_readers.size() / 2);

  fault_ = PeerFault::none;
  sleep_for(70s);
  EXPECT_TRUE(std::ranges::none_of(healthy_readers, has_suspended_peer));
}

INSTANTIATE_TEST_SUITE_P(Faults, CacheGroupTest,
                         ::testing::Values(PeerFault::slow, PeerFault::refusing,
                                           PeerFault::partitioned, PeerFault::lying));

TEST(ItemRequestTest, RefusesBlocksOutsideTheChunk) {
  const Chunk chunk = digest_chunk(Bytes(std::string(100, 'x')));
  const auto decode_run = [&](std::uint32_t first_block, std::uint32_t block_count) {
    return decode_item_request(
        encode_item_request({CacheItem::describe_blocks({&chunk, first_block, block_count}, 1)}));
  };
  EXPECT_EQ(decode_run(0, 1)->item.chunk, chunk);
  EXPECT_TRUE(has_error(decode_run(0, 0), ErrorCode::invalid_argument));
  EXPECT_TRUE(has_error(decode_run(UINT32_MAX, 2), ErrorCode::invalid_argument));
}

}  // namespace
}  // namespace blobpool::testing
