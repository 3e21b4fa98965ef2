// The checks of LivenessChecker that concern the collector.

#include <algorithm>
#include <ranges>

#include "simulation/checkers/liveness_checker.h"

namespace blobpool::simulation {
namespace {

// The collector lists an idle pool in every twelfth generation.
constexpr Generation kMaxIdleGenerationCount = 16;
// Per referenced byte.
constexpr double kMaxDeadSpaceRatio = 0.1;

std::uint64_t count_transactions(const PoolHistory& history) {
  std::uint64_t count = 0;
  for (const auto& [id, entry] : history.namespaces) count += entry.states.size();
  return count;
}

std::string find_excess_dead_space(const PoolHistory& history) {
  std::map<BlobKey, std::uint64_t> blob_sizes;
  std::map<std::pair<BlobKey, std::uint64_t>, std::uint64_t> extent_sizes;
  for (const NamespaceHistory& member : history.namespaces | std::views::values) {
    if (member.is_retired()) continue;
    for (const ManifestId& id : member.manifests | std::views::values) {
      if (!history.manifest_contents.contains(id)) return "a manifest is still being uploaded";
      blob_sizes[id.blob] = id.blob_size;
      extent_sizes[{id.blob, id.offset}] = id.length;
      for (const ManifestFile& file : history.manifest_contents.at(id).files) {
        for (const Chunk& chunk : file.chunks) {
          blob_sizes[chunk.location.blob] = chunk.location.blob_size;
          extent_sizes[{chunk.location.blob, chunk.location.offset}] = chunk.size;
        }
      }
    }
  }
  const auto sum_sizes = [](const auto& sizes) {
    return std::ranges::fold_left(sizes | std::views::values, 0.0, std::plus());
  };
  if (sum_sizes(blob_sizes) <= (1 + kMaxDeadSpaceRatio) * sum_sizes(extent_sizes)) return {};
  return fmt::format("stored_bytes={} referenced_bytes={}", sum_sizes(blob_sizes),
                     sum_sizes(extent_sizes));
}

}  // namespace

Task<> LivenessChecker::resume_collector() {
  const Duration window = cluster_.get_scenario().gc_grace;
  cluster_.get_history().grace_windows.insert(window);
  return run_on_member(cluster_.get_scenario().members.back(), "collector_stuck",
                       kConvergenceTimeout, [window](Server& server) -> Task<Status> {
                         CO_ASSIGN_OR_RETURN(Maintenance* const maintenance,
                                             co_await server.member->get_maintenance());
                         co_return co_await maintenance->configure_collector(
                             {.is_paused = false, .delete_rate_limit = 0, .grace_window = window});
                       });
}

// With the smallest delete lists there is a backlog, of which each generation must finish a list.
Generation LivenessChecker::get_reclamation_bound() const {
  return kMaxIdleGenerationCount + (cluster_.get_bucket().get_objects().get_usage().object_count /
                                    cluster_.get_scenario().tuning.collector.delete_list_key_count);
}

Task<> LivenessChecker::wait_for_generations(std::string check, Generation max_count,
                                             std::function<std::string()> find_unmet_condition) {
  const Generation last_generation = cluster_.get_generation() + max_count;
  while (!find_unmet_condition().empty() && cluster_.get_generation() <= last_generation) {
    const Generation generation = cluster_.get_generation();
    co_await wait_for_collector("collector_stuck", [&]() -> Task<std::string> {
      if (cluster_.get_generation() > generation || find_unmet_condition().empty()) co_return "";
      co_return fmt::format("generation={} does not end", generation);
    });
  }
  if (const std::string unmet_condition = find_unmet_condition(); !unmet_condition.empty()) {
    cluster_.get_recorder().report_violation(check, "{} after {} generations", unmet_condition,
                                             max_count);
  }
}

Task<> LivenessChecker::check_dead_space() {
  // A pass of the repacker reads a bounded number of index shards.
  const CollectorTuning& tuning = cluster_.get_scenario().tuning.collector;
  const Generation pass_count = 4 * cluster_.get_bucket().list_keys("blobs/").size() /
                                (tuning.shard_record_count * tuning.window_shard_count);
  return wait_for_generations("dead_space_remains", kMaxIdleGenerationCount + pass_count,
                              [this] { return find_excess_dead_space(cluster_.get_history()); });
}

Task<> LivenessChecker::check_reclamation() {
  const PoolHistory& history = cluster_.get_history();
  co_await delete_snapshots();
  co_await run_on_members("drop_failed", kConvergenceTimeout,
                          std::bind_front(&LivenessChecker::drop_everything, this));
  co_await wait_until_converged();
  // The replicas that a member no longer follows go once it follows their writer again.
  auto& members = cluster_.get_scenario().members;
  if (std::ranges::any_of(members, [&](const MemberScenario& member) {
        return history.find_namespace(member.name)->states.back().live.any();
      })) {
    cluster_.get_recorder().record_probe("operator", "unfollowed_replica");
    co_await run_on_members("follow_failed", kRecoveryTimeout, [&](Server& server) -> Task<Status> {
      std::vector<FollowRule> rules;
      for (const MemberScenario& member : members) {
        if (member.name != server.scenario.name) rules.push_back({member.name});
      }
      co_return co_await Client(cluster_, server).set_follow_rules(rules);
    });
    co_await wait_until_converged();
    co_await run_on_members("drop_failed", kConvergenceTimeout,
                            std::bind_front(&LivenessChecker::drop_everything, this));
    co_await wait_until_converged();
  }
  co_await resume_collector();

  // A follower that has converged may still have to log puts together with their drops.
  std::map<NamespaceId, Sequence> last_changes;
  for (const auto& [id, source] : history.namespaces) {
    const auto last_with_refs = std::ranges::find_last_if(
        source.states, [](const RefState& state) { return state.live.any(); });
    if (last_with_refs.size() > 1 && !source.is_retired())
      last_changes[id] = last_with_refs[1].sequence;
  }
  co_await wait_until("no_convergence", kConvergenceTimeout, [&]() -> Task<std::string> {
    for (const NamespaceHistory& follower : history.namespaces | std::views::values) {
      const auto is_behind = [&](const FollowCursor& cursor) {
        return cursor.sequence < last_changes[cursor.source];
      };
      if (!follower.is_retired() && std::ranges::any_of(follower.head.cursors, is_behind)) {
        co_return fmt::format("a durable cursor of member={} lags", follower.member);
      }
    }
    co_return "";
  });

  const std::uint64_t transaction_count = count_transactions(history);
  co_await wait_for_generations("garbage_remains", get_reclamation_bound(),
                                [this] { return find_garbage(/*is_complete=*/false); });
  if (cluster_.get_recorder().has_violation()) co_return;
  if (!find_garbage(/*is_complete=*/true).empty()) {
    cluster_.get_recorder().record_probe("operator", "full_round_requested");
    Maintenance& maintenance =
        *(co_await cluster_.list_running_servers().front()->member->get_maintenance()).value();
    co_await wait_for_collector("collector_stuck", [&]() -> Task<std::string> {
      const auto result = co_await maintenance.collect_garbage({.is_full = true});
      co_return result ? "" : format_as(result.error());
    });
    co_await wait_for_generations("garbage_remains", get_reclamation_bound(),
                                  [this] { return find_garbage(/*is_complete=*/true); });
  }
  // Each follower may still log one resynchronization per source.
  const std::size_t member_count = cluster_.get_scenario().members.size();
  if (count_transactions(history) > transaction_count + (member_count * member_count)) {
    cluster_.get_recorder().report_violation("idle_pool_writes", "transaction_count={}",
                                             count_transactions(history) - transaction_count);
  }
}

Task<> LivenessChecker::delete_snapshots() {
  return run_on_members("drop_failed", kConvergenceTimeout, [this](Server& server) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto snapshots, co_await server.member->list_snapshots());
    for (const SnapshotInfo& snapshot : snapshots) {
      Write write{{SnapshotStep{SnapshotStep::Kind::remove, snapshot.name}}};
      CO_RETURN_IF_ERROR(co_await Client(cluster_, server).attempt_write(write));
    }
    co_return Status();
  });
}

