#include "mount_simulation/mount_simulation.h"

#include "base/log.h"
#include "mount_simulation/follower_process.h"
#include "mount_simulation/writer_process.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kMaxFaultDuration = 40s;
constexpr Duration kMaxPause = 60s;
// Far above the sum of a replay's pauses and faults.
constexpr Duration kReplayTimeout = 1h;

/// A kill before it closes a complete checksums.txt in an incomplete part.
bool is_last_write_of_mutation(const RecordedEvent& event) {
  return event.operation == "write" && event.paths.back().contains("/tmp_mut_") &&
         event.paths.back().contains("/columns");
}

class MountSimulation {
 public:
  MountSimulation(std::span<const Recording> recordings, std::uint64_t seed, bool is_verbose)
      : recordings_(recordings),
        fixture_(PoolSettings(), seed),
        recorder_([this] { return time_.get_time(); }, is_verbose) {
    if (is_verbose) set_log_level(LogLevel::info);
    fixture_.options.find_process = WriterProcess::find_process;
    fixture_.options.policies = {clickhouse::make_policy_registration(
        [this](std::string query) -> Task<Result<std::string>> {
          co_return writers_.back().format_statement(
              std::stol(query.substr(query.find_first_of("123456789"))));
        })};
  }
  MountSimulation(const MountSimulation&) = delete;
  MountSimulation& operator=(const MountSimulation&) = delete;
  ~MountSimulation() { time_.stop(); }

  RunResult run() {
    for (auto round_count = draw_integer(random_, 1, 3); round_count > 0; --round_count) {
      restart_processes();
      if (!recorder_.has_violation()) run_round();
    }
    if (!recorder_.has_violation()) check_convergence();
    return recorder_.finish();
  }

 private:
  using PoolState = std::map<std::string, DatabaseState>;

  MountedMember* start_mount(const std::string& name, std::vector<FollowRule> follow_rules) {
    MountedMember& mount = fixture_.start_mount(name, std::move(follow_rules));
    mount.kernel.observe_reply = [this, name](FileSystem& served) {
      if (draw_boolean(random_, resume_probability_)) check_journal(served);
      if (draw_boolean(random_, resume_probability_))
        resume_mount(name == "writer" ? writer_ : follower_);
    };
    return observe_probes(mount);
  }

  MountedMember* observe_probes(MountedMember& mount) {
    mount.process.runtime.set_probe_observer([this, &mount](std::string_view probe) {
      recorder_.record_probe(mount.member_options.name, probe);
    });
    return &mount;
  }

  void check_journal(FileSystem& file_system) {
    if (const auto section = file_system.get_journal().find_unreported_change())
      recorder_.report_violation("journal_incomplete", "section={}", *section);
  }

  /// Kills only the member, whose next process continues the mount.
  void resume_mount(MountedMember*& mount) {
    if (mount->kernel.get_runtime().is_stopped()) return;
    recorder_.record_probe(mount->member_options.name, mount->file_system
                                                           ? "member_restarted"
                                                           : "member_restarted_during_resume");
    mount = observe_probes(fixture_.resume_mount(*mount, [this, &mount](const Status& status) {
      if (!status) {
        recorder_.report_violation("resume_failed", "{}", status.error());
      } else if (mount == follower_) {
        followers_.back().start_agent(*mount);
      }
    }));
  }

  /// The kill can interrupt a call, a commit, or the previous resume.
  void schedule_resume(MountedMember*& mount) {
    mount->kernel.get_runtime().spawn([this, &mount]() -> Task<> {
      do {
        co_await mount->kernel.get_runtime().sleep_for(draw_duration(random_, 100us, 500ms));
        if (resume_probability_ > 0) resume_mount(mount);
      } while (draw_boolean(random_, 0.3));
    });
  }

  /// Kills the member together with its clients.
  static void end_mount(MountedMember& mount) {
    mount.process.kill();
    mount.kernel.get_runtime().stop();
  }

