#include "http/connector.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/errors.h"

namespace blobpool::http {
namespace {

constexpr Duration kAttemptDelay = 200ms;
// Only the first resolution of a name is waited for.
constexpr Duration kResolutionPollInterval = 1ms;

}  // namespace

Task<Result<Connector::Attempt>> Connector::connect_to_any(AddressPool& addresses) {
  const Status status = co_await run_attempts(addresses);
  bool is_older_than_connected = true;
  for (Attempt& attempt : attempts_) {
    if (&attempt == connected_attempt_) {
      is_older_than_connected = false;
      continue;
    }
    if (is_older_than_connected) attempt.address->record_failure();
    boost::system::error_code error;
    std::ignore = attempt.socket.close(error);
  }
  CO_RETURN_IF_ERROR(status);
  co_return std::move(*connected_attempt_);
}

void Connector::abort_attempts(std::string_view reason) {
  is_aborted_ = true;
  failure_reason_ = reason;
  timer_.cancel();
}

Task<Status> Connector::run_attempts(AddressPool& addresses) {
  std::vector<Endpoint> attempted;
  while (!is_aborted_) {
    if (connected_attempt_ != nullptr) co_return Status();
    CO_ASSIGN_OR_RETURN(auto address, addresses.select_address(attempted));
    if (address) {
      attempted.push_back(address->get_endpoint());
      start_attempt(std::move(address));
    } else if (!attempts_.empty() && failure_count_ == attempts_.size()) {
      break;
    }
    timer_.expires_after(attempts_.empty() ? kResolutionPollInterval : kAttemptDelay);
    co_await timer_.async_wait(asio::as_tuple(asio::use_awaitable));
  }
  co_return make_error(ErrorCode::storage_unavailable, "{} failed: {}",
                       attempts_.empty() ? "name resolution" : "connect", failure_reason_);
}

void Connector::start_attempt(std::unique_ptr<AddressPool::Selection> address) {
  Attempt& attempt =
      attempts_.emplace_back(asio::ip::tcp::socket(timer_.get_executor()), std::move(address));
  const auto record_result = [self = shared_from_this(),
                              &attempt](boost::system::error_code error) {
    if (self->is_aborted_ || self->connected_attempt_ != nullptr) return;
    if (error) {
      ++self->failure_count_;
      self->failure_reason_ = error.message();
    } else {
      self->connected_attempt_ = &attempt;
    }
    self->timer_.cancel();
  };
  attempt.socket.async_connect(attempt.address->get_endpoint(), record_result);
}

}  // namespace blobpool::http
