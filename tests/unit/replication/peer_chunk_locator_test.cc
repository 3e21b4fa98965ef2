#include "replication/peer/peer_chunk_locator.h"

#include <gtest/gtest.h>

#include "base/hashing.h"
#include "format/head.h"
#include "support/store_fixture.h"

namespace blobpool::testing {
namespace {

constexpr Duration kRoundTrip = 1ms;
constexpr std::string_view kLocation = "s3://bucket/pool";

/// A member that has published one chunk, whose hash is that of the member's name.
struct FakeMember final : ChunkLocator {
  FakeMember(Pool& pool, PeerTransport& transport, const std::string& name, std::string address)
      : chunk_hash(compute_hash(name)),
        channel(pool, transport),
        locator(pool, channel, name, std::move(address)) {
    locator.serve_chunks(*this);
  }

  Task<std::vector<std::optional<StoredChunk>>> find_chunks(std::vector<Hash> hashes,
                                                            TimePoint /*deadline*/) override {
    std::vector<std::optional<StoredChunk>> candidates(hashes.size());
    for (std::size_t index = 0; index < hashes.size(); ++index) {
      if (hashes[index] == chunk_hash) candidates[index] = {{{3, chunk_hash}, 10, 20}, 4, 5, 6};
    }
    co_return candidates;
  }

  Hash chunk_hash;
  PeerChannel channel;
  PeerChunkLocator locator;
  Duration delay = kRoundTrip;
  std::size_t request_count = 0;
};

class PeerChunkLocatorTest : public ::testing::Test, public PeerTransport {
 protected:
  ~PeerChunkLocatorTest() override { fixture_.time.stop(); }

  Task<Result<Bytes>> exchange_message(std::string address, Bytes message,
                                       TimePoint deadline) override {
    FakeMember& member = members_.at(address);
    ++member.request_count;
    const TimePoint arrival = fixture_.time.get_time() + member.delay;
    co_await fixture_.runtime.sleep_until(std::min(arrival, deadline));
    if (arrival > deadline) co_return make_error(ErrorCode::storage_unavailable, "timeout");
    co_return co_await member.channel.handle_message(message);
  }

  /// Registers `name` unless it is registered, and mounts it at a new address.
  FakeMember& start_member(const std::string& name) {
    const std::string address = fmt::format("http://{}-{}", name, members_.size());
    const NamespaceId id{compute_checksum(name)};
    const PeerIdentity identity{id, members_.size() + 1};
    fixture_.bucket.put_body(
        make_head_key(id),
        encode_head({.namespace_id = id,
                     .location = std::string(kLocation),
                     .state = HeadState::mounted,
                     .holder = {.instance_id = identity.instance_id, .address = address},
                     .lease_expires_at = fixture_.runtime.get_wall_time() + 24h}));
    const auto register_member = [&](PoolState& state) -> Result<bool> {
      if (state.find_registration(id) != nullptr) return false;
      state.registrations.push_back({name, id});
      return true;
    };
    fixture_.time.run(pool_->update_state(register_member, {})).value();
    FakeMember& member = members_.try_emplace(address, *pool_, *this, name, address).first->second;
    member.channel.set_identity([identity] { return identity; });
    return member;
  }

  /// Returns a member that has made its first lookup.
  FakeMember& start_writer(const std::string& name) {
    FakeMember& member = start_member(name);
    find_chunk(member, "absent");
    fixture_.time.run_for(1s);
    return member;
  }

  std::optional<StoredChunk> find_chunk(FakeMember& member, const std::string& owner) {
    const TimePoint start = fixture_.time.get_time();
    const auto candidates = fixture_.time.run(
        member.locator.find_chunks({compute_hash("absent"), compute_hash(owner)}, kNoDeadline));
    total_lookup_time_ += fixture_.time.get_time() - start;
    EXPECT_FALSE(candidates.at(0));
    return candidates.at(1);
  }

  [[nodiscard]] std::uint64_t get_head_read_count() const {
    return fixture_.bucket.get_report("heads/").total.get_total_count();
  }

  StoreFixture fixture_;
  std::unique_ptr<Pool> pool_ = fixture_.time
                                    .run(Pool::initialize(fixture_.runtime, fixture_.store,
                                                          std::string(kLocation), {}, kNoDeadline))
                                    .value();
  std::map<std::string, FakeMember> members_;
  Duration total_lookup_time_{};
};

TEST_F(PeerChunkLocatorTest, FirstLookupFindsChunkOfWriterThatStartedEarlier) {
  FakeMember& first = start_writer("first");
  FakeMember& second = start_member("second");

  const StoredChunk stored = find_chunk(second, "first").value();

  EXPECT_EQ(stored.location, (ChunkLocation{{3, first.chunk_hash}, 10, 20}));
  EXPECT_EQ(stored.evidence, 4);
  EXPECT_EQ(stored.manifest_length, 5);
  EXPECT_EQ(stored.manifest_checksum, 6);
}

TEST_F(PeerChunkLocatorTest, FindsChunkOfReaderThatBecomesWriter) {
  FakeMember& second = start_member("second");
  FakeMember& first = start_writer("first");
  EXPECT_FALSE(find_chunk(first, "second"));

  find_chunk(second, "absent");

  EXPECT_TRUE(find_chunk(first, "second"));
}

TEST_F(PeerChunkLocatorTest, ProbesEachOf240ReadersOnce) {
  for (int index = 0; index < 240; ++index) start_member(fmt::format("reader{}", index));
  EXPECT_EQ(get_head_read_count(), 0);
  FakeMember& writer = start_writer("writer");

  for (int index = 0; index < 20; ++index) {
    find_chunk(writer, "absent");
    fixture_.time.run_for(1min);
  }

  // Each side verifies the other.
  EXPECT_EQ(get_head_read_count(), 2 * 240);
  for (const auto& [address, member] : members_) {
    EXPECT_EQ(member.request_count, &member == &writer ? 0 : 1) << address;
  }
}

TEST_F(PeerChunkLocatorTest, FindsChunksOfBusyWriter) {
  start_writer("first").delay = 190ms;
  FakeMember& second = start_member("second");

  for (int index = 0; index < 5; ++index) EXPECT_TRUE(find_chunk(second, "first")) << index;
}

TEST_F(PeerChunkLocatorTest, StalledOrSlowPeerDelaysOnlyTheFirstLookupsAndIsUsedAgainLater) {
  FakeMember& first = start_writer("first");
  start_writer("healthy");
  FakeMember& second = start_writer("second");
  for (const Duration delay : {Duration(1h), Duration(800ms)}) {
    first.delay = delay;
    total_lookup_time_ = {};
    for (int index = 0; index < 100; ++index) {
      EXPECT_TRUE(find_chunk(second, "healthy"));
      fixture_.time.run_for(3s);
    }
    EXPECT_LE(total_lookup_time_, 100 * kRoundTrip + 1s);

    first.delay = kRoundTrip;
    find_chunk(first, "absent");
    fixture_.time.run_for(1min);
    find_chunk(second, "absent");
    fixture_.time.run_for(1s);
    EXPECT_TRUE(find_chunk(second, "first"));
  }
}

TEST_F(PeerChunkLocatorTest, FindsWriterThatRestartedAtAnotherAddress) {
  FakeMember& first = start_writer("first");
  FakeMember& second = start_writer("second");
  first.delay = 1h;

  start_writer("first");

  EXPECT_TRUE(find_chunk(second, "first"));
}

}  // namespace
}  // namespace blobpool::testing
