#include "http/address_pool.h"

#include <set>

#include "http_fixture.h"

namespace blobpool::http {
namespace {

using Tcp = asio::ip::tcp;

/// The addresses of the host are loopback ports, which an injected resolver returns.
class AddressPoolTest : public HttpFixture {
 protected:
  struct Records {
    std::mutex mutex;
    Result<std::vector<Endpoint>> endpoints;
    std::atomic<int> query_count = 0;
  };

  AddressPoolTest() {
    const Resolver resolver = [records = records_](const HostPort& /*host*/) {
      ++records->query_count;
      const std::scoped_lock lock(records->mutex);
      return records->endpoints;
    };
    addresses_ = std::make_shared<AddressPool>(HostPort{"store.invalid", 80}, resolver);
    client_ = create_client({.origin = "http://store.invalid", .addresses = addresses_});
  }

  void set_records(Result<std::vector<Endpoint>> endpoints) {
    const std::scoped_lock lock(records_->mutex);
    records_->endpoints = std::move(endpoints);
  }

  /// The server replies with its index, and closes each connection unless `is_keep_alive`.
  Endpoint add_server(bool is_keep_alive = false) {
    ServerResponse response{.body = {Bytes(std::to_string(servers_.size()))}};
    if (!is_keep_alive) response.headers.add("Connection", "close");
    servers_.push_back(testing::start_loopback_server(threads_, make_constant_handler(response)));
    return {asio::ip::address_v4::loopback(), servers_.back()->get_port()};
  }

  /// A listener that never accepts. With `drops_syns` its accept queue is full.
  Endpoint add_hung_server(bool drops_syns) {
    hung_listener_.open(Tcp::v4());
    hung_listener_.bind({asio::ip::address_v4::loopback(), 0});
    hung_listener_.listen(drops_syns ? 0 : 100);
    if (drops_syns) queued_socket_.connect(hung_listener_.local_endpoint());
    return hung_listener_.local_endpoint();
  }

  std::multiset<std::string> collect_replies(int count) {
    std::multiset<std::string> replies;
    for (int index = 0; index < count; ++index) {
      const auto reply = start_request({.target = "/", .deadline = get_boot_time() + 30s}).get();
      replies.emplace(reply ? reply->body.get_view() : reply.error().message);
    }
    return replies;
  }

  std::shared_ptr<Records> records_ = std::make_shared<Records>();
  std::shared_ptr<AddressPool> addresses_;
  std::vector<std::unique_ptr<Server>> servers_;
  Tcp::acceptor hung_listener_{threads_.get_next_executor()};
  Tcp::socket queued_socket_{threads_.get_next_executor()};
};

TEST_F(AddressPoolTest, SpreadsConnectionsEvenly) {
  set_records(std::vector{add_server(), add_server(), add_server()});
  EXPECT_THAT(collect_replies(6), ::testing::ElementsAre("0", "0", "1", "1", "2", "2"));
}

TEST_F(AddressPoolTest, SkipsAddressesThatDropOrRefuseConnections) {
  set_records(std::vector{add_hung_server(/*drops_syns=*/true), add_server(), add_server()});
  servers_.pop_back();
  EXPECT_EQ(collect_replies(10).count("0"), 10);
  EXPECT_EQ(addresses_->select_address({}).value()->get_endpoint().port(), servers_[0]->get_port());
}

TEST_F(AddressPoolTest, ServerThatAcceptsButHangsGetsOneConnection) {
  const Endpoint hung = add_hung_server(/*drops_syns=*/false);
  set_records(std::vector{hung, add_server()});
  std::unique_ptr<AddressPool::Selection> unanswered;
  run_task(wait_until([&] {
    unanswered = addresses_->select_address({}).value();
    return unanswered && unanswered->get_endpoint() == hung;
  }));
  EXPECT_EQ(collect_replies(10).count("0"), 10);
}

TEST_F(AddressPoolTest, DiscardsIdleConnectionsToAFailedAddress) {
  const std::vector endpoints{add_server(true), add_server(true)};
  set_records(endpoints);
  const int unused_index = collect_replies(1).contains("0") ? 1 : 0;
  addresses_->select_address({&endpoints[unused_index], 1}).value()->record_failure();
  EXPECT_EQ(collect_replies(3).count(std::to_string(unused_index)), 3);
}

TEST_F(AddressPoolTest, KeepsAddressesWhileTheResolverFailsOrBlocks) {
  set_records(std::vector{add_server()});
  ASSERT_TRUE(send_get());
  const auto force_queries = [&](int count) {
    run_task(wait_until([&, target_count = records_->query_count + count] {
      addresses_->select_address({}).value()->record_failure();
      return records_->query_count >= target_count;
    }));
  };
  {
    const std::scoped_lock blocking_lock(records_->mutex);
    force_queries(1);
    EXPECT_EQ(collect_replies(3).count("0"), 3);
  }
  set_records(make_error(ErrorCode::storage_unavailable, "resolver outage"));
  force_queries(2);
  EXPECT_EQ(collect_replies(3).count("0"), 3);
}

TEST_F(AddressPoolTest, FollowsTheRecordsAfterAFailure) {
  set_records(make_error(ErrorCode::storage_unavailable, "resolver outage"));
  EXPECT_THAT(send_get().error().message, ::testing::HasSubstr("resolver outage"));
  for (const char* expected : {"0", "1"}) {
    set_records(std::vector{add_server()});
    while (!collect_replies(1).contains(expected)) std::this_thread::sleep_for(1ms);
    servers_.back()->stop(0s);
  }
}

TEST_F(AddressPoolTest, DeadlineEndsTheWaitForTheFirstResolution) {
  const std::scoped_lock blocking_lock(records_->mutex);
  const auto reply = start_request({.target = "/", .deadline = get_boot_time() + 50ms}).get();
  EXPECT_THAT(reply.error().message, ::testing::HasSubstr("timeout"));
}

}  // namespace
}  // namespace blobpool::http
