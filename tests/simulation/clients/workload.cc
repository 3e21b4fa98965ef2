#include "simulation/clients/workload.h"

#include <algorithm>
#include <ranges>

#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

constexpr std::size_t kClientsPerProcess = 2;
/// Several members write these names with different content.
constexpr std::string_view kSharedPrefix = "shared_";
constexpr std::uint64_t kRepeatedContentCount = 4;

}  // namespace

const std::vector<Workload::WeightedAction> Workload::kActions = {
    {&Workload::insert_part, 8},
    {&Workload::insert_part_slowly, 1},
    {&Workload::insert_burst, 1},
    {&Workload::insert_shared_name, 3},
    {&Workload::merge_parts, 4},
    {&Workload::mutate_part, 3},
    {&Workload::mutate_part_concurrently, 2},
    {&Workload::drop_parts, 6},
    {&Workload::rename_part, 2},
    {&Workload::relink_part, 3},
    {&Workload::change_snapshot, 1},
    {&Workload::retry_write, 4},
    {&Workload::reuse_idempotency_key, 1},
    {&Workload::abandon_part, 1},
    {&Workload::read_part, 10, false},
    {&Workload::read_changes, 2, false},
    {&Workload::read_own_write, 4, false},
    {&Workload::change_follow_rules, 1, false},
    {&Workload::promote_member, 1, false},
    {&Workload::claim_table, 1},
    {&Workload::collect_garbage, 1, false},
    {&Workload::configure_collector, 1, false},
    {&Workload::change_grace_window, 1, false},
    {&Workload::check_pool, 1, false},
};

Workload::Workload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_random()),
      action_mix_(draw_action_mix(random_, kActions, 0.3)),
      mean_idle_time_(draw_duration(random_, 300ms, 2s)),
      repeated_content_probability_(draw_value(random_, {0.0, 0.3, 0.9})),
      promotion_probability_(draw_value(random_, {0.0, 0.0, 0.3, 1.0})) {
  cluster.set_start_observer(std::bind_front(&Workload::start_clients, this));
}

void Workload::start_steady_load(bool mutates_parts) {
  std::vector actions = {&Workload::insert_part, &Workload::merge_parts, &Workload::mutate_part};
  if (!mutates_parts) actions.pop_back();
  action_mix_.clear();
  for (std::size_t index = 0; index < kActions.size(); ++index) {
    if (std::ranges::contains(actions, kActions[index].action)) action_mix_.push_back(index);
  }
  is_stopped_ = false;
  for (Server* server : cluster_.list_running_servers()) start_clients(*server);
}

void Workload::start_clients(Server& server) {
  if (is_stopped_) return;
  client_counts_[server.get_name()] = kClientsPerProcess;
  for (std::size_t index = 0; index < kClientsPerProcess; ++index) {
    server.get_runtime().spawn(run_client(server));
  }
}

// The slowest operation waits for a round and its deletes.
Task<> Workload::wait_for_clients(LivenessChecker& liveness) const {
  return liveness.wait_for_collector("call_hangs", [this]() -> Task<std::string> {
    for (const Server* server : cluster_.list_running_servers()) {
      const auto entry = client_counts_.find(server->get_name());
      if (entry != client_counts_.end() && entry->second > 0) co_return entry->first;
    }
    co_return "";
  });
}

Task<> Workload::run_client(Server& server) {
  Runtime& runtime = server.get_runtime();
  while (!is_stopped_) {
    const WeightedAction& choice = kActions[draw_element(random_, action_mix_)];
    const bool can_write = server.scenario.is_writer && has_capacity_for_refs(0);
    co_await (this->*(can_write || !choice.is_write ? choice.action : &Workload::read_part))(
        server);
    // Frequent listings catch a state that is wrong only briefly, as right after a mount.
    for (int count = 0; count < 2 && !is_stopped_; ++count) {
      co_await runtime.sleep_for(
          from_seconds(to_seconds(mean_idle_time_) * random_.generate_fraction()));
      if (count == 0) std::ignore = co_await pick_parts(server, 0);
    }
  }
  --client_counts_[server.get_name()];
}

