#include "simulation/faults/incidents.h"

#include <algorithm>

#include "simulation/faults/member_drop.h"
#include "simulation/model/follow_model.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

const std::map<std::string, Incidents::Procedure> Incidents::kProcedures = {
    {"stopped_head_damaged", &Incidents::damage_stopped_head},
    {"earlier_head_restored", &Incidents::restore_earlier_head},
    {"dead_head_restamped", &Incidents::restamp_dead_head},
    {"dead_writer_replaced", &Incidents::replace_dead_writer},
    {"manifest_lost", &Incidents::lose_manifest},
    {"blob_lost", &Incidents::lose_blob},
    {"head_lost", &Incidents::lose_head},
    {"part_erased", &Incidents::erase_part},
    {"source_of_dead_follower_dropped", &Incidents::drop_source_of_dead_follower},
    {"member_recreated", &Incidents::recreate_member},
    {"rule_of_dead_follower_removed", &Incidents::remove_rule_of_dead_follower},
    {"orphaned_parts_dropped", &Incidents::drop_most_orphaned_parts}};

Task<> Incidents::run_random_incident() {
  const std::string& selected = cluster_.get_scenario().incident;
  if (selected.empty() && draw_boolean(cluster_.get_random(), 0.6)) co_return;
  const auto& [name, run] = selected.empty() ? draw_element(cluster_.get_random(), kProcedures)
                                             : *kProcedures.find(selected);
  cluster_.suspend_failovers();
  co_await liveness_.resume_collector();
  recorder_.record_probe("operator", name);
  co_await (this->*run)();
  if (repairer_) co_await repairer_->finish_repairs();
  co_await liveness_.check_convergence();
}

Task<> Incidents::run_with_faults(Task<> procedure) {
  RandomGenerator& random = cluster_.get_random();
  has_faults_ = draw_boolean(random, 0.7);
  if (!has_faults_) co_return co_await std::move(procedure);
  recorder_.record_probe("operator", "incident_with_faults");
  Runtime& runtime = cluster_.get_runtime();
  // The repair of a head first waits 1.5 TTLs.
  const Duration duration = draw_duration(random, 3s, 12s) +
                            draw_value(random, {0, 2}) * cluster_.get_scenario().lease_ttl;
  liveness_.set_fault_end_time(cluster_.get_time() + duration);
  // A mutation of a damaged part would name its lost blob.
  workload_.start_steady_load(/*mutates_parts=*/history_.damaged_part == RefName());
  const Future<bool> have_faults_ended(runtime);
  runtime.spawn([=, this]() -> Task<> {
    co_await faults_.run_transient_faults(duration);
    workload_.stop();
    have_faults_ended.set_value(true);
  });
  co_await runtime.sleep_for(draw_duration(random, 100ms, 3s));
  co_await std::move(procedure);
  co_await have_faults_ended.wait();
  co_await liveness_.check_recovery();
  co_await workload_.wait_for_clients(liveness_);
  co_await faults_.wait_for_faulted_requests(liveness_);
}

Task<> Incidents::change_follow_rules() {
  MemberScenario& member = draw_element(cluster_.get_random(), cluster_.get_scenario().members);
  const std::vector<FollowRule> rules =
      draw_follow_rules(cluster_.get_random(), cluster_.get_scenario().members, member.name);
  co_await liveness_.run_on_member(
      member, "follow_failed", kRecoveryTimeout, [&](Server& server) -> Task<Status> {
        co_return co_await Client(cluster_, server).set_follow_rules(rules);
      });
  cluster_.start_server(member, co_await liveness_.kill_member(member));
  co_await liveness_.check_recovery_of(member);
}

