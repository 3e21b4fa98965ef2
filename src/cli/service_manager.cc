#include "cli/service_manager.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <cstdlib>

#include "base/log.h"

namespace blobpool::cli {

void notify_service_ready() {
  using Protocol = boost::asio::local::datagram_protocol;
  const char* variable = ::secure_getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return;
  std::string path = variable;
  if (path.starts_with('@')) path.front() = '\0';  // The abstract namespace.
  try {
    boost::asio::io_context context;
    Protocol::socket(context, Protocol())
        .send_to(boost::asio::buffer(std::string_view("READY=1")), Protocol::endpoint(path));
  } catch (const boost::system::system_error& error) {
    log_event(LogLevel::error, "service_notification_failed", "NOTIFY_SOCKET={}: {}", variable,
              error.code().message());
  }
}

}  // namespace blobpool::cli