Task<> Workload::insert_part(Server& server) {
  return submit_write(server, {make_insert(make_unique_name(draw_element(random_, kTables)))},
                      draw_plan());
}

Task<> Workload::insert_part_slowly(Server& server) {
  PartPlan plan = draw_plan();
  plan.delay = draw_duration(random_, 500ms, 6 * cluster_.get_scenario().gc_grace);
  return submit_write(server, {make_insert(make_unique_name(draw_element(random_, kTables)))},
                      plan);
}

Task<> Workload::insert_burst(Server& server) {
  const std::size_t count = draw_integer(random_, 2, 6);
  std::ignore = co_await run_in_parallel(server.get_runtime(), count, count,
                                         [&](std::size_t) -> Task<Status> {
                                           co_await insert_part(server);
                                           co_return Status();
                                         });
}

Task<> Workload::insert_shared_name(Server& server) {
  InsertStep insert = make_insert(
      {kTables.front(), fmt::format("{}{}", kSharedPrefix, draw_integer(random_, 1, 2))});
  insert.is_overwrite = draw_boolean(random_, 0.3);
  std::vector<Step> steps{insert};
  if (draw_boolean(random_, 0.3)) steps.insert(steps.begin(), DropStep{insert.name});
  return submit_write(server, steps, draw_plan());
}

Task<> Workload::merge_parts(Server& server) {
  const std::vector<RefName> names = co_await pick_parts(server, draw_integer(random_, 1, 4));
  if (names.empty()) co_return;
  std::vector<Step> steps{make_insert(make_unique_name(names.front().first))};
  for (const RefName& name : names) steps.emplace_back(DropStep{name});
  co_await submit_write(server, steps, draw_plan());
}

Task<> Workload::mutate_part(Server& server) {
  const std::vector<RefName> names = co_await pick_parts(server, 1);
  if (names.empty() || names.front().second.starts_with(kSharedPrefix)) co_return;
  PartPlan plan = draw_plan();
  plan.base = names.front();
  if (!plan.files.contains("file_1")) plan.removed_paths = {"file_1"};
  if (draw_boolean(random_, 0.2)) plan.delay = 4 * cluster_.get_scenario().gc_grace;
  std::vector<Step> steps{make_insert(make_unique_name(draw_element(random_, kTables)))};
  if (draw_boolean(random_, 0.8)) steps.emplace_back(DropStep{names.front()});
  co_await submit_write(server, steps, plan);
}

// Each adds another file to one part, under the same name. One may drop the part instead.
Task<> Workload::mutate_part_concurrently(Server& server) {
  const std::vector<RefName> names = co_await pick_parts(server, 1);
  if (names.empty()) co_return;
  const RefName& name = names.front();
  const std::size_t count = draw_integer(random_, 1, 3);
  std::ignore = co_await run_in_parallel(
      server.get_runtime(), count, count, [&](std::size_t index) -> Task<Status> {
        std::vector<Step> steps{DropStep{name}};
        if (index == 0 || draw_boolean(random_, 0.7)) steps.emplace_back(make_insert(name));
        const FileContent file{1 + kRepeatedContentCount + next_number_++, 30};
        co_await submit_write(server, steps,
                              {.files = {{fmt::format("column_{}", index), file}}, .base = name});
        co_return Status();
      });
}

Task<> Workload::drop_parts(Server& server) {
  std::vector<Step> steps;
  for (int count = draw_value(random_, {1, 1, 2}); count > 0; --count) {
    for (const RefName& name :
         co_await pick_parts(server, draw_value<std::size_t>(random_, {1, 2, 99}))) {
      steps.emplace_back(DropStep{name});
    }
  }
  if (!steps.empty()) co_await submit_write(server, steps);
}

