// The incidents in which an object of the bucket is damaged, lost or replaced.

#include <algorithm>
#include <ranges>

#include "simulation/faults/incidents.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

// The other members restart, and must serve a table that does not depend on the damaged head.
Task<> Incidents::damage_stopped_head() {
  MemberScenario& source = draw_writer();
  const auto insert_into_own_table = [&](MemberScenario& member) -> Task<> {
    Write write = make_insert();
    const std::string& table = get_insert(write).name.first = "own_" + member.name;
    if (can_write(member, table)) co_await commit_write(member, write);
  };
  const std::string disk = co_await liveness_.kill_member(source);
  for (MemberScenario& member : cluster_.get_scenario().members) {
    if (&member != &source) co_await insert_into_own_table(member);
  }
  co_await cluster_.get_runtime().sleep_for(2s);
  const std::string key = make_head_key(history_.find_namespace(source.name)->id);
  const emulator::StoredObject object = *bucket_.get_objects().find_object(key);
  std::string damaged(object.body.flatten().get_view());
  damaged.back() ^= 1;
  bucket_.put_body(key, Bytes(std::move(damaged)));
  for (MemberScenario& member : cluster_.get_scenario().members) {
    if (&member == &source) continue;
    cluster_.start_server(member, co_await liveness_.kill_member(member));
    co_await insert_into_own_table(member);
  }
  std::ignore = bucket_.get_objects().put_object(key, object);
  cluster_.start_server(source, disk);
}

// The writes after the restored version are lost. Those after the restore are as safe as any.
Task<> Incidents::restore_earlier_head() {
  MemberScenario& member = draw_writer();
  Write replicated = make_insert();
  co_await commit_write(member, replicated);
  co_await liveness_.wait_until_converged();
  Write first = make_insert();
  co_await commit_write(member, first);
  const NamespaceHistory saved = *history_.find_namespace(member.name);
  const std::string key = make_head_key(saved.id);
  const emulator::StoredObject object = *bucket_.get_objects().find_object(key);
  const auto insert_parts = [&]() -> Task<> {
    for (int count = 0; count < 5; ++count) {
      Write write = make_insert();
      co_await commit_write(member, write);
    }
  };
  co_await insert_parts();
  if (draw_boolean(cluster_.get_random(), 0.7)) {
    Write removal = draw_boolean(cluster_.get_random()) ? make_insert() : Write();
    removal.steps.emplace_back(DropStep{get_insert(first).name});
    co_await commit_write(member, removal);
  }
  co_await cluster_.get_runtime().sleep_for(draw_duration(cluster_.get_random(), 100ms, 2s));
  const std::string disk = co_await liveness_.kill_member(member);
  // Otherwise the collector may delete objects that the version names, and the pool needs a repair.
  const std::vector<ContentKey> log_keys = history_.namespaces.at(saved.id).head.get_log_keys();
  const auto is_retained = [&](const ContentKey& log_key) {
    return is_in_window(log_key.generation, cluster_.get_generation()) ||
           std::ranges::contains(log_keys, log_key);
  };
  BucketChecker& checker = cluster_.get_bucket_checker();
  const auto pack_keys = checker.list_pack_keys(history_.namespaces.at(saved.id).head);
  const auto is_pack_retained = [&](const std::string& pack_key) {
    return is_retained(parse_content_key(pack_key).value()) || pack_keys.contains(pack_key);
  };
  if (is_in_window(saved.head.generation, cluster_.get_generation()) &&
      std::ranges::all_of(saved.head.get_log_keys(), is_retained) &&
      std::ranges::all_of(checker.list_pack_keys(saved.head), is_pack_retained)) {
    recorder_.record_probe("operator", "head_rolled_back");
    std::ignore = bucket_.get_objects().put_object(key, object);
    for (const RefId id : history_.catalog.list_ids(
             ~saved.states.back().seen & history_.namespaces.at(saved.id).states.back().seen)) {
      history_.rolled_back_parts.insert(history_.catalog.get_ref(id).part);
    }
    history_.undropped_refs =
        saved.states.back().live & ~history_.namespaces.at(saved.id).states.back().live;
    checker.restore_history(saved);
    repairer_.emplace(cluster_, liveness_, member);
  }
  cluster_.start_server(member, disk);
  co_await run_with_faults(insert_parts());

  const NamespaceHistory& own = history_.namespaces.at(saved.id);
  co_await liveness_.wait_until(
      "lost_refs_remain", kConvergenceTimeout, [&]() -> Task<std::string> {
        if (own.is_retired()) co_return "";
        const RefSet lost =
            history_.catalog.select_versions(kTables.front(), {own.id, own.get_sequence()}) &
            ~own.states.back().live;
        for (const auto& [id, follower] : history_.namespaces) {
          if (!follower.is_retired() && (follower.states.back().live & lost).any() &&
              history_.has_follow_path(follower, own, kTables.front())) {
            co_return "member=" + follower.member;
          }
        }
        co_return "";
      });
  if (repairer_) co_await repairer_->finish_repairs();
  co_await liveness_.wait_until_converged();
  if (!own.is_retired()) check_lost_drops(own);
  history_.rolled_back_parts.clear();
  // A follower that has shown a lost drop without committing it has the original ref again.
  for (NamespaceHistory& other : history_.namespaces | std::views::values)
    other.observed.live |= other.observed.seen & history_.undropped_refs & other.states.back().live;
  history_.undropped_refs.reset();
}

