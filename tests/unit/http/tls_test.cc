#include <openssl/pem.h>
#include <openssl/x509.h>

#include <filesystem>

#include "http_fixture.h"

namespace blobpool::http {
namespace {

using ::testing::HasSubstr;

/// Writes a self-signed certificate for "localhost", and its key, to one file.
void write_certificate(const std::string& path) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  const auto* host = reinterpret_cast<const unsigned char*>("localhost");
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, host, -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  ASSERT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  PEM_write_bio_X509(file.get(), certificate.get());
  PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
}

class TlsTest : public HttpFixture {
 protected:
  void SetUp() override { write_certificate(pem_file_); }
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
  select_host("127.0.0.1", pem_file_);
  EXPECT_THAT(send_get().error().message, HasSubstr("mismatch"));
}

TEST_F(TlsTest, MissingKeyFileIsNamed) {
  const auto server = Server::start(threads_, {"127.0.0.1:0", pem_file_, "absent.pem"}, echo_body);
  EXPECT_THAT(server.error().message, HasSubstr("absent.pem"));
}

}  // namespace
}  // namespace blobpool::http
