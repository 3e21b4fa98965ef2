#pragma once

#include <bitset>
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

  friend bool operator==(const PartRef&, const PartRef&) = default;
};

/// The refs of each name, oldest first. The first is visible, and no list is empty.
using Parts = std::map<RefName, std::vector<PartRef>>;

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

/// A namespace after one transaction.
struct CommittedState : RefState {
  /// The live refs, in the order of their puts.
  std::vector<RefId> order;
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
  /// The refs of the tables that `rules` replicate from `source`.
  [[nodiscard]] RefSet get_followed_refs(const std::vector<FollowRule>& rules,
                                         std::string_view source) const;
  [[nodiscard]] std::vector<RefId> list_ids(const RefSet& refs) const;

  [[nodiscard]] Parts make_parts(const CommittedState& state, NamespaceId owner) const;
  [[nodiscard]] std::string describe_refs(const RefSet& refs) const;

 private:
  std::vector<NamedRef> refs_;
  std::map<std::pair<RefName, Version>, RefId> ids_;
  std::map<std::string, RefSet> refs_by_table_;
};

bool is_followed(const std::vector<FollowRule>& rules, std::string_view source,
                 const std::string& table);

}  // namespace blobpool::simulation
