#include "http/tls_session.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <filesystem>

#include "base/errors.h"

namespace blobpool::http {
namespace {

namespace ssl = asio::ssl;
using boost::system::error_code;

constexpr auto kAsTuple = asio::as_tuple(asio::use_awaitable);

constexpr std::size_t kReadBufferSize = 64 * kKiB;
constexpr std::size_t kMaxReadSize = kMiB;
constexpr std::size_t kMaxWriteSize = 128 * kKiB;
constexpr std::size_t kRecordOverheadSize = 4 * kKiB;
// OpenSSL's suites, with the fastest first.
constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";

template <typename Configure>
Result<TlsContext> create_tls_context(ssl::context::method method, std::string_view files,
                                      Configure configure) {
  auto context = std::make_shared<ssl::context>(method);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_ciphersuites(context->native_handle(), kCipherSuites);
  SSL_CTX_set_read_ahead(context->native_handle(), 1);
  SSL_CTX_set_default_read_buffer_len(context->native_handle(), kReadBufferSize);
  // Only a write sends output, so a reader could not answer a renegotiation.
  SSL_CTX_set_options(context->native_handle(), SSL_OP_NO_RENEGOTIATION);
  try {
    configure(*context);
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::invalid_argument, "cannot load {}: {}", files,
                      error.code().message());
  }
  return context;
}

/// The library's default location is inside its installation prefix, which a package lacks.
void load_system_certificates(ssl::context& context) {
  context.set_default_verify_paths();
  if (std::getenv("SSL_CERT_FILE") != nullptr) return;
  for (const char* file :
       {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt"}) {
    if (std::filesystem::exists(file)) context.load_verify_file(file);
  }
}

std::optional<asio::ip::address> parse_ip_address(const std::string& host) {
  error_code error;
  const auto address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

void require_server_name(SSL* session, const std::string& name) {
  if (parse_ip_address(name)) {
    BLOBPOOL_ASSERT(X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), name.c_str()) == 1);
    return;
  }
  BLOBPOOL_ASSERT(SSL_set1_host(session, name.c_str()) == 1);
  SSL_set_tlsext_host_name(session, name.c_str());
}

BIO* create_output_bio(TlsOutput& output) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index(), "output");
    BIO_meth_set_write(created, [](BIO* bio, const char* data, int size) {
      static_cast<TlsOutput*>(BIO_get_data(bio))->append_bytes({data, data + size});
      return size;
    });
    BIO_meth_set_ctrl(created, [](BIO* /*bio*/, int command, auto number, void* /*pointer*/) {
      return static_cast<decltype(number)>(command == BIO_CTRL_FLUSH);
    });
    return created;
  }();
  BIO* bio = BIO_new(method);
  BIO_set_data(bio, &output);
  return bio;
}

}  // namespace

Result<TlsContext> create_client_tls_context(const std::string& ca_file) {
  return create_tls_context(ssl::context::tls_client, fmt::format("tls_ca_file={:?}", ca_file),
                            [&](ssl::context& context) {
                              context.set_verify_mode(ssl::verify_peer);
                              if (ca_file.empty()) {
                                load_system_certificates(context);
                              } else {
                                context.load_verify_file(ca_file);
                              }
                            });
}

Result<TlsContext> create_server_tls_context(const std::string& certificate_file,
                                             const std::string& key_file, bool saves_memory) {
  return create_tls_context(
      ssl::context::tls_server,
      fmt::format("tls_certificate_file={:?} with tls_key_file={:?}", certificate_file, key_file),
      [&](ssl::context& context) {
        if (saves_memory) {
          SSL_CTX_set_mode(context.native_handle(), SSL_MODE_RELEASE_BUFFERS);
          SSL_CTX_set_default_read_buffer_len(context.native_handle(), 0);
        }
        context.use_certificate_chain_file(certificate_file);
        context.use_private_key_file(key_file, ssl::context::pem);
      });
}

void TlsOutput::reserve_space(std::size_t added_size) {
  if (size_ + added_size <= buffer_.size()) return;
  MutableBuffer larger_buffer((2 * size_) + added_size);
  std::copy_n(buffer_.data(), size_, larger_buffer.data());
  buffer_ = std::move(larger_buffer);
}

void TlsOutput::append_bytes(std::string_view bytes) {
  reserve_space(bytes.size());
  size_ += bytes.copy(buffer_.data() + size_, bytes.size());
}

Bytes TlsOutput::take_bytes() {
  return std::exchange(buffer_, {}).share_range(0, std::exchange(size_, 0));
}

