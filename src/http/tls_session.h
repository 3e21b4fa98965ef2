#pragma once

#include <openssl/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <optional>
#include <span>

#include "blobpool/bytes.h"

namespace boost::asio::ssl {
class context;
}

namespace blobpool::http {

using Tcp = asio::ip::tcp;
using TlsContext = std::shared_ptr<asio::ssl::context>;

/// Trusts the certificates in `ca_file`, or the system's if it is empty.
Result<TlsContext> create_client_tls_context(const std::string& ca_file);
/// With `saves_memory`, a session buffers one record at most, and nothing while it is idle.
Result<TlsContext> create_server_tls_context(const std::string& certificate_file,
                                             const std::string& key_file, bool saves_memory);

/// The records that OpenSSL has produced. Large ones are in a buffer of the buffer pool.
class TlsOutput {
 public:
  void reserve_space(std::size_t added_size);
  void append_bytes(std::string_view bytes);
  Bytes take_bytes();

 private:
  MutableBuffer buffer_;
  std::size_t size_ = 0;
};

/// TLS on a socket. Unlike asio::ssl::stream, it moves several records per system call and per turn
/// of the event loop (journal/tls-cpu.md). One read and one write may be pending.
class TlsSession {
 public:
  using IoResult = std::tuple<boost::system::error_code, std::size_t>;

  /// A client has the `server_name` that the certificate must match. `socket` must outlive it.
  TlsSession(Tcp::socket& socket, const TlsContext& context,
             const std::optional<std::string>& server_name);

  Task<boost::system::error_code> perform_handshake();
  /// Why the peer's certificate was refused, if it was.
  [[nodiscard]] std::optional<std::string_view> get_verification_error() const;

  Task<IoResult> read_some(std::span<char> buffer);
  /// True if read_some() would not wait. The socket must be open.
  bool has_input();
  /// Removes a prefix of `content`, and appends its records to `output`, which the caller sends.
  boost::system::error_code encrypt_prefix(ByteChain& content, ByteChain& output);

 private:
  /// Classifies the failure of the last call of OpenSSL; `would_block` if it needs more input.
  [[nodiscard]] boost::system::error_code get_last_error(int result) const;
  Task<boost::system::error_code> flush_output();

  Tcp::socket& socket_;
  /// The encrypted bytes that are not yet sent. OpenSSL has its address.
  TlsOutput output_;
  /// Reported after the bytes that preceded it.
  boost::system::error_code read_error_;
  const std::unique_ptr<SSL, void (*)(SSL*)> session_;
};

}  // namespace blobpool::http
