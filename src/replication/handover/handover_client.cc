#include "replication/handover/handover_client.h"

#include <algorithm>
#include <ranges>

#include "format/proto_conversion.h"
#include "refs/head/fence.h"
#include "refs/state/namespace_state.h"
#include "replication/handover/incoming_handovers.h"
#include "replication/handover/promotion.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {
namespace {

// Covers the old writer's drain and commit.
constexpr Duration kHandoverTimeout = 10s;

using HandoverResult = Result<std::vector<Handover>>;

Task<HandoverResult> ask_holder(PeerChannel& channel, const EffectiveHead& current,
                                const HandoverRequest& request, TimePoint deadline) {
  proto::HandoverRequest message;
  message.set_namespace_id(std::to_underlying(request.old_namespace_id));
  message.set_new_writer(request.new_writer);
  const PromotionOptions& options = request.options;
  message.set_table_pattern(options.table_pattern);
  message.set_is_failback(options.is_failback);
  for (const std::string& table : options.included_tables) message.add_included_tables(table);
  for (const std::string& table : options.excluded_tables) message.add_excluded_tables(table);
  message.mutable_unused_tables()->Assign(request.unused_tables.begin(),
                                          request.unused_tables.end());
  message.mutable_reusable_tables()->Assign(request.reusable_tables.begin(),
                                            request.reusable_tables.end());
  message.set_is_name_claim(request.is_name_claim);
  message.set_summary(encode_summary(request.known).get_view());
  Result<proto::HandoverReply> reply =
      make_error(ErrorCode::storage_unavailable, "it advertises no address");
  if (const std::string& address = current.head.holder.address; !address.empty()) {
    // Version 0.2.0 ignores the fields that select tables, and lacks this method.
    if (has_error(co_await channel.call_peer(address, PeerMethod::probe_writer, {}, deadline),
                  ErrorCode::unsupported)) {
      co_return make_error(ErrorCode::unsupported,
                           "member={} runs an older version; upgrade or stop it first",
                           request.old_writer);
    }
    reply = co_await call_peer_method<proto::HandoverReply>(channel, address, PeerMethod::hand_over,
                                                            std::move(message), deadline);
  }
  if (reply) co_return read_messages<Handover>(reply->handovers(), read_message);
  if (!reply.error().is_transient()) co_return std::unexpected(reply.error());
  co_return make_error(
      ErrorCode::outcome_unknown,
      "member={} has a lease for {:.0f} more seconds, and has not confirmed the handover: {}",
      request.old_writer, to_seconds(current.head.lease_expires_at - current.store_date.date),
      reply.error().message);
}

/// Returns the handovers in `head` if they leave nothing for `request` to do.
/// Removes from `request` the version vector entries of which `head` has the table and origin: a
/// plan uses no sequence, and the vectors of dropped tables can exceed the size of a peer message.
Task<std::optional<std::vector<Handover>>> find_earlier_handovers(Pool& pool, Head head,
                                                                  HandoverRequest& request,
                                                                  RequestOptions options) {
  const Result<NamespaceSummary> summary = co_await load_summary(pool, head, options);
  if (!summary) co_return std::nullopt;
  std::erase_if(request.known.table_versions, [&](const TableVersion& known) {
    return summary->get_seen_sequence(known.table, known.version.origin) > 0;
  });
  const HandoverResult appended =
      plan_handover(request, *summary, pool.get_cached_state(), head.get_next_sequence());
  if (!appended || !appended->empty()) co_return std::nullopt;
  co_return summary->get_handover_set().get_handovers();
}

Task<HandoverResult> fence_with_handover(Pool& pool, EffectiveHead current,
                                         const HandoverRequest& request, RequestOptions options) {
  NamespaceSummary summary;
  const auto make_transaction = [&](const Head& head) -> Task<Result<std::optional<Transaction>>> {
    CO_ASSIGN_OR_RETURN(summary, co_await load_summary(pool, head, options));
    const auto make_plan = [&] {
      return plan_handover(request, summary, pool.get_cached_state(), head.get_next_sequence());
    };
    Transaction transaction;
    CO_ASSIGN_OR_RETURN(transaction.handovers, make_plan());
    if (!transaction.has_effect()) co_return std::nullopt;
    CO_RETURN_IF_ERROR(
        co_await record_handover_recipient(pool, head.namespace_id, request.new_writer));
    // That has read the pool's state, which can have a newer handover from the new writer.
    CO_ASSIGN_OR_RETURN(transaction.handovers, make_plan());
    if (!transaction.has_effect()) co_return std::nullopt;
    summary.apply_transaction(transaction);
    co_return transaction;
  };
  const Status status =
      co_await fence_head(pool, std::move(current), HeadState::fenced,
                          pool.get_cached_state()->generation, options, make_transaction);
  if (status) co_return summary.get_handover_set().get_handovers();
  if (!status.error().is_transient() && !has_error(status, ErrorCode::precondition_failed)) {
    co_return std::unexpected(status.error());
  }
  co_return make_error(ErrorCode::outcome_unknown, "the fence of member={} is not confirmed: {}",
                       request.old_writer, status.error().message);
}

/// A member that is created again registers in the same object, so it cannot miss the handover.
Task<HandoverResult> take_from_dropped_member(Pool& pool, const HandoverRequest& request,
                                              RequestOptions options) {
  const auto add_handover = [&](PoolState& state) -> Result<bool> {
    const Registration* registration = state.find_registration(request.old_writer);
    if (registration != nullptr && registration->namespace_id != request.old_namespace_id) {
      return make_error(ErrorCode::overloaded, "member={} has just been created again",
                        request.old_writer);
    }
    NamespaceSummary summary({.handovers = state.handovers});
    ASSIGN_OR_RETURN(const std::vector<Handover> appended,
                     plan_handover(request, summary, std::make_shared<PoolState>(state), 0));
    summary.apply_transaction({.handovers = appended});
    state.handovers = summary.get_handover_set().get_handovers();
    return !appended.empty();
  };
  CO_ASSIGN_OR_RETURN(PoolState state, co_await pool.update_state(add_handover, options));
  co_return std::move(state.handovers);
}

}  // namespace

