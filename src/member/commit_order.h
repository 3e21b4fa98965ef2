#pragma once

#include <list>
#include <memory>
#include <set>

#include "base/runtime.h"
#include "refs/commit/transaction_builder.h"

namespace blobpool {

/// Keeps the commits that name one part in call order while they wait for relink proofs or claims.
/// The commit queue orders them from then on.
class CommitOrder {
 public:
  /// Later calls that share a name wait until it is destroyed, on the runtime's executor.
  using Ticket = std::shared_ptr<void>;

  explicit CommitOrder(Runtime& runtime) : removal_(runtime) {}

  [[nodiscard]] bool is_empty() const { return pending_names_.empty(); }

  /// Runs `preparation`, and returns after each earlier ticket that shares one of `names`.
  Task<Result<Ticket>> prepare_in_order(std::set<RefName> names, Task<Status> preparation);

 private:
  std::list<std::set<RefName>> pending_names_;
  Condition removal_;
};

}  // namespace blobpool
