// The incidents in which an operator repairs the pool or erases a part.

#include <algorithm>

#include "refs/head/void_snapshot.h"
#include "simulation/faults/incidents.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

// The repair must recover every own part that another member has and none has dropped, and
// all refs if it reports no loss.
Task<> Incidents::lose_head() {
  if (!has_all_endpoints() || cluster_.get_scenario().members.size() < 2) co_return;
  MemberScenario& member = draw_writer();
  Write write = make_insert();
  const NamespaceHistory& own =
      history_.namespaces.at((co_await commit_write(member, write)).namespace_id);
  co_await liveness_.wait_until_converged();
  if (draw_boolean(cluster_.get_random())) co_await liveness_.kill_member(member);
  const RefSet previous_refs = own.states.at(own.confirmed_index).live & own.states.back().live;
  RefSet own_refs;
  for (const std::string& table : kTables) {
    own_refs |= history_.catalog.select_versions(table, {own.id, own.get_sequence()});
  }
  RefSet required;
  std::map<NamespaceId, RefSet> replicas;
  for (const auto& [id, other] : history_.namespaces) {
    if (id != own.id && !other.is_retired()) {
      replicas[id] = other.states.at(other.confirmed_index).live & own_refs;
      required |= replicas[id];
    }
  }
  lose_object(make_head_key(own.id));
  repairer_.emplace(cluster_, liveness_, member);

  const RepairReport report = co_await repair_pool();

  // A table needs the refs that no member has dropped. A snapshot suffices if one still has them.
  RefSet retained;
  for (const auto& [id, other] : history_.namespaces) {
    if (id == own.id || other.is_retired()) continue;
    const RefState& state = own.states_at_rebuild.at(id);
    required &= state.live | ~state.seen;
    retained |= replicas[id] & state.live;
  }
  required |= retained & ~own.refs_saved_at_rebuild;
  if (report.namespaces.size() == 1 && report.namespaces.front().losses.empty()) required.set();
  if (const RefSet missing = required & previous_refs & ~own.states.at(1).live; missing.any()) {
    recorder_.report_violation("repair_lost_refs", "member={} refs={}", member.name,
                               history_.catalog.describe_refs(missing));
  }
  if (cluster_.list_running_servers(member.name).empty()) cluster_.start_server(member);
  co_await liveness_.check_recovery();
}

// The part shares a pack with live ones. Its bytes must leave the bucket by the end of an erasure,
// or without one in a bounded time.
Task<> Incidents::erase_part() {
  constexpr Generation kErasureGenerationCount = 18;
  MemberScenario& member = draw_writer();
  std::vector<Write> writes(draw_value<std::size_t>(cluster_.get_random(), {4, 30}));
  std::ignore = co_await run_in_parallel(
      cluster_.get_runtime(), writes.size(), writes.size(), [&](std::size_t index) -> Task<Status> {
        co_await commit_write(member, writes[index] = make_insert(/*byte_count=*/40));
        co_return Status();
      });
  Write& erased = draw_element(cluster_.get_random(), writes);
  const Bytes content = erased.plan.files.begin()->second.generate_bytes();
  const auto find_content = [&]() -> std::string {
    for (const std::string& key : bucket_.list_keys()) {
      if (bucket_.find_body(key).value().get_view().contains(content.get_view()))
        return "key=" + key;
    }
    return {};
  };
  co_await liveness_.delete_snapshots();
  co_await drop_parts(member, {get_insert(erased).name});
  // A mutation of a replica would keep the bytes.
  co_await liveness_.wait_until_converged();

  if (!has_all_endpoints() || draw_boolean(cluster_.get_random(), 0.3)) {
    co_return co_await liveness_.wait_for_generations(
        "dropped_bytes_remain", kErasureGenerationCount + liveness_.get_reclamation_bound(),
        find_content);
  }
  co_await run_maintenance("erasure_failed", [this](Maintenance& maintenance) -> Task<Status> {
    const auto result = co_await maintenance.collect_garbage({.is_erasure = true});
    // A fault can stop a member, and can leave the snapshot of a void batch.
    if (has_faults_ && has_error(result, ErrorCode::conflict) &&
        (result.error().message.contains("stopped member ") ||
         result.error().message.contains(kVoidSnapshotPrefix))) {
      recorder_.record_probe("operator", "erasure_conflict_retried");
      co_await liveness_.delete_snapshots();
      co_return make_error(ErrorCode::not_mounted, "{}", result.error().message);
    }
    CO_RETURN_IF_ERROR(result);
    co_return Status();
  });
  if (const std::string location = find_content(); !location.empty()) {
    recorder_.report_violation("erased_bytes_remain", "{}", location);
  }
}

void Incidents::lose_object(const std::string& key) {
  recorder_.record_event("key={} is lost", key);
  history_.lost_keys.insert(key);
  history_.refs_before_loss =
      history_.catalog.select_tables([](const std::string&) { return true; });
  if (draw_boolean(cluster_.get_random())) return bucket_.delete_key(key);
  std::string body(bucket_.find_body(key).value().get_view());
  for (char& byte : body) byte = static_cast<char>(~byte);
  bucket_.put_body(key, Bytes(std::move(body)));
}

bool Incidents::has_all_endpoints() const {
  return std::ranges::all_of(cluster_.get_scenario().members, &MemberScenario::has_peer_endpoint);
}

Task<> Incidents::run_maintenance(std::string check,
                                  std::function<Task<Status>(Maintenance&)> call) {
  return run_with_faults(liveness_.wait_for_collector(
      std::move(check), [this, call = std::move(call)]() -> Task<std::string> {
        const std::vector<Server*> servers = cluster_.list_running_servers();
        if (servers.empty()) co_return "no process runs";
        const auto maintenance =
            co_await draw_element(cluster_.get_random(), servers)->member->get_maintenance();
        if (!maintenance) co_return format_as(maintenance.error());
        const Status status = co_await call(**maintenance);
        if (status) co_return "";
        if (!status.error().is_transient())
          recorder_.report_violation("permanent_error_in_maintenance", "{}", status.error());
        co_return format_as(status.error());
      }));
}

Task<RepairReport> Incidents::repair_pool() {
  RepairReport report;
  co_await run_maintenance("repair_failed", [&](Maintenance& maintenance) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(report, co_await maintenance.repair_pool({.is_deep = true}));
    co_return Status();
  });
  recorder_.record_probe("operator", "pool_repaired");
  co_return report;
}

Task<bool> Incidents::try_repair() {
  if (!has_all_endpoints() || draw_boolean(cluster_.get_random())) co_return false;
  co_await repair_pool();
  co_return true;
}

}  // namespace blobpool::simulation
