#include <filesystem>

#include "http/certificate.h"
#include "http_fixture.h"

namespace blobpool::http {
namespace {

using ::testing::HasSubstr;

class TlsTest : public HttpFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(write_self_signed_certificate(pem_file_, "DNS:localhost")); }
  void TearDown() override { std::filesystem::remove(pem_file_); }

  void start_tls_server(Handler handler) {
    start_server(std::move(handler),
                 {.tls_certificate_file = pem_file_, .tls_key_file = pem_file_});
    select_host("localhost", pem_file_);
  }
  void select_host(std::string_view host, std::string ca_file) {
    client_ = create_client(
        {fmt::format("https://{}:{}", host, server_->get_port()), std::move(ca_file)});
  }

  const std::string pem_file_ = fmt::format("{}/tls_test_{}.pem", ::testing::TempDir(), getpid());
};

TEST_F(TlsTest, EchoesOnOneConnection) {
  start_tls_server(echo_body);
  for (const std::size_t size : {std::uint64_t{1}, 5 * kMiB}) {
    const Bytes body(std::string(size, 'x'));
    EXPECT_EQ(send_put({body}).value().body, body);
  }
  EXPECT_EQ(server_->get_connection_count(), 1);
}

TEST_F(TlsTest, EarlyReplyReachesTheClient) {
  start_tls_server(make_constant_handler({.status = 503, .body = {Bytes(std::string(kMiB, 'e'))}}));
  const ClientResponse response = send_put({Bytes(std::string(32 * kMiB, 'x'))}).value();
  EXPECT_EQ(response.status, 503);
  EXPECT_EQ(response.body.size(), kMiB);
}

TEST_F(TlsTest, RefusesUntrustedCertificateAndOtherHost) {
  start_tls_server(echo_body);
  select_host("localhost", "");
  EXPECT_THAT(send_get().error().message, HasSubstr("self-signed"));
  EXPECT_FALSE(send_get().error().is_transient());
  select_host("127.0.0.1", pem_file_);
  EXPECT_THAT(send_get().error().message, HasSubstr("mismatch"));
}

TEST_F(TlsTest, MissingKeyFileIsNamed) {
  const auto server = Server::start(threads_, {"127.0.0.1:0", pem_file_, "absent.pem"}, echo_body);
  EXPECT_THAT(server.error().message, HasSubstr("absent.pem"));
}

}  // namespace
}  // namespace blobpool::http
