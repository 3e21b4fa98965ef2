#include "replication/handover/demotion_barrier.h"

#include "base/log.h"
#include "blobpool/failover.h"
#include "refs/head/head_store.h"
#include "replication/handover/failover.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {
namespace {

constexpr Duration kDemotionTimeout = kEngineTimeout;
constexpr Duration kProbeInterval = 10ms;

Task<Status> confirm_demotion(Pool& pool, PeerChannel& channel, const Release& release,
                              const std::string& new_writer) {
  const Registration* registration =
      pool.get_cached_state()->find_registration(release.namespace_id);
  if (registration == nullptr || registration->is_dropped) co_return Status();
  Runtime& runtime = pool.get_runtime();
  const TimePoint start_time = runtime.get_time();
  const TimePoint deadline = start_time + kDemotionTimeout;
  CO_ASSIGN_OR_RETURN(const EffectiveHead current,
                      co_await read_head(pool, release.namespace_id, {.deadline = deadline}));
  const std::string& address = current.head.holder.address;
  if (!current.has_live_lease() || address.empty()) co_return Status();
  proto::WriterProbeRequest request;
  request.set_member(release.old_writer);
  request.set_pool_location(pool.get_location());
  request.set_new_writer(new_writer);
  request.set_handover_sequence(release.sequence);
  while (runtime.get_time() < deadline) {
    request.set_handover_age_ns((runtime.get_time() - start_time).count());
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await call_peer_method<proto::WriterProbeReply>(
                            channel, address, PeerMethod::probe_writer, request, deadline));
    if (!reply.has_pending_demotion()) co_return Status();
    co_await runtime.sleep_for(kProbeInterval);
  }
  co_return make_error(ErrorCode::overloaded, "its engine has a writable table after {} s",
                       to_seconds(kDemotionTimeout));
}

}  // namespace

Task<> wait_for_demotion(Pool& pool, PeerChannel& channel, Release release,
                         std::string new_writer) {
  if (const Status status = co_await confirm_demotion(pool, channel, release, new_writer);
      !status) {
    log_event(LogLevel::warning, "demotion_unconfirmed", "old_writer={}: {}", release.old_writer,
              status.error());
  }
}

}  // namespace blobpool
