#pragma once

#include "http/connection.h"
#include "http/message_reader.h"
#include "http/server.h"
#include "http/slow_clients/large_header_limit.h"
#include "http/slow_clients/reply_writer.h"

namespace blobpool::http {

/// What all sessions of a server share.
struct ServerContext {
  ServerOptions options;
  Handler handler;
  std::unique_ptr<LargeHeaderLimit> large_headers = std::make_unique<LargeHeaderLimit>();
};

/// The server's side of one connection. Use it on the connection's executor.
class ServerSession {
 public:
  /// `context` must outlive serve_requests() and refuse_request().
  ServerSession(const ServerContext& context, TlsContext tls_context, Tcp::socket socket);

  [[nodiscard]] const Executor& get_executor() const { return connection_->get_executor(); }

  /// Returns when the connection has ended.
  Task<> serve_requests();
  /// Answers the first request with `overloaded`, unless its target is unlimited.
  Task<> refuse_request();

  /// Closes the connection once it has no request in progress.
  void start_draining();
  void close_connection() { connection_->abort_operations("the server is stopping"); }

 private:
  Task<Result<MessageHeader>> read_header();
  /// Returns true if the connection can carry another request.
  Task<bool> serve_request(MessageHeader header);
  Task<ServerResponse> call_handler(MessageHeader header, ReplyWriter& writer);
  /// Returns false if the connection must be closed.
  static Task<bool> write_response(ReplyWriter& writer, ServerResponse response,
                                   bool is_head_request, bool is_last);
  Task<> reply_with_error(int status, Error error);
  Task<bool> discard_body();
  Task<> close_gracefully();
  [[nodiscard]] ServerResponse make_error_response(int status, const Error& error) const;

  const ServerContext& context_;
  TlsContext tls_context_;
  asio::ip::address client_address_;
  std::shared_ptr<Connection> connection_;
  MessageReader reader_;
  std::uint64_t request_count_ = 0;
  bool has_request_ = false;
  bool is_draining_ = false;
  bool is_continue_expected_ = false;
};

}  // namespace blobpool::http