TlsSession::TlsSession(Tcp::socket& socket, const TlsContext& context,
                       const std::optional<std::string>& server_name)
    : socket_(socket), session_(SSL_new(context->native_handle()), SSL_free) {
  BLOBPOOL_ASSERT(session_ != nullptr);
  SSL_set_bio(session_.get(), BIO_new_socket(socket.native_handle(), BIO_NOCLOSE),
              create_output_bio(output_));
  if (server_name) {
    require_server_name(session_.get(), *server_name);
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
}

// After each suspension the socket may be closed, and its descriptor may belong to another file.
Task<error_code> TlsSession::perform_handshake() {
  error_code error;
  if (socket_.native_non_blocking(true, error)) co_return error;
  while (socket_.is_open()) {
    ERR_clear_error();
    const int result = SSL_do_handshake(session_.get());
    const error_code handshake_error = result == 1 ? error_code() : get_last_error(result);
    error = co_await flush_output();
    if (handshake_error != asio::error::would_block)
      co_return handshake_error ? handshake_error : error;
    if (!error) std::tie(error) = co_await socket_.async_wait(Tcp::socket::wait_read, kAsTuple);
    if (error) co_return error;
  }
  co_return asio::error::operation_aborted;
}

std::optional<std::string_view> TlsSession::get_verification_error() const {
  const auto result = SSL_get_verify_result(session_.get());
  if (result == X509_V_OK) return std::nullopt;
  return X509_verify_cert_error_string(result);
}

Task<TlsSession::IoResult> TlsSession::read_some(std::span<char> buffer) {
  // A fast sender must not keep the thread from its other connections.
  co_await asio::post(socket_.get_executor(), asio::use_awaitable);
  buffer = buffer.first(std::min(buffer.size(), kMaxReadSize));
  std::size_t size = 0;
  while (size < buffer.size() && !read_error_) {
    if (!socket_.is_open()) co_return IoResult{asio::error::operation_aborted, 0};
    ERR_clear_error();
    std::size_t record_size = 0;
    const int result =
        SSL_read_ex(session_.get(), buffer.data() + size, buffer.size() - size, &record_size);
    if (result == 1) {
      size += record_size;
    } else if (const error_code error = get_last_error(result); error != asio::error::would_block) {
      read_error_ = error;
    } else if (size == 0) {
      std::tie(read_error_) = co_await socket_.async_wait(Tcp::socket::wait_read, kAsTuple);
    } else {
      break;
    }
  }
  co_return IoResult{size > 0 ? error_code() : read_error_, size};
}

bool TlsSession::has_input() {
  if (read_error_) return true;
  ERR_clear_error();
  char byte = 0;
  const int result = SSL_peek(session_.get(), &byte, 1);
  if (result == 1) return true;
  const error_code error = get_last_error(result);
  if (error == asio::error::would_block) return false;
  read_error_ = error;
  return true;
}

error_code TlsSession::encrypt_prefix(ByteChain& content, ByteChain& output) {
  output_.reserve_space(std::min(content.size(), kMaxWriteSize) + kRecordOverheadSize);
  std::size_t size = 0;
  ERR_clear_error();
  for (const Bytes& buffer : content.get_segments()) {
    std::size_t written_size = 0;
    const int result = SSL_write_ex(session_.get(), buffer.data(),
                                    std::min(buffer.size(), kMaxWriteSize - size), &written_size);
    if (result != 1) return get_last_error(result);
    size += written_size;
    if (size == kMaxWriteSize) break;
  }
  content = content.get_slice(size, content.size() - size);
  output.append(output_.take_bytes());
  return {};
}

error_code TlsSession::get_last_error(int result) const {
  const int system_error = errno;
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return asio::error::would_block;
    case SSL_ERROR_ZERO_RETURN:
      return asio::error::eof;
    case SSL_ERROR_SSL:
      return {static_cast<int>(ERR_get_error()), asio::error::get_ssl_category()};
    default:
      return {system_error != 0 && system_error != EAGAIN ? system_error : ECONNRESET,
              boost::system::system_category()};
  }
}

Task<error_code> TlsSession::flush_output() {
  const Bytes output = output_.take_bytes();
  const auto transfer_all_at_once = [](const error_code& error, std::size_t /*size*/) {
    return error ? 0 : SIZE_MAX;
  };
  const auto [error, size] = co_await asio::async_write(socket_, asio::buffer(output.get_view()),
                                                        transfer_all_at_once, kAsTuple);
  co_return error;
}

}  // namespace blobpool::http