  /// Starts the members that are not running, and a new ClickHouse on the writer.
  PoolState restart_processes() {
    if (!writers_.empty()) writers_.back().kill();
    if (writer_ == nullptr || writer_->process.runtime.is_stopped())
      writer_ = start_mount("writer", {});
    if (follower_ == nullptr || follower_->process.runtime.is_stopped()) {
      follower_ = start_mount("follower", {{"writer"}});
      followers_.emplace_back(recorder_, *follower_, histories_);
      Runtime& runtime = follower_->kernel.get_runtime();
      runtime.spawn(run_queries(runtime, followers_.back()));
    }
    WriterProcess& process = writers_.emplace_back(recorder_, *writer_, std::ssize(writers_) + 1);
    PoolState state;
    const TimePoint deadline = std::max(fault_end_time_, time_.get_time()) + kRecoveryTimeout;
    for (auto& [database, history] : histories_) {
      FileResult<DatabaseState> tables = time_.run(process.load_database(database));
      while (tables == filesystem::make_errno(EAGAIN) && time_.get_time() < deadline) {
        time_.run_for(1s);
        tables = time_.run(process.load_database(database));
      }
      if (tables) {
        history.check_writer(state[database] = *tables);
      } else {
        recorder_.report_violation("load_failed", "database={} errno={}", database, tables.error());
      }
    }
    return state;
  }

  Task<> run_queries(Runtime& runtime, FollowerProcess& process) {
    while (true) {
      co_await runtime.sleep_for(draw_duration(random_, 100ms, 5s));
      runtime.spawn(process.run_query(draw_duration(random_, 10ms, kMaxPause)));
    }
  }

  /// Replays recordings until they end or the writer's ClickHouse is killed.
  void run_round() {
    const double fault_probability = draw_magnitude(random_, 0.005, 0.2);
    resume_probability_ = draw_boolean(random_) ? 0 : draw_magnitude(random_, 0.0001, 0.005);
    slow_upload_probability_ = draw_boolean(random_) ? 0 : draw_magnitude(random_, 0.01, 0.3);
    Runtime& runtime = writer_->kernel.get_runtime();
    WriterProcess& process = writers_.back();
    process.set_large_part_fraction(draw_value(random_, {0.0, 0.1, 0.5}));
    std::vector<Future<FileStatus>> replays;
    for (auto count = draw_integer(random_, 1, 3); count > 0; --count) {
      Recording recording = draw_element(random_, recordings_).make_instance(histories_.size());
      const std::string database = recording.database;
      DatabaseHistory& history =
          histories_.try_emplace(database, recorder_, std::move(recording)).first->second;
      runtime.spawn([&, fault_probability, result = replays.emplace_back(runtime)]() -> Task<> {
        result.set_value(co_await replay_recording(runtime, process, history, fault_probability));
      });
    }
    const TimePoint deadline = time_.get_time() + kReplayTimeout;
    while (process.is_alive() && !std::ranges::all_of(replays, &Future<FileStatus>::is_ready) &&
           !recorder_.has_violation()) {
      time_.run_for(20ms);
      if (time_.get_time() > deadline)
        recorder_.report_violation("call_stuck", "a replay has not ended");
    }
    resume_probability_ = 0;
    // The member can outlive ClickHouse, and commit the parts that its exit has flushed.
    if (draw_boolean(random_, 0.7)) time_.run_for(draw_duration(random_, 100ms, 1s));
    if (draw_boolean(random_)) kill_writer();
    time_.run_for(draw_duration(random_, 1ms, 5s));
  }

  Task<FileStatus> replay_recording(Runtime& runtime, WriterProcess& process,
                                    DatabaseHistory& history, double fault_probability) {
    const auto prepare_event = [&](const RecordedEvent& event) -> Task<> {
      // The other calls are most of a recording, and mostly change only a staging directory.
      const bool is_decisive = event.operation == "rename" || event.operation == "make_directory" ||
                               event.operation.ends_with("_statement") ||
                               is_last_write_of_mutation(event);
      if (draw_boolean(random_, resume_probability_ * (is_decisive ? 30 : 1)))
        schedule_resume(draw_boolean(random_, 0.7) ? writer_ : follower_);
      if (process.is_alive() && is_decisive && draw_boolean(random_, slow_upload_probability_))
        co_await start_slow_upload();
      if (process.is_alive() && draw_boolean(random_, fault_probability / (is_decisive ? 1 : 30))) {
        co_await runtime.sleep_for(inject_fault());
      } else if (is_decisive) {
        co_await runtime.sleep_for(draw_duration(random_, 100us, 300ms));
      }
    };
    const FileStatus status = co_await process.replay_recording(history, prepare_event);
    if (status) co_return status;
    if (status.error() != EAGAIN || time_.get_time() > fault_end_time_ + kRecoveryTimeout) {
      recorder_.report_violation("call_failed", "statement={:.80?} errno={}",
                                 history.get_statement(), status.error());
    }
    // ClickHouse's reaction to the error is not recorded, so it ends before that.
    recorder_.record_probe("writer", "call_failed_in_outage");
    process.kill();
    co_return status;
  }

