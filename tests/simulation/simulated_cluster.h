#pragma once

#include <filesystem>
#include <list>
#include <memory>

#include "emulator/simulated_store.h"
#include "simulation/checkers/bucket_checker.h"
#include "simulation/checkers/write_checker.h"
#include "simulation/model/part_content.h"
#include "simulation/network.h"
#include "simulation/scenario.h"
#include "support/fake_engine.h"

namespace blobpool::simulation {

/// One process that runs a production Member. It stays allocated after it has stopped.
struct Server {
  MemberScenario& scenario;
  Process& process;
  ProcessHistory& history;
  /// Names its state directory, and the lock in it.
  std::string disk;
  std::string address;
  emulator::SimulatedStore store;
  Network::Transport transport;
  std::unique_ptr<Member> member;
  std::shared_ptr<testing::FakeEngine> engine = std::make_shared<testing::FakeEngine>();

  /// Also its access key.
  [[nodiscard]] const std::string& get_name() const { return history.name; }
  [[nodiscard]] Runtime& get_runtime() const { return process.get_runtime(); }
  [[nodiscard]] bool is_running() const { return !get_runtime().is_stopped(); }
};

/// The state of one run: a bucket, a network, the members' processes, and the checkers that watch
/// them. Workloads, fault injectors and scripted tests act on it.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(Scenario scenario);
  ~SimulatedCluster();

  /// Creates the pool, and runs `script` on get_runtime() until it ends or a check fails. Then it
  /// stops every process, so the script's locals must outlive no other task.
  RunResult run_script(const std::function<Task<>()>& script);

  /// Has true time, and is never paused.
  Runtime& get_runtime() { return driver_.get_runtime(); }
  RandomGenerator& get_random() { return loop_.get_random(); }
  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }
  [[nodiscard]] Duration get_background_busy_duration() const {
    return loop_.get_background_busy_duration();
  }
  Scenario& get_scenario() { return scenario_; }
  Recorder& get_recorder() { return recorder_; }
  PoolHistory& get_history() { return history_; }
  WriteChecker& get_write_checker() { return write_checker_; }
  BucketChecker& get_bucket_checker() { return bucket_checker_; }
  emulator::SimulatedBucket& get_bucket() { return bucket_; }
  Network& get_network() { return network_; }
  [[nodiscard]] Generation get_generation() const { return bucket_checker_.get_generation(); }
  [[nodiscard]] Generation get_delete_generation() const {
    return bucket_checker_.get_delete_generation();
  }
  /// The files of every part that a client has staged.
  std::map<Hash, PartContent>& get_contents() { return contents_; }
  [[nodiscard]] CallStart begin_call(const Server& server) const {
    return history_.begin_call(server.history, loop_.get_wall_time());
  }

  Process& add_process() { return loop_.add_process(); }
  /// No running process may have `disk`. An empty name selects a new, empty disk.
  Server& start_server(MemberScenario& member, std::string disk = {});
  /// As kill -9: it sends nothing more, but what it has sent may still land.
  void kill_server(Server& server);
  /// Loses the registers in the shared memory of a machine that runs no process.
  void reboot_machine(const std::string& disk);
  /// Makes every engine stale from now on, for scripts that restart a writer and then write to it.
  void suspend_failovers();
  /// Of an engine without a fault.
  [[nodiscard]] EngineState get_engine_state() const { return engine_state_; }
  /// Called for each process that starts.
  void set_start_observer(std::function<void(Server&)> observer) {
    start_observer_ = std::move(observer);
  }
  /// Includes those that have stopped.
  std::list<Server>& get_servers() { return servers_; }
  /// An empty `member` matches all.
  std::vector<Server*> list_running_servers(std::string_view member = {});

 private:
  Task<Status> create_pool();
  void configure_runtime(Runtime& runtime, const std::string& process_name,
                         const MemberScenario& member);
  void load_rebuilt_head(const Head& head);
  void check_transaction(NamespaceHistory& own, const ProcessHistory& writer,
                         const Transaction& transaction);

  Scenario scenario_;
  EventLoop loop_;
  Recorder recorder_;
  PoolHistory history_;
  Process& driver_;
  emulator::SimulatedBucket bucket_;
  emulator::SimulatedStore operator_store_;
  Network network_;
  WriteChecker write_checker_;
  BucketChecker bucket_checker_;
  std::map<Hash, PartContent> contents_;
  /// Empty unless the scenario has a disk cache.
  std::filesystem::path disk_directory_;
  std::map<std::string, std::shared_ptr<RegisterMemory>> registers_by_disk_;
  std::function<void(Server&)> start_observer_;
  EngineState engine_state_ = EngineState::current;
  std::list<Server> servers_;
};

}  // namespace blobpool::simulation
