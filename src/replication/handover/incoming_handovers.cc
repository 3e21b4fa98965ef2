#include "replication/handover/incoming_handovers.h"

#include <algorithm>

#include "refs/head/fence.h"
#include "refs/state/namespace_state.h"
#include "replication/handover/promotion.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {
namespace {

constexpr Duration kPeerTimeout = 2s;

/// Returns the handovers in the log of `head` that `known` lacks, or none if the log is damaged.
Task<Result<std::vector<Handover>>> load_unknown_handovers(Pool& pool, Head head,
                                                           const HandoverSet& known) {
  const RequestOptions options = pool.make_request_options();
  const Result<NamespaceSummary> summary = co_await load_summary(pool, head, options);
  if (summary) co_return known.select_unknown(summary->get_handover_set().get_handovers());
  if (has_error(summary, ErrorCode::unproven)) {
    CO_ASSIGN_OR_RETURN(const EffectiveHead next,
                        co_await read_head(pool, head.namespace_id, options));
    if (next.get_presumed_head().get_log_keys() == head.get_log_keys())
      co_return std::vector<Handover>();
  }
  if (summary.error().is_transient()) co_return std::unexpected(summary.error());
  co_return std::vector<Handover>();
}

Task<Status> add_logged_handovers(Pool& pool, NamespaceId id, const std::string& member,
                                  HandoverSet& known) {
  Result<EffectiveHead> current = co_await read_head(pool, id, pool.make_request_options());
  if (has_error(current, ErrorCode::corrupt)) co_return Status();
  CO_RETURN_IF_ERROR(current);
  // `member drop` has published the handovers of a retired log.
  if (current->head.state == HeadState::retired) co_return Status();
  CO_ASSIGN_OR_RETURN(auto unknown,
                      co_await load_unknown_handovers(pool, current->get_presumed_head(), known));
  if (!std::ranges::contains(unknown, member, &Handover::new_writer)) co_return Status();
  if (current->unconfirmed) {
    CO_ASSIGN_OR_RETURN(const EffectiveHead resolved,
                        co_await resolve_last_batch(pool, *current, pool.make_request_options()));
    CO_ASSIGN_OR_RETURN(unknown, co_await load_unknown_handovers(pool, resolved.head, known));
  }
  known.add_handovers(unknown);
  co_return Status();
}

}  // namespace

Task<Status> record_handover_recipient(Pool& pool, NamespaceId old_namespace_id,
                                       std::string new_writer) {
  const auto add_recipient = [&](PoolState& state) -> Result<bool> {
    const auto entry =
        std::ranges::find(state.registrations, old_namespace_id, &Registration::namespace_id);
    return entry != state.registrations.end() &&
           entry->handover_recipients.insert(new_writer).second;
  };
  CO_RETURN_IF_ERROR(co_await pool.update_state(add_recipient, pool.make_request_options()));
  co_return Status();
}

Task<Status> check_pending_handovers(Pool& pool, PeerChannel& channel, std::string member,
                                     std::string own_name) {
  const std::shared_ptr<const PoolState> state = pool.get_cached_state();
  proto::PendingHandoverRequest request;
  request.set_new_writer(member);
  for (const Registration& registration : state->registrations) {
    if (registration.name == own_name || !registration.handover_recipients.contains(member))
      continue;
    const Result<EffectiveHead> current =
        co_await read_head(pool, registration.namespace_id, pool.make_request_options());
    if (has_error(current, ErrorCode::corrupt)) continue;
    CO_RETURN_IF_ERROR(current);
    // A recipient stays recorded after its handover.
    const bool is_in_doubt = std::ranges::none_of(state->handovers, [&](const Handover& handover) {
      return handover.old_namespace_id == registration.namespace_id &&
             handover.new_writer == member;
    });
    if (!current->has_live_lease()) {
      if (!is_in_doubt || current->may_be_served || current->head.state == HeadState::retired)
        continue;
      const Status status = co_await fence_head(pool, *current, HeadState::fenced,
                                                state->generation, pool.make_request_options());
      if (!has_error(status, ErrorCode::corrupt)) CO_RETURN_IF_ERROR(status);
      continue;
    }
    if (current->head.holder.address.empty()) continue;
    // An unreachable former writer must not prevent a failover.
    const auto reply = co_await call_peer_method<proto::PendingHandoverReply>(
        channel, current->head.holder.address, PeerMethod::check_pending_handover, request,
        pool.get_runtime().get_time() + kPeerTimeout);
    if (reply && reply->is_pending()) {
      co_return make_error(ErrorCode::overloaded, "member={} is handing tables over to member={}",
                           registration.name, member);
    }
  }
  co_return Status();
}

Task<Result<std::vector<Handover>>> load_incoming_handovers(Pool& pool, std::string member,
                                                            std::string own_name) {
  const std::shared_ptr<const PoolState> state = pool.get_cached_state();
  HandoverSet known;
  known.add_handovers(state->handovers);
  for (const Registration& registration : state->registrations) {
    if (registration.name == own_name || !registration.handover_recipients.contains(member))
      continue;
    CO_RETURN_IF_ERROR(
        co_await add_logged_handovers(pool, registration.namespace_id, member, known));
  }
  co_return known.get_handovers();
}

}  // namespace blobpool