// The followers get the new writer's parts while the old one is dead. It returns with its old
// configuration, and must refuse a write.
Task<> Incidents::replace_dead_writer() {
  MemberScenario& old_writer = draw_writer();
  std::vector<MemberScenario>& members = cluster_.get_scenario().members;
  MemberScenario* new_writer = &draw_element(cluster_.get_random(), members);
  if (new_writer == &old_writer) co_return;
  const std::vector<MemberScenario*> followers = co_await list_followers(old_writer);
  const NamespaceHistory& old_history = *history_.find_namespace(old_writer.name);
  RefSet expected_refs;
  for (const std::string& table : kTables)
    expected_refs |=
        history_.select_written_refs(old_history, history_.table_catalogs.back(), table);
  Write last_write = make_insert();
  co_await commit_write(old_writer, last_write);
  const std::string disk = co_await liveness_.kill_member(old_writer);
  co_await liveness_.run_on_member(
      *new_writer, "promotion_refused", kRecoveryTimeout, [&](Server& server) -> Task<Status> {
        co_return co_await promote_with_relink(cluster_, server, old_writer.name);
      });

  Write merge = make_insert();
  merge.steps.emplace_back(DropStep{get_insert(last_write).name});
  co_await commit_write(*new_writer, merge);
  for (MemberScenario* follower : followers) {
    co_await liveness_.run_on_member(*follower, "new_writer_not_followed", kConvergenceTimeout,
                                     [&](Server& server) -> Task<Status> {
                                       co_return co_await Client(cluster_, server)
                                           .read_part(get_insert(merge).name, /*is_whole=*/true);
                                     });
  }
  cluster_.start_server(old_writer, disk);
  co_await liveness_.check_recovery();
  co_await liveness_.wait_until_converged();
  const Parts parts = history_.catalog.make_parts(old_history.states.back(), old_history.id);
  for (const RefId id : history_.catalog.list_ids(expected_refs)) {
    const NamedRef& named = history_.catalog.get_ref(id);
    if (named.ref.version.origin != old_history.id || parts.contains(named.get_name())) continue;
    recorder_.report_violation("promotion_lost_part", "member={} table={} part={}", old_writer.name,
                               named.table, named.part);
  }
}

Task<std::string> Incidents::kill_with_pending_relink(MemberScenario& follower,
                                                      MemberScenario& source) {
  Write write = make_insert();
  for (const Server* server : cluster_.list_running_servers(follower.name)) {
    bucket_.add_fault(
        {.access_key = server->get_name(), .operations = {emulator::FaultOperation::put}});
  }
  const Acknowledgement acknowledgement = co_await commit_write(source, write);
  if (Server* server = co_await liveness_.find_live_server(follower)) {
    Client client(cluster_, *server);
    std::ignore =
        co_await server->get_runtime().call(client.list_parts(kTables.front(), acknowledgement));
  }
  co_return co_await liveness_.kill_member(follower);
}

Task<> Incidents::check_catch_up_before_live(MemberScenario& follower, MemberScenario& source) {
  const std::string disk = co_await kill_with_pending_relink(follower, source);
  Server& server = cluster_.start_server(follower, disk);
  Client client(cluster_, server);
  if (co_await server.member->wait_until_live(kRecoveryTimeout)) {
    const auto parts = co_await server.get_runtime().call(client.list_parts(kTables.front()));
    if (!parts) {
      recorder_.report_violation("live_before_catch_up", "process={}: {}", server.get_name(),
                                 parts.error());
    }
  }
  co_await liveness_.check_recovery();
}

// The follower must recover its pending relink before it applies the new configuration.
Task<> Incidents::remove_rule_of_dead_follower() {
  MemberScenario& source = draw_writer();
  const std::vector<MemberScenario*> followers = co_await list_followers(source);
  if (followers.empty()) co_return;
  MemberScenario& follower = *followers.front();
  // A handover can change the sources of a live member, which then catches up again.
  if (!history_.has_promotion()) co_await check_catch_up_before_live(follower, source);
  const std::string disk = co_await kill_with_pending_relink(follower, source);
  follower.follow_rules.clear();
  cluster_.start_server(follower, disk);
}

