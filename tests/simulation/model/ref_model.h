#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "blobpool/options.h"
#include "format/log.h"

// The reference model of a namespace's refs. It shares no logic with src/refs or src/replication:
// it keeps exact sets where they keep version vectors, and merges states where they replay logs.

namespace blobpool::simulation {

/// Numbers every ref of a run. A replica has the id of the ref that it relinks.
using RefId = std::size_t;
inline constexpr std::size_t kMaxRefCount = 1024;
using RefSet = std::bitset<kMaxRefCount>;

/// What a client can see of a ref.
struct PartValue {
  Hash content_hash;
  std::string attributes;

  friend auto operator<=>(const PartValue&, const PartValue&) = default;
};

struct PartRef {
  PartValue value;
  /// False for a replica of another member's ref.
  bool is_own = true;
  NamespaceId origin{};

  friend bool operator==(const PartRef& left, const PartRef& right) {
    return left.value == right.value && left.is_own == right.is_own;
  }
};

/// The refs of one name, oldest first.
using PartRefs = std::vector<PartRef>;
/// No list is empty.
using Parts = std::map<RefName, PartRefs>;

/// True if the refs have several contents.
bool has_several_contents(const PartRefs& refs);

/// An observed-remove set.
struct RefState {
  RefSet live;
  /// The refs that are live, and those that are known to be dropped.
  RefSet seen;

  /// Returns the least state that includes this one and, within `mask`, `source`.
  [[nodiscard]] RefState merge_with(const RefState& source, const RefSet& mask) const {
    const RefSet removed = source.seen & ~source.live & mask;
    return {(live & ~removed) | (source.live & mask & ~seen), seen | (source.seen & mask)};
  }
  [[nodiscard]] bool includes(const RefState& other, const RefSet& mask) const {
    return merge_with(other, mask) == *this;
  }

  friend bool operator==(const RefState&, const RefState&) = default;
};

/// Numbers the transactions of a namespace without gaps, unlike a Sequence.
using StateIndex = std::size_t;

/// A namespace after one transaction.
struct CommittedState : RefState {
  /// The live refs, oldest first.
  std::vector<RefId> order;
  Sequence sequence = 0;
  /// By the transaction that led to this state.
  bool has_attached_tables = false;
  /// The source's transaction, if it was relinked.
  std::optional<Version> relinked_from;
  StoredFollowRules follow_rules;
  /// By table, the newest epoch of its catalog entry that the log has up to here.
  std::map<std::string, std::uint64_t> entry_epochs;

  [[nodiscard]] std::uint64_t get_entry_epoch(const std::string& table) const {
    return entry_epochs.contains(table) ? entry_epochs.at(table) : 0;
  }
  void add_entries(const Catalog& copy) {
    for (const auto& [table, entry] : copy.tables)
      entry_epochs[table] = std::max(entry_epochs[table], entry.epoch);
  }
};

/// Every ref that any namespace has committed.
class RefCatalog {
 public:
  RefId intern_ref(const NamedRef& ref);

  [[nodiscard]] std::size_t get_ref_count() const { return refs_.size(); }
  /// Has the manifest with which the ref was created.
  [[nodiscard]] const NamedRef& get_ref(RefId id) const { return refs_.at(id); }
  [[nodiscard]] PartValue get_value(RefId id) const {
    return {get_ref(id).ref.content_hash, get_ref(id).ref.attributes};
  }
  [[nodiscard]] RefSet get_table_refs(const std::string& table) const;
  [[nodiscard]] RefSet select_tables(
      const std::function<bool(const std::string&)>& is_selected) const;
  /// The refs of `table` that the origin of `last` has created up to it.
  [[nodiscard]] RefSet select_versions(const std::string& table, const Version& last) const;
  /// The visible refs that `copy` equals, if it belongs to a void snapshot.
  [[nodiscard]] RefSet select_void_originals(const NamedRef& copy) const;
  void sort_by_age(std::vector<RefId>& ids) const;
  [[nodiscard]] std::vector<RefId> list_ids(const RefSet& refs) const;

  [[nodiscard]] Parts make_parts(const CommittedState& state, NamespaceId owner) const;
  [[nodiscard]] std::string describe_refs(const RefSet& refs) const;

 private:
  std::vector<NamedRef> refs_;
  std::map<std::pair<RefName, Version>, RefId> ids_;
  std::map<std::string, RefSet> refs_by_table_;
};

}  // namespace blobpool::simulation
