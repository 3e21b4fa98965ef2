// Fails each store request of an operation in turn. The cluster's checkers verify that the
// operation is all or nothing; each run then shows that the process recovers and that a retry
// succeeds.

#include "script_support.h"
#include "support/log_limits.h"

namespace blobpool::simulation {
namespace {

using emulator::FaultKind;
using emulator::FaultRule;

struct Failure {
  std::string name;
  FaultRule rule;
  /// The process is killed while the request is pending.
  bool is_fatal = false;
};

// Longer than a lease, the collector's lease and every timeout of a client call.
constexpr Duration kLongDelay = 12s;

const std::vector<Failure> kFailures = {
    {"throttled", {.kind = FaultKind::throttle, .max_count = 1}},
    {"error_after_apply", {.kind = FaultKind::error, .max_count = 1, .applied_probability = 1}},
    {"lost_request", {.kind = FaultKind::lost_reply, .max_count = 1, .applied_probability = 0}},
    {"outage", {.kind = FaultKind::error, .duration = kLongDelay}},
    {"stall", {.kind = FaultKind::stall, .duration = kLongDelay, .delay = kLongDelay}},
    {"kill", {.kind = FaultKind::stall, .max_count = 1, .delay = 3s}, /*is_fatal=*/true},
};

/// One run, in which `failure` begins at the request that has index `request_index`.
class FailureRun {
 public:
  FailureRun(const Scenario& scenario, Failure failure, std::uint64_t request_index)
      : cluster_(scenario), failure_(std::move(failure)), request_index_(request_index) {}

  RunResult run_operation(Task<> (FailureRun::*operation)()) {
    return cluster_.run_script([&]() -> Task<> {
      co_await (this->*operation)();
      co_await liveness_.check_recovery();
      co_await liveness_.check_cold_restart(/*has_empty_disks=*/false);
      co_await cluster_.get_runtime().sleep_until(stall_end_time_);
      co_await liveness_.check_reclamation();
    });
  }
  [[nodiscard]] bool has_failed_request() const { return has_failed_request_; }

  Task<> start_first_time() {
    cluster_.start_server(get_member(0));
    co_await liveness_.check_recovery_of(get_member(0));
    co_await start_follower();
  }

  Task<> start_with_checkpoint() {
    co_await start_members(cluster_, liveness_);
    co_await insert_parts(6);
    co_await wait_for_checkpoint();
    co_await insert_parts(2);
    cluster_.kill_server(get_server(1));
    co_await start_follower(cluster_.get_servers().back().disk);
  }

  Task<> insert_small_part() { return insert_part(100); }
  Task<> insert_large_part() { return insert_part(1500); }

  Task<> relink_part() {
    co_await start_members(cluster_, liveness_);
    co_await insert_parts(1);
    co_await write_under_failure(1, {{RelinkStep{"a", {kTables.front(), "part_1"}}}, {}, "key"});
  }

  Task<> follow_insert() {
    co_await start_members(cluster_, liveness_);
    co_await run_under_failure(get_server(1), [&]() -> Task<> {
      co_await insert_parts(1);
      co_await liveness_.check_convergence();
    });
  }

  Task<> write_checkpoint() {
    co_await start_members(cluster_, liveness_);
    co_await insert_parts(3);
    co_await run_under_failure(get_server(0), [&] { return wait_for_checkpoint(); });
  }

  Task<> shut_down() {
    co_await start_members(cluster_, liveness_);
    co_await insert_parts(1);
    Server& server = get_server(1);  // It has a relink to commit.
    co_await run_under_failure(
        server, [&]() -> Task<> { std::ignore = co_await server.member->release(5s); });
    cluster_.kill_server(server);
    if (cluster_.list_running_servers("b").empty()) cluster_.start_server(server.scenario);
  }

  /// The other member takes over the collector's lease if the failure lasts long enough.
  Task<> collect_garbage() {
    co_await start_members(cluster_, liveness_);
    co_await insert_parts(2);
    Write drop{{DropStep{{kTables.front(), "part_1"}}}};
    co_await retry_write(0, drop);
    co_await wait_for_generation(cluster_.get_generation() + kEvidenceWindow + 1);
    const bool is_first_leader = (co_await get_server(0).member->get_status()).is_gc_leader;
    co_await run_under_failure(get_server(is_first_leader ? 0 : 1),
                               [&] { return wait_for_generation(cluster_.get_generation() + 1); });
  }

 private:
  MemberScenario& get_member(std::size_t index) {
    return cluster_.get_scenario().members.at(index);
  }
  Server& get_server(std::size_t index) {
    return *cluster_.list_running_servers(get_member(index).name).at(0);
  }

