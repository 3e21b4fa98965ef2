#include "http/slow_clients/large_header_limit.h"

#include <boost/asio/post.hpp>

namespace blobpool::http {

void LargeHeaderLimit::add_connection(std::shared_ptr<Connection> connection) {
  const std::scoped_lock lock(mutex_);
  connections_.push_back(std::move(connection));
  if (connections_.size() <= kMaxConnectionCount) return;
  const std::shared_ptr<Connection> oldest = connections_.front();
  connections_.pop_front();
  asio::post(oldest->get_executor(),
             [oldest] { oldest->abort_operations("too many large headers are incomplete"); });
}

void LargeHeaderLimit::remove_connection(const std::shared_ptr<Connection>& connection) {
  const std::scoped_lock lock(mutex_);
  std::erase(connections_, connection);
}

}  // namespace blobpool::http