Task<> Workload::rename_part(Server& server) {
  for (const RefName& name : co_await pick_parts(server, 1)) {
    RefName target = make_unique_name(draw_element(random_, kTables));
    // The content of a shared name is uncertain, so that of its target is too.
    if (name.second.starts_with(kSharedPrefix)) {
      target.second = fmt::format("{}{}", kSharedPrefix, draw_integer(random_, 1, 2));
    }
    if (target != name) co_await submit_write(server, {RenameStep{name, target}});
  }
}

Task<> Workload::relink_part(Server& server) {
  const PoolHistory& history = cluster_.get_history();
  const std::string& source = draw_element(random_, cluster_.get_scenario().members).name;
  const NamespaceHistory* source_history = history.find_namespace(source);
  if (source == server.scenario.name || source_history == nullptr) co_return;
  // The newest part is the likeliest to be carried still, and any other may be dropped by now.
  const std::vector<RefId> ids = history.catalog.list_ids(source_history->states.back().seen);
  if (ids.empty()) co_return;
  const RefName name =
      history.catalog.get_ref(draw_boolean(random_) ? ids.back() : draw_element(random_, ids))
          .get_name();
  if (is_hidden_table(name.first)) co_return;
  std::vector<Step> steps{RelinkStep{source, name}};
  if (draw_boolean(random_, 0.2)) steps.insert(steps.begin(), DropStep{name});
  co_await submit_write(server, steps);
}

Task<> Workload::change_snapshot(Server& server) {
  using enum SnapshotStep::Kind;
  const NamespaceHistory* own = server.history.mounted_namespace;
  if (own == nullptr || !has_capacity_for_refs(2 * own->states.back().seen.count())) co_return;
  const std::uint64_t number = draw_integer(random_, 0, 1);
  co_await submit_write(
      server,
      {SnapshotStep{draw_value(random_, {create, create, restore, remove}),
                    fmt::format("snapshot_{}", number), number == 0 ? "" : kTables.front()}});
}

Task<> Workload::retry_write(Server& server) {
  for (RetriableWrite& entry : writes_ | std::views::reverse) {
    const bool is_in_progress = entry.is_pending && entry.server->is_running();
    if (entry.write.idempotency_key.empty() || is_in_progress ||
        &entry.server->scenario != &server.scenario || draw_boolean(random_, 0.3)) {
      continue;
    }
    co_return co_await attempt_write(server, entry);
  }
}

// Another request under the key of a committed one must fail, even if it would change nothing.
Task<> Workload::reuse_idempotency_key(Server& server) {
  if (writes_.empty()) co_return;
  const Write& write = draw_element(random_, writes_).write;
  const NamespaceHistory* own = server.history.mounted_namespace;
  if (write.idempotency_key.empty() || write.tracked == nullptr || own == nullptr ||
      write.tracked->acknowledging_namespace != own) {
    co_return;
  }
  const auto result = co_await server.member->commit(
      {{DropOperation{kTables.front(), "absent"}}, write.idempotency_key});
  if (!result && (result.error().is_transient() || has_error(result, ErrorCode::conflict)))
    co_return;
  cluster_.get_recorder().report_violation("idempotency_key_reused", "process={} key={}",
                                           server.get_name(), write.idempotency_key);
}

Task<> Workload::abandon_part(Server& server) {
  std::ignore = co_await Client(cluster_, server).stage_part(draw_plan());
}

Task<> Workload::read_changes(Server& server) {
  std::string& position = feed_positions_[server.scenario.name];
  const Result<std::string> next = co_await Client(cluster_, server).read_changes(position);
  if (next || !next.error().is_transient()) position = next.value_or("");
}

