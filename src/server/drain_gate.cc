#include "server/drain_gate.h"

namespace blobpool::server {

DrainGate::Ticket DrainGate::admit_request() {
  const std::scoped_lock lock(mutex_);
  if (is_closed_) return nullptr;
  ++pending_count_;
  return {this, [](DrainGate* gate) {
            const std::scoped_lock release_lock(gate->mutex_);
            --gate->pending_count_;
            gate->request_ended_.notify_all();
          }};
}

void DrainGate::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
}

bool DrainGate::is_closed() const {
  const std::scoped_lock lock(mutex_);
  return is_closed_;
}

bool DrainGate::wait_until_drained(Duration timeout) {
  std::unique_lock lock(mutex_);
  return request_ended_.wait_for(lock, timeout, [this] { return pending_count_ == 0; });
}

}  // namespace blobpool::server
