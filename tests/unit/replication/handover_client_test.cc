#include "replication/handover/handover_client.h"

#include <gtest/gtest.h>

#include "support/store_fixture.h"

namespace blobpool::testing {
namespace {

/// A holder that answers a handover, and lacks the methods that were added after version 0.2.0.
struct OldHolder final : PeerTransport {
  explicit OldHolder(Pool& pool) : channel(pool, *this) {
    channel.set_handler(PeerMethod::hand_over,
                        [](Bytes) -> Task<Result<Bytes>> { co_return Bytes(); });
  }

  Task<Result<Bytes>> exchange_message(std::string /*address*/, Bytes message,
                                       TimePoint /*deadline*/) override {
    return channel.handle_message(std::move(message));
  }

  PeerChannel channel;
};

TEST(HandoverClient, RefusesHolderThatIgnoresTheTableSelection) {
  StoreFixture fixture;
  const std::string location = "s3://bucket/pool";
  const auto pool =
      fixture.time.run(Pool::initialize(fixture.runtime, fixture.store, location, {}, kNoDeadline))
          .value();
  const NamespaceId id{1};
  fixture.bucket.put_body(make_head_key(id),
                          encode_head({.namespace_id = id,
                                       .location = location,
                                       .state = HeadState::mounted,
                                       .holder = {.instance_id = 1, .address = "http://old"},
                                       .lease_expires_at = fixture.runtime.get_wall_time() + 24h}));
  const auto register_member = [&](PoolState& state) -> Result<bool> {
    state.registrations.push_back({"old", id});
    return true;
  };
  ASSERT_TRUE(fixture.time.run(pool->update_state(register_member, {})));
  OldHolder holder(*pool);
  PeerChannel channel(*pool, holder);
  const auto handovers = fixture.time.run(
      request_handover(*pool, channel, {.old_writer = "old", .new_writer = "new"}, {}));
  EXPECT_TRUE(has_error(handovers, ErrorCode::unsupported));
  fixture.time.stop();
}

}  // namespace
}  // namespace blobpool::testing
