// The actions of Workload that an operator takes.

#include "simulation/clients/workload.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

Task<> Workload::change_follow_rules(Server& server) {
  if (draw_boolean(random_, 0.6)) co_return;
  const std::vector<FollowRule> rules =
      draw_follow_rules(random_, cluster_.get_scenario().members, server.scenario.name);
  // An operator edits the configuration, runs the command, or does both.
  if (draw_boolean(random_, 0.4)) server.scenario.follow_rules = rules;
  if (draw_boolean(random_, 0.8))
    std::ignore = co_await Client(cluster_, server).set_follow_rules(rules);
}

Task<> Workload::promote_member(Server& server) {
  const std::string& old_writer = draw_element(random_, cluster_.get_scenario().members).name;
  if (old_writer == server.scenario.name || !draw_boolean(random_, promotion_probability_))
    co_return;
  const std::string pattern = draw_value(random_, {"*", "events*", "events", "metrics"});
  const bool is_failback = draw_boolean(random_, 0.25);
  std::ignore = co_await Client(cluster_, server).promote(old_writer, pattern, is_failback);
}

Task<> Workload::claim_table(Server& server) {
  std::ignore = co_await Client(cluster_, server).claim_table(draw_element(random_, kTables));
}

Task<> Workload::collect_garbage(Server& server) {
  const Result<Maintenance*> maintenance = co_await server.member->get_maintenance();
  if (!maintenance) co_return;
  CollectionOptions options{.is_full = draw_boolean(random_),
                            .is_dry_run = draw_boolean(random_, 0.2)};
  if (draw_boolean(random_, 0.15)) options = {.is_erasure = true};
  const Result<CollectionResult> result = co_await (*maintenance)->collect_garbage(options);
  cluster_.get_recorder().record_event("{} collects: {}", server.get_name(),
                                       result ? "ok" : format_as(result.error()));
}

Task<> Workload::configure_collector(Server& server) {
  const Result<Maintenance*> maintenance = co_await server.member->get_maintenance();
  if (!maintenance) co_return;
  const CollectorSettings settings{draw_boolean(random_, 0.2),
                                   draw_value<std::uint64_t>(random_, {0, 0, 20})};
  cluster_.get_recorder().record_event("{} configures the collector: is_paused={}",
                                       server.get_name(), settings.is_paused == true);
  std::ignore = co_await (*maintenance)->configure_collector(settings);
}

Task<> Workload::change_grace_window(Server& server) {
  const Result<Maintenance*> maintenance = co_await server.member->get_maintenance();
  std::multiset<Duration>& windows = cluster_.get_history().grace_windows;
  if (!maintenance || windows.size() > 1 || draw_boolean(random_)) co_return;
  const Duration initial = cluster_.get_scenario().gc_grace;
  const Duration window = *windows.insert(windows.contains(initial) ? 3 * initial : initial);
  cluster_.get_recorder().record_event("{} sets grace_window={}", server.get_name(),
                                       to_seconds(window));
  if (!co_await (*maintenance)->configure_collector({.grace_window = window})) co_return;
  cluster_.get_recorder().record_probe(server.get_name(), "grace_window_changed");
  windows = {window};
}

Task<> Workload::check_pool(Server& server) {
  if (draw_boolean(random_)) co_return;
  std::ignore = co_await Client(cluster_, server).check_pool(draw_boolean(random_, 0.2));
}

}  // namespace blobpool::simulation
