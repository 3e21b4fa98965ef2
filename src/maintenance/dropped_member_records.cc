#include "maintenance/dropped_member_records.h"

#include <algorithm>

#include "base/errors.h"
#include "refs/state/handover_publication.h"
#include "refs/state/namespace_state.h"

namespace blobpool::gc {

Task<Status> preserve_handovers(Pool& pool, Head head, RequestOptions options) {
  const Result<NamespaceSummary> summary = co_await load_summary(pool, std::move(head), options);
  // If an object is missing because the head has changed, the retirement fails its condition.
  if (has_error(summary, ErrorCode::corrupt) || has_error(summary, ErrorCode::unproven)) {
    co_return Status();
  }
  if (!summary) co_return std::unexpected(summary.error());
  if (summary->get_handover_set().get_handovers().empty()) co_return Status();
  co_return co_await publish_handovers(pool, summary->get_handover_set(), options);
}

Task<Status> mark_registration_dropped(Pool& pool, NamespaceId id, RequestOptions options) {
  const auto mark_dropped = [&](PoolState& state) -> Result<bool> {
    const auto entry = std::ranges::find(state.registrations, id, &Registration::namespace_id);
    return entry != state.registrations.end() && !std::exchange(entry->is_dropped, true);
  };
  CO_RETURN_IF_ERROR(co_await pool.update_state(mark_dropped, options));
  co_return Status();
}

}  // namespace blobpool::gc