void Incidents::check_lost_drops(const NamespaceHistory& own) {
  for (const auto& [id, follower] : history_.namespaces) {
    if (follower.is_retired() || follower.head.find_cursor(own.id) == nullptr) continue;
    for (const auto& [previous, state] : follower.states | std::views::pairwise) {
      const Version cause = state.relinked_from.value_or({});
      const RefSet missing = previous.live & ~state.live & own.states.back().live;
      if (cause.origin == own.id && own.lost_states.contains(cause.sequence) && missing.any()) {
        recorder_.report_violation("lost_drop_remains", "member={} refs={}", follower.member,
                                   history_.catalog.describe_refs(missing));
      }
    }
  }
}

// The new stamp makes an acknowledged batch look late.
Task<> Incidents::restamp_dead_head() {
  MemberScenario& member = draw_writer();
  Write write = make_insert();
  const std::string key = make_head_key((co_await commit_write(member, write)).namespace_id);
  co_await cluster_.get_runtime().sleep_for(draw_duration(cluster_.get_random(), 1ms, 100ms));
  const std::string disk = co_await liveness_.kill_member(member);
  // So that nobody fences or confirms the head first.
  const Duration outage = 2 * cluster_.get_scenario().lease_ttl;
  bucket_.add_fault({.kind = emulator::FaultKind::error,
                     .duration = outage,
                     .key_prefix = key,
                     .operations = {emulator::FaultOperation::put}});
  co_await cluster_.get_runtime().sleep_for(outage);
  bucket_.put_body(key, bucket_.find_body(key).value());
  cluster_.start_server(member, disk);
}

// The collector must free a later part, which the lost manifest cannot name.
Task<> Incidents::lose_manifest() {
  MemberScenario& member = draw_writer();
  Write damaged = make_insert();
  co_await commit_write(member, damaged);
  const ManifestId manifest = co_await wait_for_upload(member, get_insert(damaged).name);
  history_.damaged_part = get_insert(damaged).name;
  lose_object(make_blob_key(manifest.blob));
  co_await liveness_.wait_for_generations("collector_stuck", 3 * kEvidenceWindow, [&] {
    return history_.find_namespace(member.name)->head.generation >
                   manifest.blob.generation + kEvidenceWindow + 1
               ? ""
               : "no later generation";
  });

  Write garbage = make_insert();
  co_await commit_write(member, garbage);
  const std::string key =
      make_blob_key((co_await wait_for_upload(member, get_insert(garbage).name)).blob);
  co_await drop_part_everywhere(get_insert(garbage).name);
  co_await liveness_.wait_for_generations(
      "damage_stops_collection", liveness_.get_reclamation_bound(),
      [&] { return bucket_.find_body(key) ? "key=" + key : ""; });
  if (!co_await try_repair()) co_await drop_part_everywhere(get_insert(damaged).name);
}

// Once fsck has reported a lost blob, an insert of the same bytes must upload them again.
Task<> Incidents::lose_blob() {
  MemberScenario& member = draw_writer();
  const std::size_t chunk_size = cluster_.get_scenario().tuning.chunk_size;
  Write write = make_insert(draw_value<std::size_t>(
      cluster_.get_random(), {100, chunk_size == 0 ? kMinDeduplicatedChunkSize : 10 * chunk_size}));
  Write repeated{write.steps, write.plan};
  const RefName name = get_insert(write).name;
  co_await commit_write(member, write);
  const Manifest& manifest = history_.manifest_contents.at(co_await wait_for_upload(member, name));
  const std::string key = make_blob_key(manifest.files.front().chunks.front().location.blob);
  history_.damaged_part = name;
  lose_object(key);

  co_await liveness_.wait_for_collector("damage_not_reported", [&]() -> Task<std::string> {
    Member& reporter = *cluster_.list_running_servers(member.name).front()->member;
    const auto report =
        co_await (co_await reporter.get_maintenance()).value()->check_pool({.is_deep = true});
    if (!report) co_return format_as(report.error());
    co_return std::ranges::contains(report->problems, key, &Problem::key) ? "" : "key=" + key;
  });
  if (!co_await try_repair()) co_await drop_parts(member, {name});
  co_await commit_write(member, repeated);
}

}  // namespace blobpool::simulation
