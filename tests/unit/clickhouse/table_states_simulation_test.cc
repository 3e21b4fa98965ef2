// Runs TableStates and the planner of promotions against a model of ClickHouse and the mount, with
// crashes of both, failed statements, lost replies, long queries and overlapping transitions.

#include <gtest/gtest.h>

#include <functional>
#include <ranges>

#include "base/random.h"
#include "clickhouse/reconciler/table_states.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::uint64_t kSeedCount = 300;
constexpr int kFaultRoundCount = 600;
constexpr std::size_t kMaxTaskCount = 100'000;

/// A writable instance in ClickHouse.
struct Instance {
  /// The table's `version` at the load.
  int version = 0;
  bool is_constrained = false;
};

struct ModelTable {
  PromotedTable definition;
  /// Of a materialized view.
  std::string source;
  std::string target;
  /// The table that its TTL reads.
  std::string dependency;
  /// The tables with one index change their writer together.
  std::size_t group_index = 0;

  bool is_own = false;
  /// Grows whenever a loaded instance becomes outdated.
  int version = 0;
  /// Under its name, and under a swap name.
  std::optional<Instance> instance;
  std::optional<Instance> retired_instance;
  /// A query holds the instance, which therefore cannot be unloaded.
  bool has_long_query = false;

  // The mount's records, which outlive the member's process.
  bool awaits_promotion = false;
  bool awaits_demotion = false;
  bool is_frozen = false;
  bool is_in_doubt = false;

  /// For the message of a failure.
  std::string history;
};

class Simulation {
 public:
  explicit Simulation(std::uint64_t seed) : random_(seed) {
    const std::size_t group_count = 2 + random_.generate_below(8);
    for (std::size_t index = 0; index < group_count; ++index) add_group(index);
    start_member();
  }

  void run_faults() {
    for (int round = 0; round < kFaultRoundCount && !::testing::Test::HasFailure(); ++round) {
      if (has_chance(12)) inject_event();
      run_task();
    }
  }

  /// Every table that is not tied to one with a long query must become writable.
  void check_isolation() {
    has_faults_ = false;
    run_until_blocked();
    std::set<std::size_t> blocked_groups;
    for (const auto& [name, table] : tables_) {
      if (table.has_long_query && table.retired_instance) blocked_groups.insert(table.group_index);
    }
    // A dependency has a lower group index, and a refreshable view can read every table.
    for (std::size_t round = 0; round < tables_.size(); ++round) {
      for (const auto& [name, table] : tables_) {
        const bool is_blocked =
            table.definition.text.contains("REFRESH")
                ? !blocked_groups.empty()
                : !table.dependency.empty() &&
                      blocked_groups.contains(tables_.at(table.dependency).group_index);
        if (is_blocked) blocked_groups.insert(table.group_index);
      }
    }
    for (const auto& [name, table] : tables_) {
      if (table.is_own && !blocked_groups.contains(table.group_index))
        EXPECT_TRUE(states_.is_writable(name)) << describe_table(name);
    }
    if (!blocked_groups.empty()) ++counts["isolated_query"];
  }

  void check_convergence() {
    for (ModelTable& table : tables_ | std::views::values) table.has_long_query = false;
    run_until_blocked();
    EXPECT_TRUE(states_.is_idle());
    for (const auto& [name, table] : tables_) {
      EXPECT_EQ(states_.is_writable(name), table.is_own) << describe_table(name);
      EXPECT_EQ(table.instance.has_value(), table.is_own) << describe_table(name);
      EXPECT_FALSE(table.retired_instance || table.is_frozen || table.is_in_doubt)
          << describe_table(name);
    }
  }

  /// How often each situation has occurred.
  std::map<std::string, int> counts;

 private:
  /// Returns false if it is blocked, and must run again.
  using ModelTask = std::function<bool()>;
  enum class Outcome : std::uint8_t { success, failure, lost_reply };