Task<Status> LivenessChecker::drop_everything(Server& server) {
  Client client(cluster_, server);
  const PoolHistory& history = cluster_.get_history();
  // The drop of a name can leave a ref that the member has inherited.
  while (true) {
    Write write;
    const NamespaceHistory& own = *server.history.mounted_namespace;
    std::set<RefName> names;
    for (const RefId id : history.catalog.list_ids(own.states.back().live)) {
      const NamedRef& named = history.catalog.get_ref(id);
      if (!is_hidden_table(named.table) &&
          history.select_written_refs(own, history.table_catalogs.back(), named.table)[id])
        names.insert(named.get_name());
    }
    for (const RefName& name : names) write.steps.emplace_back(DropStep{name});
    if (write.steps.empty()) co_return Status();
    CO_RETURN_IF_ERROR(co_await client.attempt_write(write));
  }
}

// A namespace keeps its version vectors and idempotency keys, in its checkpoint's summary.
std::string LivenessChecker::find_garbage(bool is_complete) const {
  const PoolHistory& history = cluster_.get_history();
  std::set<std::string> summary_keys;
  for (const auto& [id, member] : history.namespaces) {
    const std::optional<LogObject>& summary = member.head.checkpoint.summary;
    if (summary && summary->key && !member.is_retired())
      summary_keys.insert(make_log_key(id, *summary->key));
  }
  const auto needs_full_round = [&](const std::string& key) {
    return key.starts_with("blobs/") && history.unlisted_keys.contains(key);
  };
  for (const std::string prefix : {"blobs/", "index/", "logs/"}) {
    for (const std::string& key : cluster_.get_bucket().list_keys(prefix)) {
      if (!summary_keys.contains(key) && (is_complete || !needs_full_round(key)))
        return "key=" + key;
    }
  }
  return {};
}

}  // namespace blobpool::simulation
