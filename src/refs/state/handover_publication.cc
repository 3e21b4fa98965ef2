#include "refs/state/handover_publication.h"

#include "base/errors.h"

namespace blobpool {

Task<Status> publish_handovers(Pool& pool, HandoverSet handovers, RequestOptions options) {
  const auto add_handovers = [&](PoolState& state) -> Result<bool> {
    handovers.add_handovers(state.handovers);
    return std::exchange(state.handovers, handovers.get_handovers()) != handovers.get_handovers();
  };
  CO_RETURN_IF_ERROR(co_await pool.update_state(add_handovers, options));
  co_return Status();
}

}  // namespace blobpool