  bool has_chance(std::uint64_t percentage) { return random_.generate_below(100) < percentage; }
  Outcome draw_outcome() {
    if (!has_faults_ || has_chance(80)) return Outcome::success;
    return has_chance(50) ? Outcome::failure : Outcome::lost_reply;
  }
  [[nodiscard]] std::string describe_table(const std::string& name) const {
    return name + tables_.at(name).history;
  }
  const std::string& draw_table() {
    return std::next(tables_.begin(), static_cast<int>(random_.generate_below(tables_.size())))
        ->first;
  }

  ModelTable& add_table(std::size_t group_index, const std::string& name, std::string_view keywords,
                        std::string_view clauses) {
    ModelTable& table = tables_["d." + name];
    table.definition = {{"d", name},
                        fmt::format("ATTACH {} _ UUID '00000000-0000-4000-8000-{:012}'\n{}\n",
                                    keywords, tables_.size(), clauses)};
    table.definition.priority.part_count = has_chance(40) ? 5000 : 10;
    table.group_index = group_index;
    return table;
  }

  void add_group(std::size_t index) {
    const std::string dependency =
        index > 0 && has_chance(40) ? fmt::format("d.target{}", random_.generate_below(index)) : "";
    const std::string merge_tree = "(`id` UInt64)\nENGINE = MergeTree\nORDER BY id";
    const std::string target = fmt::format("target{}", index);
    const std::string ttl = dependency.empty() ? "" : "\nTTL now() WHERE id IN " + dependency;
    add_table(index, target, "TABLE", merge_tree + ttl).dependency = dependency;
    if (has_chance(15)) {
      add_table(index, fmt::format("refresh{}", index), "MATERIALIZED VIEW",
                fmt::format("REFRESH EVERY 1 HOUR TO d.{}\n(`id` UInt64)\nAS SELECT 1", target));
    }
    if (has_chance(50)) return;
    const std::string source = fmt::format("source{}", index);
    add_table(index, source, "TABLE", has_chance(30) ? "(`id` UInt64)\nENGINE = Null" : merge_tree);
    for (std::uint64_t view_index = random_.generate_below(3); view_index < 3; ++view_index) {
      ModelTable& view =
          add_table(index, fmt::format("view{}_{}", index, view_index), "MATERIALIZED VIEW",
                    fmt::format("TO d.{}\n(`id` UInt64)\nAS SELECT id\nFROM d.{}", target, source));
      view.source = "d." + source;
      view.target = "d." + target;
    }
  }

  /// As Reconciler::inherit_handovers().
  void start_member() {
    states_ = {};
    tasks_.clear();
    running_loads_.clear();
    running_steps_.clear();
    has_restore_ = false;
    states_.set_connected(true);
    std::vector<std::string> promoted_tables;
    for (auto& [name, table] : tables_) {
      table.history += " member_start";
      states_.set_role(name, table.is_own ? TableRole::writer : TableRole::follower);
      if (table.retired_instance) start_unload(name);
      if (table.awaits_demotion) start_demotion(name);
      if (table.is_frozen) states_.request_reload(name);
      if (table.awaits_promotion && table.is_own && !table.is_frozen)
        promoted_tables.push_back(name);
    }
    states_.start_promotion(promoted_tables);
  }

  void restart_clickhouse() {
    for (auto& [name, table] : tables_) {
      table.instance = table.is_own ? std::optional(Instance{table.version}) : std::nullopt;
      table.history += " server_start";
      table.retired_instance.reset();
      table.has_long_query = table.is_in_doubt = false;
    }
    states_.abort_suspensions();
    ++server_start_count_;
  }

