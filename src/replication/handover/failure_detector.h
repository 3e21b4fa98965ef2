#pragma once

#include <optional>
#include <string>

#include "refs/namespace.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

/// Makes this process answer the probes of FailureDetectors, with or without a lease.
void serve_writer_probes(Pool& pool, PeerChannel& channel, const Namespace& own_namespace,
                         const MemberOptions& options);

/// Decides when another member counts as failed. It uses only that member's answers, so a fault of
/// the store never looks like a failure. No promise depends on it.
class FailureDetector {
 public:
  /// Starts to probe on the pool's runtime, once observe_head() has given it an address.
  FailureDetector(Pool& pool, PeerChannel& channel, std::string member, Duration takeover_timeout,
                  Duration restart_timeout);

  void observe_head(const Head& head);
  /// Call it for each request from the member.
  void record_contact() { contact_time_ = runtime_.get_time(); }

  [[nodiscard]] Duration get_probe_interval() const;
  /// When the member will have been silent for its timeout, or kNoDeadline while it answers.
  [[nodiscard]] TimePoint get_failure_time() const;
  [[nodiscard]] bool has_member_failed() const;
  /// True if the member answers, and its engine has not for its timeout.
  [[nodiscard]] bool has_engine_failed() const { return has_engine_failed_; }
  [[nodiscard]] bool is_answering() const { return failed_probe_count_ == 0; }
  /// True if the last probe has found both the member and its engine answering.
  [[nodiscard]] bool is_healthy() const { return is_answering() && !engine_fault_time_; }

 private:
  Task<> run();
  Task<> probe_member();

  Pool& pool_;
  Runtime& runtime_ = pool_.get_runtime();
  PeerChannel& channel_;
  std::string member_;
  Duration takeover_timeout_;
  /// The member's own value, once it has answered.
  Duration restart_timeout_;
  Holder holder_;
  /// The last time at which the member can have been running.
  TimePoint contact_time_;
  /// Of the first of the consecutive replies according to which the engine does not answer.
  std::optional<TimePoint> engine_fault_time_;
  /// Since the last answer.
  std::size_t failed_probe_count_ = 0;
  bool is_restart_announced_ = false;
  bool has_engine_failed_ = false;
};

}  // namespace blobpool
