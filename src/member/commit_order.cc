#include "member/commit_order.h"

#include <algorithm>

#include "base/errors.h"

namespace blobpool {

Task<Result<CommitOrder::Ticket>> CommitOrder::prepare_in_order(std::set<RefName> names,
                                                                Task<Status> preparation) {
  const auto entry = pending_names_.insert(pending_names_.end(), std::move(names));
  const Ticket ticket(nullptr, [this, entry](void*) {
    pending_names_.erase(entry);
    removal_.notify_all();
  });
  const auto shares_name = [&](const std::set<RefName>& other) {
    return std::ranges::any_of(*entry, [&](const RefName& name) { return other.contains(name); });
  };
  CO_RETURN_IF_ERROR(co_await std::move(preparation));
  co_await removal_.wait_until(
      [&] { return std::none_of(pending_names_.begin(), entry, shares_name); });
  co_return ticket;
}

}  // namespace blobpool
