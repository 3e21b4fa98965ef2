#pragma once

#include <cstdint>
#include <optional>

#include "gc/collector_options.h"
#include "gc/leader/leader_lease.h"
#include "gc/round/delete_rate.h"
#include "gc/round/round.h"

namespace blobpool::gc {

/// Competes for the collector's lease and, while it holds it, advances the generation, runs the
/// rounds, and executes their deletes beside the following rounds.
class Leader {
 public:
  /// Starts the background task. `options` must outlive the leader.
  Leader(SharedState& shared, const CollectorOptions& options);

  /// A process that does not collect in the background competes only while it has requests.
  void add_request();
  void remove_request();
  void resign_leadership();

  [[nodiscard]] bool is_leading() const { return is_leading_ && lease_.is_held(); }
  /// True while this process holds the lease but is no longer a candidate for it.
  [[nodiscard]] bool is_stepping_down() const { return is_leading_ && !is_candidate(); }
  [[nodiscard]] const Progress& get_progress() const { return lease_.get_progress(); }
  /// Counts the steps that have failed, and will be repeated.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  [[nodiscard]] const Error& get_last_failure() const { return last_failure_; }

 private:
  [[nodiscard]] bool is_candidate() const;
  [[nodiscard]] bool is_active() const {
    return !is_term_over_ && is_candidate() && lease_.is_held();
  }
  [[nodiscard]] JobOptions make_job_options();

  Task<> run();
  Task<Status> try_acquire_lease();
  Task<> run_leader_term();
  /// Repeats `step` until this process stops leading.
  Task<Status> repeat_step(Task<Status> (Leader::*step)());
  Task<> handle_result(Status status, Backoff& backoff);
  void record_failure(const Error& error);
  Task<> wait_for_change(TimePoint deadline);

  Task<Status> renew_lease();
  Task<Status> run_next_round();
  Task<Status> advance_generation();
  Task<Status> run_round(State state);
  Task<Status> save_round(ContentKey key, std::int64_t started_at_ms);
  Task<Status> end_round(Job& job, RoundOutcome outcome, const HeadSet& heads);
  Task<Status> run_next_deletes();
  /// Waits for a change instead, unless a delete hold has expired.
  Task<Status> expire_next_hold(const proto::CollectorState& collector);

  /// When every head was first seen at a generation.
  struct Barrier {
    Generation generation = 0;
    TimePoint passed_at;
  };

  SharedState& shared_;
  const CollectorOptions& options_;
  Pool& pool_ = shared_.get_pool();
  Runtime& runtime_ = pool_.get_runtime();
  LeaderLease lease_{shared_, options_.member_name};
  std::size_t request_count_ = 0;
  bool has_resigned_ = false;
  bool is_leading_ = false;
  bool is_term_over_ = false;
  Barrier barrier_;
  DeleteRate delete_rate_;
  std::uint64_t failure_count_ = 0;
  Error last_failure_;
  /// Of an earlier attempt at the current round. The phase names it until the round ends.
  std::optional<Error> permanent_round_error_;
};

}  // namespace blobpool::gc
