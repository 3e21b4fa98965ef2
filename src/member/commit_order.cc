#include "member/commit_order.h"

#include <algorithm>

namespace blobpool {

Task<Status> CommitOrder::prepare_in_order(std::set<RefName> names, Task<Status> preparation) {
  const auto entry = pending_names_.insert(pending_names_.end(), std::move(names));
  const auto shares_name = [&](const std::set<RefName>& other) {
    return std::ranges::any_of(*entry, [&](const RefName& name) { return other.contains(name); });
  };
  const Status status = co_await std::move(preparation);
  if (status) {
    co_await removal_.wait_until(
        [&] { return std::none_of(pending_names_.begin(), entry, shares_name); });
  }
  pending_names_.erase(entry);
  removal_.notify_all();
  co_return status;
}

}  // namespace blobpool
