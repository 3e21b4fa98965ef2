#pragma once

#include <functional>
#include <map>
#include <set>

#include "emulator/simulated_bucket.h"
#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Observes every write that the bucket applies, and builds the PoolHistory from them. It has its
/// own implementation of the late-write rule.
///
/// Checks that a committed log only grows, that a late write never becomes part of it, that
/// immutable objects do not change, and that whatever a head reaches exists at every moment.
class BucketChecker {
 public:
  /// Called once the transaction's state is the newest of the history.
  using TransactionObserver =
      std::function<void(const ProcessHistory& writer, const Transaction& transaction)>;

  BucketChecker(const EventLoop& loop, Recorder& recorder, PoolHistory& history,
                emulator::SimulatedBucket& bucket, Duration gc_grace,
                TransactionObserver observe_transaction);

  /// The generation in pool/state.
  [[nodiscard]] Generation get_generation() const { return generation_; }
  /// The generation in which the bucket last applied a delete.
  [[nodiscard]] Generation get_delete_generation() const { return delete_generation_; }

 private:
  void check_write(const emulator::AppliedWrite& write);
  Status check_pool_state(const Bytes& body);
  Status check_head(std::string_view writer_name, const emulator::StoredObject& object);
  void remove_void_batch(const NamespaceHistory& history, Head& head, WallTime last_modified);
  void update_leases(NamespaceHistory& history, const Head& head, ProcessHistory& writer);
  Status append_batches(NamespaceHistory& history, const Head& head, const ProcessHistory& writer);
  Status append_transaction(NamespaceHistory& history, const Transaction& transaction,
                            Generation generation);
  Status relocate_ref(NamespaceHistory& history, const Relocation& relocation,
                      Generation generation);
  Status name_manifest(NamespaceHistory& history, const NamedRef& named, Generation generation);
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

  [[nodiscard]] Result<Bytes> find_content(const std::string& key) const;
  [[nodiscard]] WallTime get_time() const { return loop_.get_wall_time(); }

  const EventLoop& loop_;
  Recorder& recorder_;
  PoolHistory& history_;
  emulator::SimulatedBucket& bucket_;
  Duration gc_grace_;
  TransactionObserver observe_transaction_;
  Generation generation_ = 0;
  Generation delete_generation_ = 0;
  /// Every immutable object that was ever written or carried.
  std::map<std::string, Bytes> contents_;
  std::map<std::string, std::set<ManifestId>> manifests_by_blob_;
  std::map<ManifestId, std::set<std::string>> blobs_by_manifest_;
  /// The blobs that the head write under check has newly named, or may have failed to keep.
  std::set<std::string> exposed_blobs_;
  /// The newest generation in which a dropped ref or a touch has named each blob.
  std::map<std::string, Generation> evidence_;
  /// When a ref that reached each blob was last dropped or relocated.
  std::map<std::string, WallTime> release_times_;
  /// The process that has written each namespace's newest mounted head.
  std::map<NamespaceId, ProcessHistory*> holders_;
};

}  // namespace blobpool::simulation
