#include "replication/handover/succession.h"

#include "base/log.h"
#include "replication/handover/succession.pb.h"
#include "replication/peer/peer_messages.h"
#include "replication/peer/witness_group.h"

namespace blobpool {
namespace {

using SuccessionResult = Result<proto::SuccessionReply>;

// As fractions of the takeover timeout. When a request fails, over half of the last promise remains
// for the head write in flight and the one that removes the successor.
constexpr int kRequestIntervalDivisor = 8;
constexpr int kRequestTimeoutDivisor = 4;
constexpr Duration kOfferInterval = 250ms;
constexpr Duration kOfferTimeout = 1s;

Task<> request_promises(Runtime& runtime, PeerChannel& channel,
                        std::shared_ptr<CommitQueue> commit_queue, proto::SuccessionOffer offer) {
  Lease& lease = commit_queue->get_lease();
  const Duration timeout(offer.takeover_timeout_ns());
  proto::PromiseRequest request;
  request.set_successor_instance_id(offer.successor_instance_id());
  request.set_epoch(lease.get_head().epoch);
  do {
    const TimePoint send_time = runtime.get_time();
    const SuccessionResult reply = co_await call_peer_method<proto::SuccessionReply>(
        channel, offer.successor_address(), PeerMethod::request_promise, request,
        send_time + timeout / kRequestTimeoutDivisor);
    if (reply) {
      lease.record_promise(
          offer.successor_instance_id(),
          send_time + std::chrono::floor<Duration>(timeout * (1 - kMaxClockDrift)));
      if (reply->is_withdrawn()) lease.remove_successor();
    } else {
      log_event(lease.has_successor() ? LogLevel::warning : LogLevel::debug,
                "successor_unreachable", "{}", reply.error());
      lease.remove_successor();
    }
    commit_queue->notify_work();
    co_await runtime.sleep_until(send_time + timeout / kRequestIntervalDivisor);
  } while (lease.is_valid() && lease.has_successor());
  commit_queue->notify_work();
}

Task<> send_offers(Runtime& runtime, PeerChannel& channel, const Namespace& own_namespace,
                   Successor successor) {
  while (true) {
    if (const std::shared_ptr<const Head> head = own_namespace.get_standby_head())
      co_await send_offer(runtime, channel, successor, *head);
    co_await runtime.sleep_for(kOfferInterval);
  }
}

}  // namespace

void accept_successors(Pool& pool, PeerChannel& channel, Namespace& own_namespace,
                       WitnessGroup& witnesses) {
  // Expires with the task that requests promises.
  const auto current_offer = std::make_shared<std::weak_ptr<proto::SuccessionOffer>>();
  const auto accept_offer =
      [&, current_offer](proto::SuccessionOffer offer) -> Task<SuccessionResult> {
    const std::shared_ptr<CommitQueue> commit_queue = own_namespace.get_commit_queue();
    if (!commit_queue || offer.holder_instance_id() != own_namespace.get_instance_id()) {
      co_return make_error(ErrorCode::not_mounted, "this process is not the holder");
    }
    // A standby on a copy of the pool reads a head that is not renewed.
    const WallTime lease_end(WallTime::duration(offer.lease_expires_at_ms()));
    if (!current_offer->expired() || lease_end + pool.get_config().get_renewal_interval() <
                                         commit_queue->get_lease().get_head().lease_expires_at) {
      co_return make_error(ErrorCode::conflict, "the holder has a successor, or a newer head");
    }
    const auto accepted = std::make_shared<proto::SuccessionOffer>(std::move(offer));
    *current_offer = accepted;
    witnesses.set_successor_address(accepted->successor_address());
    pool.get_runtime().spawn([&pool, &channel, commit_queue, accepted] {
      return request_promises(pool.get_runtime(), channel, commit_queue, *accepted);
    });
    co_return proto::SuccessionReply();
  };
  set_peer_method<proto::SuccessionOffer>(channel, PeerMethod::offer_succession, accept_offer);
}

void serve_promises(PeerChannel& channel, const PromiseHandlers& handlers) {
  const auto grant_promise = [&](proto::PromiseRequest request) -> Task<SuccessionResult> {
    const auto handler = handlers.find(request.successor_instance_id());
    if (handler == handlers.end())
      co_return make_error(ErrorCode::conflict, "this process is not that successor");
    CO_ASSIGN_OR_RETURN(const Candidacy candidacy, handler->second(request.epoch()));
    proto::SuccessionReply reply;
    reply.set_is_withdrawn(candidacy == Candidacy::withdrawn);
    co_return reply;
  };
  set_peer_method<proto::PromiseRequest>(channel, PeerMethod::request_promise, grant_promise);
}

Task<> send_offer(Runtime& runtime, PeerChannel& channel, Successor successor, Head head) {
  if (head.successor_instance_id != 0 || head.holder.address.empty()) co_return;
  proto::SuccessionOffer offer;
  offer.set_holder_instance_id(head.holder.instance_id);
  offer.set_lease_expires_at_ms(head.lease_expires_at.time_since_epoch().count());
  offer.set_successor_instance_id(successor.instance_id);
  offer.set_successor_address(successor.address);
  offer.set_takeover_timeout_ns(successor.takeover_timeout.count());
  std::ignore = co_await call_peer_method<proto::SuccessionReply>(
      channel, head.holder.address, PeerMethod::offer_succession, offer,
      runtime.get_time() + kOfferTimeout);
}

void offer_succession(Runtime& runtime, PeerChannel& channel, Namespace& own_namespace,
                      PromiseHandlers& handlers, const Successor& successor) {
  handlers[successor.instance_id] = [&, successor](std::uint64_t epoch) -> Result<Candidacy> {
    if (!own_namespace.get_standby_head())
      return make_error(ErrorCode::conflict, "this process is not a standby");
    RETURN_IF_ERROR(own_namespace.get_successor_lease_grantor().grant_promise(
        epoch, runtime.get_time() + successor.takeover_timeout));
    return Candidacy::upheld;
  };
  runtime.spawn(send_offers(runtime, channel, own_namespace, successor));
}

}  // namespace blobpool