  void inject_event() {
    const std::string name = draw_table();
    ModelTable& table = tables_.at(name);
    const std::uint64_t number = random_.generate_below(100);
    if (number < 40) {
      move_groups();
    } else if (number < 55) {
      // An unload ends within milliseconds of a start of ClickHouse, and a doubt takes seconds.
      const bool accepts_writes =
          table.instance && table.is_own && !table.is_frozen && !states_.is_unloading(name);
      if (accepts_writes && !std::exchange(table.is_in_doubt, true)) ++table.version;
    } else if (number < 65) {
      start_restore(name);
    } else if (number < 75) {
      table.has_long_query = !table.has_long_query && table.instance;
    } else if (number < 82) {
      states_.record_demand(name);
    } else if (number < 88) {
      states_.abort_suspensions();
    } else if (number < 96) {
      counts["crash_with_steps"] += running_steps_.empty() ? 0 : 1;
      start_member();
    } else {
      restart_clickhouse();
    }
  }

  void move_groups() {
    const bool is_own = has_chance(60);
    const std::uint64_t group_bits = random_.generate_bits();
    std::vector<std::string> promoted_tables;
    for (auto& [name, table] : tables_) {
      if (table.is_own == is_own || ((group_bits >> table.group_index) & 1U) == 0) continue;
      table.is_own = is_own;
      table.history += is_own ? " own" : " followed";
      counts["cancelled_step"] += running_steps_.contains(name) ? 1 : 0;
      const bool needs_demotion =
          states_.set_role(name, is_own ? TableRole::writer : TableRole::follower);
      if (is_own) {
        table.awaits_promotion = true;
        promoted_tables.push_back(name);
        continue;
      }
      ++table.version;
      if (needs_demotion || table.instance || table.retired_instance) table.awaits_demotion = true;
      // The replica of an aborted suspension finds an instance that ClickHouse has loaded since.
      if (needs_demotion || table.instance) start_demotion(name);
    }
    states_.start_promotion(promoted_tables);
  }

  void start_demotion(const std::string& name) {
    if (!states_.begin_demotion(name, name)) return;
    states_.set_replica_updating(name, true);
    tasks_.emplace_back([this, name] {
      if (!states_.can_demote(name)) return false;
      EXPECT_FALSE(running_loads_.contains(name)) << describe_table(name);
      ModelTable& table = tables_.at(name);
      const Outcome outcome = draw_outcome();
      if (outcome != Outcome::failure && table.instance)
        table.retired_instance = std::exchange(table.instance, std::nullopt);
      table.history += fmt::format(" demote/{}", std::to_underlying(outcome));
      start_unload(name);
      if (outcome != Outcome::success) return false;
      states_.end_demotion(name);
      states_.set_replica_updating(name, false);
      return true;
    });
  }

  void start_unload(const std::string& name) {
    states_.begin_unload(name);
    tasks_.emplace_back([this, name] {
      ModelTable& table = tables_.at(name);
      if (table.retired_instance && table.has_long_query) return false;
      table.retired_instance.reset();
      if (!states_.get_state(name).demotion) table.awaits_demotion = table.is_in_doubt = false;
      table.history += " unload";
      states_.end_unload(name);
      return true;
    });
  }

  /// As Reconciler::hold_tables() and its caller.
  void start_restore(const std::string& name) {
    if (has_restore_ || states_.get_state(name).suspension.phase != SuspensionPhase::none) return;
    has_restore_ = true;
    states_.request_hold({name});
    tasks_.emplace_back([this, name, start_count = server_start_count_] {
      const Suspension& suspension = states_.get_state(name).suspension;
      if (suspension.phase != SuspensionPhase::suspended) return false;
      ModelTable& table = tables_.at(name);
      if (!suspension.is_aborted && table.is_own && start_count == server_start_count_) {
        EXPECT_FALSE(table.instance && table.instance->version == table.version)
            << describe_table(name);
        ++table.version;
        ++counts["restore"];
      }
      states_.release_tables({name});
      has_restore_ = false;
      return true;
    });
  }

