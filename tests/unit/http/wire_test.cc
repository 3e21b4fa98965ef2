#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <latch>

#include "http_fixture.h"

namespace blobpool::http {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

/// Talks to the server as other HTTP clients do, over a blocking socket.
class WireTest : public HttpFixture {
 protected:
  void connect_to_handler(Handler handler) {
    start_server(std::move(handler));
    socket_.connect({asio::ip::address_v4::loopback(), server_->get_port()});
  }
  void write_text(std::string_view text) { asio::write(socket_, asio::buffer(text)); }

  /// Ends the request stream, and returns all that the server sends.
  std::string read_to_end() {
    socket_.shutdown(asio::socket_base::shutdown_send);
    std::string text;
    boost::system::error_code error;
    asio::read(socket_, asio::dynamic_buffer(text), error);
    EXPECT_EQ(error, asio::error::eof);
    return text;
  }

  asio::io_context context_;
  asio::ip::tcp::socket socket_{context_};
};

TEST_F(WireTest, FirstBodyReadAnswersExpectContinue) {
  connect_to_handler(echo_body);
  write_text("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n");
  std::string interim;
  asio::read_until(socket_, asio::dynamic_buffer(interim), "\r\n\r\n");
  EXPECT_THAT(interim, StartsWith("HTTP/1.1 100 "));
  write_text("body");
  EXPECT_THAT(read_to_end(), EndsWith("\r\n\r\nbody"));
}

TEST_F(WireTest, ReplyInPlaceOfContinueEndsTheConnectionAlsoForAnEmptyBody) {
  connect_to_handler([](ServerRequest& /*request*/) -> Task<ServerResponse> {
    co_return ServerResponse{.status = 403};
  });
  write_text("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 0\r\n\r\n");
  const std::string response = read_to_end();
  EXPECT_THAT(response, StartsWith("HTTP/1.1 403 "));
  EXPECT_THAT(response, ::testing::HasSubstr("Connection: close\r\n"));
}

TEST_F(WireTest, BusyIoThreadsDoNotDelayAccepts) {
  start_server(echo_body);
  const auto is_accepted = std::make_shared<std::latch>(1);
  for (std::size_t index = 0; index < threads_.get_thread_count(); ++index) {
    asio::post(threads_.get_next_executor(), [is_accepted] { is_accepted->wait(); });
  }
  socket_.connect({asio::ip::address_v4::loopback(), server_->get_port()});
  while (server_->get_connection_count() == 0) std::this_thread::yield();
  is_accepted->count_down();
  write_text("GET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(read_to_end(), StartsWith("HTTP/1.1 200 "));
}

TEST_F(WireTest, EarlyReplyReachesAClientThatSendsItsWholeBodyFirst) {
  connect_to_handler(make_constant_handler({.status = 409}));
  write_text(fmt::format("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", 32 * kMiB));
  write_text(std::string(32 * kMiB, 'x'));
  EXPECT_THAT(read_to_end(), StartsWith("HTTP/1.1 409 "));
}

TEST_F(WireTest, UnreadBodyIsNotTakenForARequest) {
  connect_to_handler([](ServerRequest& request) -> Task<ServerResponse> {
    co_return ServerResponse{.body = {Bytes(fmt::format("<{}>", request.target))}};
  });
  const std::string body = "GET /inner HTTP/1.1\r\n\r\n";
  write_text(fmt::format("PUT /first HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", body.size(), body) +
             "GET /second HTTP/1.1\r\n\r\n");
  const std::string replies = read_to_end();
  EXPECT_THAT(replies, HasSubstr("</first>"));
  EXPECT_THAT(replies, EndsWith("</second>"));
  EXPECT_FALSE(replies.contains("inner"));
}

TEST_F(WireTest, ChunkExtensionsAndTrailersAreSkipped) {
  connect_to_handler(echo_body);
  write_text(
      "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
      "2;name=value\r\nab\r\n1\r\nc\r\n0\r\nField: value\r\n\r\n");
  EXPECT_THAT(read_to_end(), EndsWith("\r\n\r\nabc"));
}

TEST_F(WireTest, TruncatedOrMalformedRequestsGet400) {
  for (const char* request :
       {"PUT / HTTP/1.1\r\nContent-Length: 10\r\n\r\nshort",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nshort\r\n",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n",
        "PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        "PUT / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", "not http\r\n\r\n"}) {
    connect_to_handler(echo_body);
    write_text(request);
    EXPECT_THAT(read_to_end(), StartsWith("HTTP/1.1 400 ")) << request;
    socket_.close();
  }
}

}  // namespace
}  // namespace blobpool::http