  /// Returns how long the calling thread pauses.
  Duration inject_fault() {
    const double choice = random_.generate_fraction();
    if (choice < 0.1) {
      kill_writer();
    } else if (choice < 0.2) {
      recorder_.record_probe("writer", "clickhouse_killed");
      writers_.back().kill();
    } else if (choice < 0.22) {
      recorder_.record_probe("follower", "follower_killed");
      end_mount(*follower_);
    } else if (choice < 0.32) {
      kill_during_call();
    } else if (choice < 0.5) {
      inject_store_fault();
    } else {
      recorder_.record_probe("writer", "clickhouse_paused");
      return draw_duration(random_, 200ms, kMaxPause);
    }
    return 0s;
  }

  /// Delays the writer's next upload, which is a part's or another program's file. The transactions
  /// that do not depend on it overtake it.
  Task<> start_slow_upload() {
    // Several of these delays in a row stay below kOutageTimeout.
    fixture_.bucket.add_fault({.kind = emulator::FaultKind::stall,
                               .duration = 1s,
                               .max_count = 1,
                               .access_key = "writer",
                               .key_prefix = "blobs/",
                               .operations = {emulator::FaultOperation::put},
                               .delay = draw_duration(random_, 100ms, 2s)});
    if (draw_boolean(random_)) std::ignore = co_await writers_.back().write_ordinary_file();
  }

  void kill_writer() {
    recorder_.record_probe("writer", "writer_killed");
    end_mount(*writer_);
    writers_.back().kill();
  }

  void kill_during_call() {
    fixture_.runtime.spawn([this, &process = writers_.back()]() -> Task<> {
      co_await fixture_.runtime.sleep_for(draw_duration(random_, 1ms, 300ms));
      if (process.is_alive() && draw_boolean(random_)) kill_writer();
      process.kill();
    });
  }

  void inject_store_fault() {
    using enum emulator::FaultKind;
    if (time_.get_time() < fault_end_time_) return;
    const Duration duration = draw_duration(random_, 100ms, kMaxFaultDuration);
    const Duration delay = draw_duration(random_, 100ms, 10s);
    recorder_.record_probe("store", "store_fault");
    fixture_.bucket.add_fault(
        {.kind = draw_value(random_, {throttle, stall, stall_reply, lost_reply}),
         .duration = duration,
         .probability = draw_value(random_, {0.3, 0.8, 1.0}),
         .access_key = draw_value(random_, {"", "writer", "follower"}),
         .delay = delay});
    fault_end_time_ = time_.get_time() + duration + delay;
  }

  void check_convergence() {
    const PoolState expected = restart_processes();
    const TimePoint deadline = std::max(fault_end_time_, time_.get_time()) + kRecoveryTimeout;
    time_.run(fixture_.runtime.sleep_until(fault_end_time_));
    const auto is_current = [&](const auto& database) {
      return followers_.back().get_tables(database.first) == database.second;
    };
    while (!std::ranges::all_of(expected, is_current) && time_.get_time() < deadline)
      time_.run_for(500ms);
    if (const auto stale = std::ranges::find_if_not(expected, is_current);
        stale != expected.end()) {
      recorder_.report_violation("follower_stale", "database={}", stale->first);
    }
    BLOBPOOL_ASSERT(time_.run(writer_->file_system->recover_tables()).has_value());
    kill_writer();
    if (restart_processes() != expected) {
      recorder_.report_violation("pool_differs_from_mount",
                                 "a restart of the member has changed a table");
    }
  }

  std::span<const Recording> recordings_;
  filesystem::FileSystemFixture fixture_;
  testing::VirtualTime& time_ = fixture_.time;
  RandomGenerator& random_ = fixture_.runtime.get_random();
  Recorder recorder_;
  std::map<std::string, DatabaseHistory> histories_;
  MountedMember* writer_ = nullptr;
  MountedMember* follower_ = nullptr;
  /// The last of each is the current one.
  std::list<WriterProcess> writers_;
  std::list<FollowerProcess> followers_;
  TimePoint fault_end_time_;
  /// That a member alone is killed, at each call.
  double resume_probability_ = 0;
  /// At each decisive call.
  double slow_upload_probability_ = 0;
};

}  // namespace

RunResult run_mount_simulation(std::span<const Recording> recordings, std::uint64_t seed,
                               bool is_verbose) {
  return MountSimulation(recordings, seed, is_verbose).run();
}

}  // namespace blobpool::simulation