  void plan_promotion(const Action& action) {
    std::map<std::string, PromotedTable> inputs;
    for (const std::string& name : action.pool_tables) {
      if (states_.get_state(name).promotion != action.promotion) continue;
      const ModelTable& table = tables_.at(name);
      PromotedTable& input = inputs[name] = table.definition;
      input.was_constrained = table.instance && table.instance->is_constrained;
      input.has_attached_view = std::ranges::any_of(tables_, [&](const auto& entry) {
        return entry.second.source == name && entry.second.instance;
      });
    }
    PromotionPlan plan = plan_promotion_steps(inputs);
    for (const auto& [name, table] : plan.tables) barriers_[name] = table.barrier;
    states_.add_plan(action.promotion, std::move(plan));
  }

  /// `other` must have been loaded, if `promotion` includes it.
  void check_loaded_earlier(const std::string& other, PromotionId promotion) {
    if (other.empty() || states_.get_state(other).promotion != promotion) return;
    EXPECT_TRUE(tables_.at(other).instance) << describe_table(other);
    ++counts["ordered_load"];
  }

  /// `version` is that of the table at the start of the step.
  void apply_step(const Action& action, int version) {
    const std::string& name = action.pool_tables.front();
    ModelTable& table = tables_.at(name);
    const TableState& state = states_.get_state(name);
    table.history += fmt::format(" step{}@{}", std::to_underlying(action.step), action.promotion);
    if (action.step == StepKind::remove_swap_table && state.promotion == 0 && table.is_own &&
        state.suspension.phase == SuspensionPhase::none)
      table.awaits_promotion = false;
    if (action.step == StepKind::lock_name) states_.set_promoted_uuid(name, name);
    // A cancelled step has an effect if it has sent its statement.
    const bool is_cancelled = state.promotion != action.promotion;
    if (is_cancelled && has_chance(50)) return;
    if (is_load_step(action.step) && !table.instance) {
      EXPECT_FALSE(table.retired_instance) << describe_table(name);
      check_loaded_earlier(table.dependency, action.promotion);
      check_loaded_earlier(table.target, action.promotion);
      table.instance = {version, barriers_.at(name) == InsertBarrier::constraint};
    }
    if (action.step != StepKind::drop_constraint && action.step != StepKind::attach_table) return;
    // The source accepts inserts now.
    if (table.instance) table.instance->is_constrained = false;
    for (const auto& [view_name, view] : tables_) {
      if (view.source == name && !is_cancelled) check_loaded_earlier(view_name, action.promotion);
    }
  }

  void start_step(const Action& action) {
    const std::string name = action.pool_tables.front();
    EXPECT_TRUE(running_steps_.insert(name).second) << describe_table(name);
    if (is_load_step(action.step)) {
      running_loads_.insert(name);
      const auto is_large = [this](const std::string& table) {
        return tables_.at(table).definition.priority.part_count >= LoadQueue::kMinLargePartCount;
      };
      EXPECT_LE(std::ranges::count_if(running_loads_, is_large), LoadQueue::kMaxLargeLoadCount);
    }
    tasks_.emplace_back([this, name, action, version = tables_.at(name).version] {
      const Outcome outcome = draw_outcome();
      if (outcome != Outcome::failure) apply_step(action, version);
      running_steps_.erase(name);
      running_loads_.erase(name);
      using enum TableStates::StepResult;
      const auto error = has_chance(50) ? transient_error : permanent_error;
      states_.end_step(name, outcome == Outcome::success ? success : error);
      return true;
    });
  }

  void freeze_tables() {
    for (const std::string& name : states_.list_suspended_tables(SuspensionPhase::freezing)) {
      const std::string& source = tables_.at(name).source;
      if (!source.empty()) states_.link_suspensions(name, source);
    }
    const Outcome outcome = draw_outcome();
    for (const std::string& name : states_.list_suspended_tables(SuspensionPhase::freezing)) {
      ModelTable& table = tables_.at(name);
      if (outcome == Outcome::failure || !table.is_own) continue;
      table.is_frozen = true;
      if (outcome != Outcome::success) continue;
      start_demotion(name);
      states_.set_suspended_uuid(name, name);
    }
    states_.end_freeze(outcome == Outcome::success);
  }

