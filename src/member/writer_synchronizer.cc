#include "member/writer_synchronizer.h"

#include "base/retry.h"
#include "member/position.h"

namespace blobpool {
namespace {

// Above the time after which a mount gives up on a commit.
constexpr Duration kRoundTimeout = 8s;
constexpr std::size_t kMaxConcurrency = 64;

}  // namespace

WriterSynchronizer::WriterSynchronizer(Services& services, std::shared_ptr<MemberHost> host)
    : services_(services), host_(std::move(host)) {
  services_.channel.set_handler(PeerMethod::publish_position,
                                [this](const Bytes& /*request*/) { return report_position(); });
}

Task<Status> WriterSynchronizer::synchronize_with_writers(TimePoint deadline) {
  return retry_operation(services_.runtime, {.deadline = deadline},
                         [this, deadline] { return rounds_.request_execution(deadline); });
}

Task<Result<Bytes>> WriterSynchronizer::report_position() {
  if (host_) CO_RETURN_IF_ERROR(co_await host_->publish_acknowledged_writes());
  CO_ASSIGN_OR_RETURN(const NamespaceState* state, services_.own_namespace.get_live_state());
  co_return Bytes(format_position(*services_.request_services, state->sequence));
}

Task<Status> WriterSynchronizer::run_round() {
  const TimePoint deadline = services_.runtime.get_time() + kRoundTimeout;
  const Follower& follower = services_.follower;
  // A member that a rule names may just have registered.
  if (follower.may_gain_sources()) {
    CO_RETURN_IF_ERROR(co_await services_.pool->read_state({.deadline = deadline}));
    co_await services_.own_namespace.get_memory().get_change_condition().wait_until(
        [&] { return follower.are_sources_current(); }, deadline);
  }
  CO_ASSIGN_OR_RETURN(Writers writers, list_writers());
  while (true) {
    std::vector entries(std::from_range, writers.relayed_tables);
    for (const NamespaceId source : writers.other_sources) entries.push_back({source, {}});
    const auto synchronize_entry = [&](std::size_t index) -> Task<Status> {
      const auto& [writer, relayed_tables] = entries[index];
      if (writers.other_sources.contains(writer)) {
        CO_ASSIGN_OR_RETURN(const bool can_write, co_await is_running(writer, deadline));
        if (!can_write) co_return Status();
      }
      co_return co_await catch_up_with(writer, relayed_tables, deadline);
    };
    CO_RETURN_IF_ERROR(co_await run_in_parallel(services_.runtime, entries.size(), kMaxConcurrency,
                                                synchronize_entry));
    CO_ASSIGN_OR_RETURN(Writers current, list_writers());
    if (current == writers) co_return Status();
    writers = std::move(current);
  }
}

Result<WriterSynchronizer::Writers> WriterSynchronizer::list_writers() const {
  ASSIGN_OR_RETURN(const NamespaceState* state, services_.own_namespace.get_live_state());
  const Follower& follower = services_.follower;
  if (!follower.are_sources_current() || follower.is_changing_rules())
    return make_error(ErrorCode::not_mounted, "the member's sources are changing");
  Writers writers;
  const std::shared_ptr<const PoolState> pool_state = services_.pool->get_cached_state();
  for (const auto& [table, entry] : state->summary.get_catalog().tables) {
    if (entry.kind != TableKind::exclusive || !state->refs.get_tables().contains(table)) continue;
    if (!entry.moves.empty())
      return make_error(ErrorCode::not_mounted, "a table is moving to another writer");
    if (!entry.former_writers.empty())
      writers.move_epoch = std::max(writers.move_epoch, entry.epoch);
    for (const std::string& name : entry.writers) {
      const Registration* writer = pool_state->find_registration(name);
      if (name == follower.get_own_name() || writer == nullptr || writer->is_dropped) continue;
      if (follower.is_following(writer->namespace_id, table)) {
        writers.relayed_tables[writer->namespace_id];
      } else if (follower.is_replica(table)) {
        writers.relayed_tables[writer->namespace_id].push_back(table);
      }
    }
  }
  for (const auto& [id, source] : follower.get_sources()) {
    if (!writers.relayed_tables.contains(id)) writers.other_sources.insert(id);
  }
  return writers;
}

Task<Result<bool>> WriterSynchronizer::is_running(NamespaceId source, TimePoint deadline) {
  const SourceFollower* follower = services_.follower.find_source(source);
  if (follower != nullptr && follower->get_statistics().is_peer_connected) co_return true;
  const Result<EffectiveHead> current =
      co_await read_head(*services_.pool, source, {.deadline = deadline});
  if (!current && current.error().is_transient()) co_return std::unexpected(current.error());
  co_return current && current->has_live_lease() && !current->head.holder.address.empty();
}

Task<Result<Version>> WriterSynchronizer::fetch_position(NamespaceId writer, TimePoint deadline) {
  const SourceFollower* source = services_.follower.find_source(writer);
  std::string address = source != nullptr ? source->get_address() : "";
  if (address.empty()) {
    CO_ASSIGN_OR_RETURN(const EffectiveHead current,
                        co_await read_head(*services_.pool, writer, {.deadline = deadline}));
    address = current.head.holder.address;
  }
  const std::string name = services_.follower.get_table_writers().get_origin_name(writer);
  if (address.empty()) co_return make_error(ErrorCode::unproven, "writer={} is not running", name);
  const Result<Version> position =
      (co_await services_.channel.call_peer(address, PeerMethod::publish_position, {}, deadline))
          .and_then([](const Bytes& reply) { return parse_position(reply.get_view()); });
  if (position && position->origin == writer) co_return position;
  co_return make_error(ErrorCode::unproven, "writer={} does not answer: {}", name,
                       position ? "another member has its address" : position.error().message);
}

Task<Status> WriterSynchronizer::catch_up_with(NamespaceId writer,
                                               const std::vector<std::string>& relayed_tables,
                                               TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const Version position, co_await fetch_position(writer, deadline));
  for (const std::string& table : relayed_tables)
    CO_RETURN_IF_ERROR(co_await services_.position_tracker.wait_for_position(position, table));
  const Follower& follower = services_.follower;
  const auto is_applied = [&] {
    return follower.find_source(writer) == nullptr ||
           follower.get_applied_sequence(writer) >= position.sequence;
  };
  Condition& changed = services_.own_namespace.get_memory().get_change_condition();
  if (co_await changed.wait_until(is_applied, deadline)) co_return Status();
  co_return make_error(ErrorCode::unproven, "the changes of writer={} have not arrived",
                       follower.get_table_writers().get_origin_name(writer));
}

}  // namespace blobpool
