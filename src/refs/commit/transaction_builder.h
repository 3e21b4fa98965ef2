#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <string>
#include <vector>

#include "blobpool/result.h"
#include "refs/state/ref_reader.h"

namespace blobpool {

/// The refs of the names that transactions have changed, but that are not confirmed yet.
using RefOverlay = absl::btree_map<RefName, RefList>;

/// Resolves a member's own operations into a Transaction, against the namespace's refs as the
/// earlier transactions of the same batch leave them.
class TransactionBuilder {
 public:
  /// `generation` and `time` are the batch's.
  TransactionBuilder(RefReader& refs, const RefOverlay& batch_overlay, Version version,
                     Generation generation, WallTime time)
      : refs_(refs),
        batch_overlay_(batch_overlay),
        version_(version),
        generation_(generation),
        time_(time) {}

  [[nodiscard]] Generation get_generation() const { return generation_; }
  [[nodiscard]] const Version& get_version() const { return version_; }

  /// Returns the visible ref, or nullptr. It is valid until the next call.
  const Ref* find_ref(const RefName& name);
  RefList get_refs(const RefName& name) { return access_refs(name); }
  /// The refs before this transaction.
  [[nodiscard]] RefList get_previous_refs(const RefName& name) const;
  /// Returns the tables that have a part and whose names start with `prefix`.
  std::vector<std::string> list_tables(const std::string& prefix);
  std::vector<RefName> list_parts(const std::string& table);
  /// The refs before this batch.
  std::vector<NamedRef> list_stored_refs(const std::string& table);
  /// Includes every part whose refs differ between the tables.
  std::set<std::string> list_differing_parts(const std::string& table,
                                             const std::string& other_table);
  /// True if an earlier transaction of the batch has used the table.
  [[nodiscard]] bool is_table_in_batch(const std::string& table) const;
  /// True if it has listed tables or parts, so that it depends on more than the accessed names.
  [[nodiscard]] bool has_listed() const { return has_listed_; }

  /// Adds `ref` with this transaction's version, and returns true if the part was absent. Fails
  /// with `conflict` if the part has only other content. If it has the same content, but only as a
  /// replica, the ref is added too, so that the part outlives a drop by the other origin.
  Result<bool> insert_ref(const RefName& name, Ref ref);
  /// Replaces every ref of the name except `kept_refs` by `ref`, with this transaction's version.
  void overwrite_ref(const RefName& name, Ref ref, RefList kept_refs = {});
  /// True if this transaction's net effect puts a ref to `manifest` under the name.
  bool has_put(const RefName& name, const ManifestId& manifest);
  /// Drops every ref of the name except `kept_refs`.
  void drop_part(const RefName& name, RefList kept_refs = {});
  /// Drops a ref whose bytes are lost, if it is unchanged, whichever member writes its table.
  void drop_lost_ref(const NamedRef& named);
  /// Returns false, without a change, unless the ref is still `relocation.previous` and the new
  /// manifest is the greater.
  bool relocate_ref(const Relocation& relocation);

  /// Gives a ref this transaction's version, if it still exists, so that a follower which has
  /// dropped it relinks it again.
  void reissue_ref(const NamedRef& named);
  /// Records that the earlier own versions which `tables` lack are dropped, and sets
  /// Transaction::reissued_sequence.
  void discard_lost_versions(const std::vector<std::string>& tables);

  /// Makes this the transaction's only change. It attaches or detaches tables that no earlier
  /// transaction of the batch has used.
  void set_table_change(Transaction change) { table_change_ = std::move(change); }

  /// See Transaction::discarded_tables. The transaction must leave `table` without a ref.
  void discard_table(const std::string& table) { discarded_tables_.insert(table); }
  /// Records the keys as committed by this transaction.
  void inherit_keys(std::vector<IdempotencyRecord> records);
  void set_follow_rules(StoredFollowRules rules) { follow_rules_ = std::move(rules); }

  /// The tables of its inserts and drops, including those without an effect.
  [[nodiscard]] const absl::btree_set<std::string>& get_written_tables() const {
    return written_tables_;
  }
  /// The refs, after this transaction, of every name that it has read or changed.
  [[nodiscard]] const RefOverlay& get_accessed_names() const { return overlay_; }
  /// The net changes.
  [[nodiscard]] Transaction make_transaction() const;

 private:
  [[nodiscard]] bool has_part(const RefName& name) const;
  RefList& access_refs(const RefName& name);
  RefList& modify_refs(const RefName& name);
  /// `ref` is new, or a copy of another ref.
  void assign_version(const RefName& name, Ref& ref) const;

  RefReader& refs_;
  const RefOverlay& batch_overlay_;
  Version version_;
  Generation generation_;
  WallTime time_;
  RefOverlay overlay_;
  /// Saves repeated lookups in the runs.
  mutable RefOverlay stored_refs_;
  absl::btree_set<std::string> written_tables_;
  std::vector<SkippedVersions> skipped_versions_;
  Sequence reissued_sequence_ = 0;
  std::optional<Transaction> table_change_;
  bool has_listed_ = false;
  std::set<std::string> discarded_tables_;
  std::vector<IdempotencyRecord> inherited_keys_;
  std::optional<StoredFollowRules> follow_rules_;
};

}  // namespace blobpool