// The follower needs the source's log to recover its pending relink, so the drop must be refused.
Task<> Incidents::drop_source_of_dead_follower() {
  MemberScenario& source = draw_writer();
  const std::vector<MemberScenario*> followers = co_await list_followers(source);
  MemberScenario* new_writer = &cluster_.get_scenario().members.back();
  if (followers.empty() || followers.front() == new_writer || &source == new_writer) co_return;
  MemberScenario& follower = *followers.front();
  const std::string disk = co_await kill_with_pending_relink(follower, source);
  const NamespaceHistory& source_history = *history_.find_namespace(source.name);
  co_await liveness_.kill_member(source);
  co_await cluster_.get_runtime().sleep_for(2 * cluster_.get_scenario().lease_ttl);
  if (Server* server = co_await liveness_.find_live_server(*new_writer)) {
    std::ignore = co_await drop_member_on(cluster_, *server, source.name, /*is_new_writer=*/true);
    if (source_history.is_retired())
      recorder_.report_violation("needed_log_retired", "follower={}", follower.name);
  }
  cluster_.start_server(follower, disk);
  co_await liveness_.drop_member(source, *new_writer);
  cluster_.start_server(source);
}

// The followers keep the replicas of the dropped namespace, but must show the new one's content.
Task<> Incidents::recreate_member() {
  MemberScenario& member = draw_writer();
  const std::vector<MemberScenario*> followers = co_await list_followers(member);
  // The promotion back needs a request to that follower.
  if (followers.empty() || !followers.front()->has_peer_endpoint) co_return;
  Write old_write = make_insert();
  co_await commit_write(member, old_write);
  co_await liveness_.wait_until_converged();
  co_await liveness_.drop_member(member, *followers.front());
  cluster_.start_server(member);
  co_await liveness_.run_on_member(
      member, "promotion_refused", kRecoveryTimeout, [&](Server& server) -> Task<Status> {
        co_return co_await promote_with_relink(cluster_, server, followers.front()->name);
      });

  Write write = make_insert();
  const RefName name = get_insert(write).name = get_insert(old_write).name;
  co_await liveness_.check_recovery_of(member);
  co_await liveness_.wait_until_converged();
  // The promotion has returned the old part.
  get_insert(write).is_overwrite = true;
  const Acknowledgement acknowledgement = co_await commit_write(member, write);
  for (MemberScenario* follower : followers) {
    co_await liveness_.run_on_member(
        *follower, "unreadable_part", kConvergenceTimeout, [&](Server& server) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(const PartInfo part,
                              co_await server.member->find_part(name.first, name.second,
                                                                {acknowledgement.position}));
          if (part.content_hash != get_insert(write).value.content_hash) {
            recorder_.report_violation("retired_content_shown", "process={} part={}",
                                       server.get_name(), name.second);
          }
          co_return Status();
        });
  }
}

// The parts share packs, and their origin is gone. A reader of the remaining one stays open.
Task<> Incidents::drop_most_orphaned_parts() {
  constexpr std::size_t kPartCount = 12;
  static constexpr Duration kReadDelay = 15s;
  MemberScenario& member = draw_writer();
  const std::vector<MemberScenario*> followers = co_await list_followers(member);
  std::vector<RefName> names;
  std::ignore = co_await run_in_parallel(cluster_.get_runtime(), kPartCount, kPartCount,
                                         [&](std::size_t) -> Task<Status> {
                                           Write write = make_insert();
                                           co_await commit_write(member, write);
                                           names.push_back(get_insert(write).name);
                                           co_return Status();
                                         });
  co_await liveness_.wait_until_converged();
  if (!followers.empty()) {
    co_await liveness_.drop_member(member, *followers.front());
    cluster_.start_server(member);
  }
  if (Server* server =
          co_await liveness_.find_live_server(followers.empty() ? member : *followers.front())) {
    server->get_runtime().spawn([this, server, name = names.back()]() -> Task<> {
      std::ignore =
          co_await Client(cluster_, *server).read_part(name, /*is_whole=*/true, kReadDelay);
    });
  }
  names.pop_back();
  for (MemberScenario& holder : cluster_.get_scenario().members) co_await drop_parts(holder, names);
  if (const Duration outage = cluster_.get_scenario().repacking_outage; outage > 0s) {
    bucket_.add_fault({.duration = outage,
                       .key_prefix = "blobs/",
                       .operations = {emulator::FaultOperation::put}});
    co_await cluster_.get_runtime().sleep_for(outage);
  }
  co_await cluster_.get_runtime().sleep_for(kReadDelay + 1s);
  co_await liveness_.check_dead_space();
}

