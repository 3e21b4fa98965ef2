#pragma once

#include <boost/asio/use_future.hpp>

#include "base/runtime.h"
#include "http/server.h"

namespace blobpool::testing {

/// Runs `task` on one of `threads`, and blocks until it has finished.
template <typename T>
T run_blocking(IoThreads& threads, Task<T> task) {
  return asio::co_spawn(threads.get_next_executor(), std::move(task), asio::use_future).get();
}

/// Starts a server on a free loopback port.
inline std::unique_ptr<http::Server> start_loopback_server(IoThreads& threads,
                                                           http::Handler handler,
                                                           http::ServerOptions options = {}) {
  if (options.listen_address.empty()) options.listen_address = "127.0.0.1:0";
  return http::Server::start(threads, options, std::move(handler)).value();
}

inline std::string get_origin(const http::Server& server, std::string_view scheme = "http") {
  return fmt::format("{}://127.0.0.1:{}", scheme, server.get_port());
}

}  // namespace blobpool::testing
