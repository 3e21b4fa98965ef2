#pragma once

#include <list>
#include <memory>

#include "blobpool/handover.h"
#include "replication/follow/follower.h"
#include "replication/handover/handover_plan.h"

namespace blobpool {

/// Both sides of a promotion (docs/replication.md), and the resulting access to tables.
///
/// The old writer drains its listener, and commits a handover. Whenever the new writer learns of
/// it, also after a restart, it makes the old writer's state durable, commits its acceptance, and
/// runs its listener's recovery.
class Promoter {
 public:
  /// Starts its loop on the pool's runtime, and answers requests for a handover on `channel`.
  Promoter(Pool& pool, PeerChannel& channel, Namespace& own_namespace, Follower& follower,
           bool has_engine);

  /// Sets the fields of `request` that describe this member. See request_handover().
  Task<Result<Promotion>> promote(HandoverRequest request,
                                  std::optional<EffectiveHead> stopped_head = {});
  Task<Status> claim_table_name(std::string table, std::string new_name);
  Task<Status> claim_unused_names(std::string table_pattern);
  Task<Result<TableAccess>> get_table_access(std::string table);
  void set_listener(std::shared_ptr<HandoverListener> listener) { listener_ = std::move(listener); }

 private:
  [[nodiscard]] const NamespaceSummary& get_summary() const { return memory_.get_state().summary; }
  [[nodiscard]] const HandoverSet& get_handover_set() const {
    return get_summary().get_handover_set();
  }

  /// Ignores the sources that have delivered no version of `table`.
  [[nodiscard]] Result<TableAccess> get_known_access(const std::string& table) const;
  Task<Status> hand_over(HandoverRequest request);
  Task<> accept_handovers();
  /// Accepts the handovers of one promotion in one transaction.
  Task<Status> accept_promotion(std::vector<Handover> handovers);
  [[nodiscard]] std::vector<std::string> list_own_tables(std::span<const Handover> handovers) const;
  /// Stores what the old writer has answered, and waits until this member writes the tables.
  Task<Status> complete_promotion(std::vector<Handover> handovers, std::string old_writer);
  /// Runs `work`, during which the tables of `handovers` are not writable.
  Task<Status> run_with_frozen_tables(std::vector<Handover> handovers,
                                      std::function<Task<Status>()> work);
  void notify_listener() const;

  Pool& pool_;
  Runtime& runtime_;
  PeerChannel& channel_;
  const Namespace& own_namespace_;
  NamespaceMemory& memory_;
  Follower& follower_;
  const std::string& own_name_;
  bool has_engine_;
  /// The members whose last promotion was an automatic failover, which awaits no demotion.
  std::set<std::string> silent_writers_;
  /// The new writers of the running calls of hand_over().
  std::multiset<std::string> pending_recipients_;
  std::shared_ptr<HandoverListener> listener_;
  /// The handovers whose tables the listener is draining or recovering.
  std::list<std::vector<Handover>> frozen_handovers_;
};

}  // namespace blobpool