MemberScenario& Incidents::draw_writer() {
  while (true) {
    MemberScenario& member = draw_element(cluster_.get_random(), cluster_.get_scenario().members);
    if (can_write(member, kTables.front())) return member;
  }
}

bool Incidents::can_write(const MemberScenario& member, const std::string& table) const {
  return may_write_table(history_.table_catalogs.back(), table, member.name);
}

Task<std::vector<MemberScenario*>> Incidents::list_followers(const MemberScenario& source) {
  std::vector<MemberScenario*> followers;
  co_await liveness_.run_on_members(
      "no_recovery", kRecoveryTimeout, [&](Server& server) -> Task<Status> {
        if (is_followed((co_await server.member->get_status()).follow_rules, source.name,
                        kTables.front())) {
          followers.push_back(&server.scenario);
        }
        co_return Status();
      });
  co_return followers;
}

Write Incidents::make_insert(std::size_t byte_count) {
  constexpr std::uint64_t kFirstSeed = 2'000'000;
  const std::string part = fmt::format("incident_{}", ++insert_count_);
  return {{InsertStep{{kTables.front(), part}}},
          {.files = {{"file", {kFirstSeed + insert_count_, byte_count}}}},
          part};
}

Task<Acknowledgement> Incidents::commit_write(MemberScenario& member, Write& write) {
  Acknowledgement acknowledgement;
  co_await liveness_.run_on_member(
      member, "write_refused", kRecoveryTimeout, [&](Server& server) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(acknowledgement,
                            co_await Client(cluster_, server).attempt_write(write));
        co_return Status();
      });
  co_return acknowledgement;
}

Task<> Incidents::drop_parts(MemberScenario& member, std::vector<RefName> names) {
  co_await liveness_.wait_until_converged();
  Write write;
  for (const RefId id : history_.catalog.list_ids(
           history_.select_written_refs(*history_.find_namespace(member.name),
                                        history_.table_catalogs.back(), names.front().first))) {
    const RefName name = history_.catalog.get_ref(id).get_name();
    if (std::ranges::contains(names, name)) write.steps.emplace_back(DropStep{name});
  }
  if (!write.steps.empty()) co_await commit_write(member, write);
}

Task<> Incidents::drop_part_everywhere(RefName name) {
  for (MemberScenario& member : cluster_.get_scenario().members)
    co_await drop_parts(member, {name});
}

Task<ManifestId> Incidents::wait_for_upload(const MemberScenario& member, RefName name) {
  const NamespaceHistory& own = *history_.find_namespace(member.name);
  co_await liveness_.wait_until_converged();
  co_await liveness_.wait_until("blob_stays_carried", kRecoveryTimeout, [&]() -> Task<std::string> {
    co_return own.head.carried_blobs.empty() ? "" : "member=" + member.name;
  });
  co_await cluster_.get_runtime().sleep_for(1s);  // For a hedged PUT.
  co_return std::ranges::find(own.manifests, name, [&](const auto& entry) {
    return history_.catalog.get_ref(entry.first).get_name();
  })->second;
}

}  // namespace blobpool::simulation
