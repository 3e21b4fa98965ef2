#pragma once

#include <gmock/gmock.h>

#include <boost/asio/steady_timer.hpp>

#include "http/client.h"
#include "support/loopback_server.h"

namespace blobpool::http {

/// Yields `bytes` `count` times, and then ends or fails.
class RepeatingSource final : public ByteSource {
 public:
  RepeatingSource(Bytes bytes, std::uint64_t count, Result<Bytes> end = Bytes())
      : bytes_(std::move(bytes)), count_(count), end_(std::move(end)) {}

  Task<Result<Bytes>> read_next() override {
    if (count_ == 0) co_return end_;
    --count_;
    co_return bytes_;
  }

 private:
  Bytes bytes_;
  std::uint64_t count_;
  Result<Bytes> end_;
};

inline Task<ServerResponse> echo_body(ServerRequest& request) {
  Result<ByteChain> body = co_await read_all(*request.body, kGiB);
  if (!body) co_return ServerResponse{.status = 400, .body = {Bytes(body.error().message)}};
  co_return ServerResponse{.body = {*std::move(body)}};
}

inline Handler make_constant_handler(ServerResponse response) {
  return [response](ServerRequest& /*request*/) -> Task<ServerResponse> { co_return response; };
}

template <typename Predicate>
Task<> wait_until(Predicate predicate) {
  while (!predicate()) {
    asio::steady_timer timer(co_await asio::this_coro::executor, 1ms);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

class HttpFixture : public ::testing::Test {
 protected:
  void start_server(Handler handler, ServerOptions options = {}) {
    server_ = testing::start_loopback_server(threads_, std::move(handler), std::move(options));
    client_ = create_client({});
  }

  std::shared_ptr<Client> create_client(ClientOptions options) {
    if (options.origin.empty()) options.origin = testing::get_origin(*server_);
    return Client::create(threads_, options).value();
  }

  template <typename T>
  T run_task(Task<T> task) {
    return testing::run_blocking(threads_, std::move(task));
  }

  std::future<Result<ClientResponse>> start_request(ClientRequest request = {.target = "/"}) {
    return asio::co_spawn(threads_.get_next_executor(), client_->send(std::move(request)),
                          asio::use_future);
  }
  Result<ClientResponse> send_get() { return start_request().get(); }
  Result<ClientResponse> send_put(Body body) {
    return start_request({.method = "PUT", .target = "/", .body = std::move(body)}).get();
  }

  IoThreads threads_{2, "test-io"};
  std::unique_ptr<Server> server_;
  std::shared_ptr<Client> client_;
};

}  // namespace blobpool::http
