#pragma once

#include <map>
#include <memory>
#include <vector>

#include "blobpool/member.h"
#include "replication/source_follower.h"

namespace blobpool {

/// Runs a SourceFollower for every namespace that the follow rules name.
///
/// Relinks are visible before they are durable, so after each mount the member is live only once it
/// has caught up with every source. It therefore never shows a part and later loses it.
class Follower {
 public:
  /// Starts its loop on the pool's runtime.
  Follower(Pool& pool, PeerChannel& channel, Namespace& own_namespace,
           std::vector<FollowRule> rules, ReplicationStatistics& statistics);

  /// Fails with `not_mounted` unless the member is live.
  [[nodiscard]] Result<std::shared_ptr<CommitQueue>> get_live_commit_queue() const;
  [[nodiscard]] const SourceBlobs& get_source_blobs() const { return source_blobs_; }

  /// The sequence of `source` up to which every table that is now followed has been applied.
  [[nodiscard]] Sequence get_applied_sequence(NamespaceId source) const;

  /// Completes a status that Namespace::describe_status() has filled in.
  void describe_status(MemberStatus& status) const;

  /// Returns once the parts that the previous rules relinked are durable.
  Task<Status> set_rules(std::vector<FollowRule> rules);

 private:
  Task<> run();
  Task<> follow_sources(std::shared_ptr<CommitQueue> commit_queue);
  /// Starts and stops source followers. Returns false if a rule names an unregistered member.
  bool update_sources(const std::shared_ptr<CommitQueue>& commit_queue);
  [[nodiscard]] bool has_caught_up() const;

  Pool& pool_;
  Runtime& runtime_;
  Namespace& own_namespace_;
  std::vector<FollowRule> rules_;
  SourceBlobs source_blobs_;
  Semaphore source_copies_;
  FollowContext context_;
  std::map<NamespaceId, std::shared_ptr<SourceFollower>> sources_;
  /// The commit queue of the epoch in which the member has caught up.
  std::shared_ptr<CommitQueue> live_commit_queue_;
};

}  // namespace blobpool