Task<HandoverResult> request_handover(Pool& pool, PeerChannel& channel, HandoverRequest request,
                                      std::optional<EffectiveHead> stopped_head) {
  const RequestOptions options{.deadline = pool.get_runtime().get_time() + kHandoverTimeout};
  if (stopped_head) {
    request.old_namespace_id = stopped_head->head.namespace_id;
    co_return co_await fence_with_handover(pool, *std::move(stopped_head), request, options);
  }
  const PoolState state = *pool.get_cached_state();
  if (const Registration* registration = state.find_registration(request.old_writer)) {
    request.old_namespace_id = registration->namespace_id;
    CO_ASSIGN_OR_RETURN(EffectiveHead current,
                        co_await read_head(pool, request.old_namespace_id, options));
    if (current.has_live_lease()) {
      // An interrupted promotion has left its tables without a writer, so it must not need the
      // holder.
      auto earlier = co_await find_earlier_handovers(pool, current.head, request, options);
      // An unconfirmed batch may be void.
      if (HandoverRequest copy = request;
          earlier &&
          (!current.unconfirmed ||
           co_await find_earlier_handovers(pool, current.get_presumed_head(), copy, options))) {
        co_return *std::move(earlier);
      }
      co_return co_await ask_holder(channel, current, request, options.deadline);
    }
    if (current.head.state != HeadState::retired) {
      co_return co_await fence_with_handover(pool, std::move(current), request, options);
    }
  }
  CO_RETURN_IF_ERROR(check_old_writer_known(request, state));
  co_return co_await take_from_dropped_member(pool, request, options);
}

}  // namespace blobpool