  Task<> run_under_failure(Server& server, std::function<Task<>()> operation) {
    FaultRule rule = failure_.rule;
    rule.access_key = server.get_name();
    rule.skip_count = request_index_;
    cluster_.get_bucket().add_fault(rule);
    const auto has_fired = [this] {
      return cluster_.get_bucket().get_report().total.fault_count > 0;
    };
    const Future<bool> is_finished(cluster_.get_runtime());
    cluster_.get_runtime().spawn([=, this, &server]() -> Task<> {
      while (failure_.is_fatal && !co_await is_finished.wait(cluster_.get_time() + 20ms)) {
        if (!has_fired()) continue;
        cluster_.kill_server(server);
        cluster_.start_server(server.scenario, server.disk);
        break;
      }
    });
    co_await operation();
    is_finished.set_value(true);
    has_failed_request_ = has_fired();
    stall_end_time_ = cluster_.get_time() + rule.delay;
    cluster_.get_bucket().remove_all_faults();
  }

  Task<> start_follower(std::string disk = {}) {
    co_await run_under_failure(cluster_.start_server(get_member(1), std::move(disk)),
                               [&] { return liveness_.check_recovery_of(get_member(1)); });
  }

  Task<> insert_part(std::size_t byte_count) {
    co_await start_members(cluster_, liveness_);
    co_await write_under_failure(0, make_insert("part", 1, byte_count));
  }

  Task<> write_under_failure(std::size_t member_index, Write write) {
    Server& server = get_server(member_index);
    co_await run_under_failure(
        server, [&]() -> Task<> { std::ignore = co_await attempt_write(cluster_, server, write); });
    co_await retry_write(member_index, write);
  }

  Task<> retry_write(std::size_t member_index, Write& write) {
    return liveness_.wait_until("error_remembered", 10s, [=, this, &write]() -> Task<std::string> {
      const auto result = co_await attempt_write(cluster_, get_server(member_index), write);
      co_return result ? "" : format_as(result.error());
    });
  }

  Task<> insert_parts(std::size_t count) {
    for (; count > 0; --count) {
      ++part_count_;
      Write write = make_insert(fmt::format("part_{}", part_count_), part_count_);
      co_await retry_write(0, write);
    }
  }

  Task<> wait_for_checkpoint() {
    const NamespaceHistory& history = *get_server(0).history.mounted_namespace;
    return liveness_.wait_until("no_checkpoint", 60s, [&history]() -> Task<std::string> {
      co_return history.head.checkpoint.sequence == history.get_sequence() ? ""
                                                                           : "the log has a tail";
    });
  }

  Task<> wait_for_generation(Generation generation) {
    return liveness_.wait_until("collector_stuck", 60s, [=, this]() -> Task<std::string> {
      co_return cluster_.get_generation() >= generation ? "" : "the generation does not advance";
    });
  }

  SimulatedCluster cluster_;
  LivenessChecker liveness_{cluster_};
  Failure failure_;
  std::uint64_t request_index_;
  std::uint64_t part_count_ = 0;
  bool has_failed_request_ = false;
  TimePoint stall_end_time_;
};

class RequestFailureTest : public ::testing::TestWithParam<Failure> {
 protected:
  /// Ends at the first request index that the operation does not reach.
  void fail_each_request(Task<> (FailureRun::*operation)(), std::uint64_t min_request_count) const {
    std::uint64_t request_count = 0;
    for (;; ++request_count) {
      FailureRun run(scenario_, GetParam(), request_count);
      ASSERT_TRUE(has_no_violation(run.run_operation(operation))) << "request=" << request_count;
      if (!run.has_failed_request()) break;
    }
    EXPECT_GE(request_count, min_request_count);
    RecordProperty("request_count", std::to_string(request_count));
  }

  void shrink_log() { scenario_.tuning.log_limits = make_small_log_limits(512); }

  Scenario scenario_ = make_pair_scenario();
};

TEST_P(RequestFailureTest, FirstStartup) { fail_each_request(&FailureRun::start_first_time, 8); }

TEST_P(RequestFailureTest, StartupFromCheckpoint) {
  shrink_log();
  fail_each_request(&FailureRun::start_with_checkpoint, 8);
}

TEST_P(RequestFailureTest, SmallInsert) { fail_each_request(&FailureRun::insert_small_part, 2); }

TEST_P(RequestFailureTest, LargeInsert) {
  shrink_log();
  fail_each_request(&FailureRun::insert_large_part, 4);
}

TEST_P(RequestFailureTest, ExplicitRelink) {
  scenario_ = make_pair_scenario(/*is_following=*/false);
  fail_each_request(&FailureRun::relink_part, 2);
}

TEST_P(RequestFailureTest, RelinkFromTheBucket) {
  scenario_.members.front().has_peer_endpoint = false;
  fail_each_request(&FailureRun::follow_insert, 2);
}

TEST_P(RequestFailureTest, Checkpoint) {
  shrink_log();
  scenario_.members.front().is_gc_enabled = false;
  fail_each_request(&FailureRun::write_checkpoint, 4);
}

TEST_P(RequestFailureTest, Shutdown) { fail_each_request(&FailureRun::shut_down, 2); }

TEST_P(RequestFailureTest, CollectorRound) { fail_each_request(&FailureRun::collect_garbage, 10); }

INSTANTIATE_TEST_SUITE_P(Failures, RequestFailureTest, ::testing::ValuesIn(kFailures),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace blobpool::simulation