  void run_action(const Action& action) {
    for (const std::string& name : action.pool_tables)
      tables_.at(name).history += fmt::format(" action{}", std::to_underlying(action.kind));
    if (action.kind == Action::Kind::plan_promotion) return plan_promotion(action);
    if (action.kind == Action::Kind::freeze) return freeze_tables();
    if (action.kind == Action::Kind::unfreeze) {
      for (const std::string& name : action.pool_tables) {
        ModelTable& table = tables_.at(name);
        if (std::exchange(table.is_frozen, false)) table.awaits_promotion = true;
      }
      return states_.end_unfreeze();
    }
    const bool has_succeeded = draw_outcome() == Outcome::success;
    states_.end_resume(has_succeeded);
    if (!has_succeeded) return;
    std::vector<std::string> names = action.pool_tables;
    std::erase_if(names, [this](const std::string& name) { return !tables_.at(name).is_own; });
    states_.start_promotion(names);
    ++counts["resume"];
  }

  /// As DoubtResolver.
  void poll_doubts() {
    for (auto& [name, table] : tables_) {
      if (!table.is_in_doubt || !table.is_own || !table.instance) continue;
      states_.request_reload(name);
    }
  }

  /// Returns false if the task was blocked, or there is none.
  bool run_task() {
    if (!has_faults_ || has_chance(20)) poll_doubts();
    for (const Action& action : states_.take_actions()) {
      if (action.kind == Action::Kind::run_step) {
        start_step(action);
      } else {
        tasks_.emplace_back([this, action] { return run_action(action), true; });
      }
    }
    if (tasks_.empty()) return false;
    // Without faults, each task gets its turn.
    const std::size_t index = has_faults_ ? random_.generate_below(tasks_.size()) : 0;
    const ModelTask task = std::move(tasks_[index]);
    tasks_.erase(tasks_.begin() + static_cast<std::ptrdiff_t>(index));
    const bool has_ended = task();
    if (!has_ended) tasks_.push_back(task);
    check_writable_tables();
    return has_ended;
  }

  void run_until_blocked() {
    std::size_t blocked_count = 0;
    for (std::size_t count = 0; blocked_count <= tasks_.size(); ++count) {
      ASSERT_LT(count, kMaxTaskCount);
      blocked_count = run_task() ? 0 : blocked_count + 1;
    }
  }

  void check_writable_tables() const {
    for (const auto& [name, table] : tables_) {
      if (!states_.is_writable(name)) continue;
      ASSERT_TRUE(table.is_own && table.instance) << describe_table(name);
      EXPECT_FALSE(table.instance->is_constrained || table.is_frozen) << describe_table(name);
      EXPECT_TRUE(table.instance->version == table.version || table.is_in_doubt)
          << describe_table(name);
    }
  }

  SeededRandomGenerator random_;
  /// A table's name is also the UUID of its instances.
  std::map<std::string, ModelTable> tables_;
  bool has_faults_ = true;
  int server_start_count_ = 0;
  // The rest ends with the member's process.
  TableStates states_;
  std::vector<ModelTask> tasks_;
  std::map<std::string, InsertBarrier> barriers_;
  std::set<std::string> running_steps_;
  std::set<std::string> running_loads_;
  bool has_restore_ = false;
};

TEST(TableStatesSimulationTest, TablesConvergeIndependentlyUnderFaults) {
  std::map<std::string, int> counts;
  for (std::uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Simulation simulation(seed);
    simulation.run_faults();
    if (!HasFailure()) simulation.check_isolation();
    if (!HasFailure()) simulation.check_convergence();
    for (const auto& [name, count] : simulation.counts) counts[name] += count;
  }
  for (const char* name : {"cancelled_step", "crash_with_steps", "isolated_query", "ordered_load",
                           "restore", "resume"}) {
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace blobpool::clickhouse
