#pragma once

#include <functional>
#include <map>
#include <set>

#include "emulator/simulated_bucket.h"
#include "simulation/checkers/directory_reader.h"
#include "simulation/checkers/lease_checker.h"

namespace blobpool::simulation {

/// Observes every write that the bucket applies, and builds the PoolHistory from them.
///
/// Checks that a committed log loses at most its last batch, that immutable objects do not change,
/// and that whatever a head reaches exists at every moment.
class BucketChecker {
 public:
  struct Observer {
    /// Called once the transaction's state is the newest of the history.
    std::function<void(NamespaceHistory&, const ProcessHistory& writer, const Transaction&)>
        observe_transaction;
    /// Called once the history has lost its newest states.
    std::function<void(const NamespaceHistory&)> observe_truncation;
    /// Called with the head that replaces a lost one. It must lead to a call of rebuild_history().
    std::function<void(const Head&)> observe_rebuilt_head;
  };

  BucketChecker(const EventLoop& loop, Recorder& recorder, PoolHistory& history,
                emulator::SimulatedBucket& bucket, Observer observer);

  /// Records that the head of `saved`, an earlier copy of a history, is in the bucket again.
  void restore_history(const NamespaceHistory& saved);
  /// Records that a repair has written `head`, whose checkpoint has `refs` and `summary`.
  void rebuild_history(const Head& head, const std::vector<NamedRef>& refs,
                       const SummaryRecords& summary);

  /// True if a live ref of a member reaches the blob.
  [[nodiscard]] bool is_reachable(const std::string& key) const;
  /// The generation in pool/state.
  [[nodiscard]] Generation get_generation() const { return generation_; }
  /// The generation in which the bucket last applied a delete.
  [[nodiscard]] Generation get_delete_generation() const { return delete_generation_; }
  /// The object keys of the node packs that `head` names.
  std::set<std::string> list_pack_keys(const Head& head);

 private:
  void check_write(const emulator::AppliedWrite& write);
  Status check_pool_state(const Bytes& body);
  Status check_head(std::string_view writer_name, const emulator::StoredObject& object);
  /// Keeps the last batch if `head` has it, and otherwise removes it from the history.
  void resolve_last_batch(NamespaceHistory& history, const Head& head,
                          const ProcessHistory& writer);
  Status append_batches(NamespaceHistory& history, const Head& head, const ProcessHistory& writer);
  Status append_transaction(NamespaceHistory& history, const Transaction& transaction,
                            Generation generation);
  Status relocate_ref(NamespaceHistory& history, const Relocation& relocation,
                      Generation generation);
  Status name_manifest(NamespaceHistory& history, const NamedRef& named, Generation generation);
  void extend_lost_evidence(const NamespaceHistory& history);
  Status release_manifest(NamespaceHistory& history, const NamedRef& named, Generation generation);
  Status index_blobs(const Ref& ref);
  /// The live refs of `history` whose manifests reach the blob.
  [[nodiscard]] RefSet find_naming_refs(const NamespaceHistory& history,
                                        const std::string& key) const;
  /// The commit rule. Breaking it loses data only in a narrow race, so it is checked by itself.
  void check_evidence(const NamespaceHistory& history, const std::string& key,
                      Generation generation);
  void check_new_log_keys(const NamespaceHistory& history, const Head& head);
  void check_blobs_exist(const NamespaceHistory& history, const std::set<std::string>& keys);
  void check_delete(const std::string& key);

  Result<const DirectoryContent*> read_directory(NamespaceId id, const ContentKey& key);
  /// Replaces attached or detached tables by puts or drops of their refs.
  Status expand_tables(NamespaceId id, Transaction& transaction);
  Status check_checkpoint(const NamespaceHistory& history, const Checkpoint& checkpoint);
  void check_packs_exist(const NamespaceHistory& history);

  [[nodiscard]] Result<Bytes> find_content(const std::string& key) const;
  [[nodiscard]] WallTime get_time() const { return loop_.get_wall_time(); }

  const EventLoop& loop_;
  Recorder& recorder_;
  PoolHistory& history_;
  emulator::SimulatedBucket& bucket_;
  Observer observer_;
  LeaseChecker lease_checker_{loop_, recorder_, history_};
  Generation generation_ = 0;
  Generation delete_generation_ = 0;
  /// After injected damage, an index may count and offer dead blobs below a key generation. For
  /// each such bound, the newest generation in which the published index had it.
  std::map<Generation, Generation> overcount_generations_;
  /// Every immutable object that was ever written or carried.
  std::map<std::string, Bytes> contents_;
  std::map<std::string, DirectoryContent> directories_;
  std::map<std::string, std::set<ManifestId>> manifests_by_blob_;
  std::map<ManifestId, std::set<std::string>> blobs_by_manifest_;
  /// The blobs that the head write under check has newly named, or may have failed to keep.
  std::set<std::string> exposed_blobs_;
  /// The newest generation in which a dropped ref or a touch has named each blob.
  std::map<std::string, Generation> evidence_;
  /// The part of it that no log records, because it ends at the rebuild of a head.
  std::map<std::string, Generation> lost_evidence_;
  /// One grace window after a ref that reached each blob was last dropped or relocated.
  std::map<std::string, WallTime> grace_ends_;
};

}  // namespace blobpool::simulation