Task<> Workload::read_part(Server& server) {
  for (const RefName& name : co_await pick_parts(server, 1)) {
    // The longest outlast the blobs of a part that is dropped or repacked meanwhile.
    const Duration gc_grace = cluster_.get_scenario().gc_grace;
    const Duration delay =
        draw_boolean(random_, 0.1) ? draw_duration(random_, gc_grace / 4, 10 * gc_grace) : 0s;
    std::ignore = co_await Client(cluster_, server).read_part(name, draw_boolean(random_), delay);
  }
}

Task<> Workload::read_own_write(Server& server) {
  if (acknowledgements_.empty()) co_return;
  const Acknowledgement acknowledgement = draw_element(random_, acknowledgements_).second;
  std::ignore =
      co_await Client(cluster_, server).list_parts(draw_element(random_, kTables), acknowledgement);
}

Task<> Workload::submit_write(Server& server, std::vector<Step> steps, PartPlan plan) {
  const bool has_key =
      !std::holds_alternative<SnapshotStep>(steps.front()) && draw_boolean(random_);
  Write write{std::move(steps), std::move(plan),
              has_key ? fmt::format("key_{}", next_number_++) : ""};
  RetriableWrite& entry = writes_.emplace_back(std::move(write), &server);
  co_await attempt_write(server, entry);
}

Task<> Workload::attempt_write(Server& server, RetriableWrite& entry) {
  entry.server = &server;
  entry.is_pending = true;
  const Result<Acknowledgement> result =
      co_await Client(cluster_, server).attempt_write(entry.write);
  entry.is_pending = entry.server != &server && entry.is_pending;
  if (result) acknowledgements_[server.scenario.name] = *result;
}

Task<std::vector<RefName>> Workload::pick_parts(Server& server, std::size_t max_count) {
  const std::string& table = draw_element(random_, kTables);
  std::vector<PartInfo> parts =
      (co_await Client(cluster_, server).list_parts(table)).value_or(std::vector<PartInfo>());
  std::vector<RefName> names;
  while (names.size() < max_count && !parts.empty()) {
    std::swap(draw_element(random_, parts), parts.back());
    names.emplace_back(table, parts.back().name);
    parts.pop_back();
  }
  co_return names;
}

InsertStep Workload::make_insert(RefName name) {
  return {std::move(name), {.attributes = fmt::format("v{}", next_number_++)}};
}

RefName Workload::make_unique_name(const std::string& table) {
  return {table, fmt::format("part_{}", next_number_++)};
}

// Repeated content is inserted and dropped again and again, on every writer.
PartPlan Workload::draw_plan() {
  const std::uint32_t chunk_size = cluster_.get_scenario().tuning.chunk_size;
  const auto make_file = [&](std::uint64_t seed) -> FileContent {
    const std::size_t variant = seed % 8;
    if (variant < 3) return {seed, variant == 2 && seed > 2 ? 0 : 20 + (seed % 30)};
    if (chunk_size == 0) return {seed, variant == 3 ? kMinDeduplicatedChunkSize + seed : 1000};
    return {seed, (chunk_size * (variant - 2)) + (seed % 3 * 20)};
  };
  PartPlan plan;
  for (std::uint64_t index = draw_integer(random_, 1, 3); index > 0; --index) {
    const std::uint64_t seed = draw_boolean(random_, repeated_content_probability_)
                                   ? 1 + draw_integer(random_, 1, kRepeatedContentCount)
                                   : 1 + kRepeatedContentCount + next_number_++;
    plan.files[fmt::format("file_{}", index - 1)] = make_file(seed);
  }
  if (draw_boolean(random_, 0.15))
    plan.appended_file = make_file(1 + kRepeatedContentCount + next_number_++);
  return plan;
}

// Half of the model's capacity is left for the writes in progress.
bool Workload::has_capacity_for_refs(std::size_t ref_count) const {
  return cluster_.get_history().catalog.get_ref_count() + ref_count < kMaxRefCount / 2;
}

}  // namespace blobpool::simulation
