#pragma once

#include <list>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "format/head.h"
#include "format/manifest.h"
#include "replication/peer/register_table.h"
#include "simulation/event_loop.h"
#include "simulation/model/follow_model.h"
#include "simulation/model/ref_model.h"

namespace blobpool::simulation {

struct ProcessHistory;

/// A holder whose lease another process has ended.
struct ReplacedHolder {
  const ProcessHistory* process = nullptr;
  /// Those of ProcessHistory, at that time.
  WallTime lease_end;
  WallTime service_end;
  /// A state that it had confirmed.
  StateIndex index = 0;
};

/// The batch of a namespace's newest head write, if that is a prepare write. It is in no state.
struct PreparedBatch {
  std::uint64_t chain_checksum = 0;
  /// It has landed after the end of its writer's lease.
  bool is_late = false;
};

/// The batch of a namespace's newest commit write, until another write keeps or voids it.
struct LastBatch {
  StateIndex first_index = 0;
  const ProcessHistory* writer = nullptr;
  TimePoint landed_at;
  /// It has landed after the end of its writer's lease.
  bool is_late = false;
  /// Of the namespace before it.
  std::map<RefId, ManifestId> previous_manifests;
  std::uint64_t previous_checksum = 0;
  std::vector<WitnessRegister> witnesses;
  /// By key, of the blobs whose refs it drops: the end of the grace window before and after it.
  std::map<std::string, std::pair<WallTime, WallTime>> grace_ends;
};

/// Everything that one namespace has committed.
struct NamespaceHistory {
  NamespaceId id{};
  /// The member's name. Empty until the namespace is registered.
  std::string member;
  /// Includes those of `last_batch`.
  std::vector<CommittedState> states{1};
  /// Those that a restore of an earlier head has removed, by sequence. Followers may have them.
  std::map<Sequence, CommittedState> lost_states;
  /// Of the live refs. Replicas of one ref differ while a relocation spreads.
  std::map<RefId, ManifestId> manifests;
  /// By blob key: the generation of the last drop or relocation of a ref that named the blob.
  std::map<std::string, Generation> release_generations;
  std::uint64_t chain_checksum = 0;
  /// Includes the transactions of void batches.
  Sequence highest_sequence = 0;
  /// The newest version.
  Head head;
  std::optional<PreparedBatch> prepared_batch;
  std::optional<LastBatch> last_batch;
  /// The refs of a batch that a register has voided, until the same write puts them in a snapshot.
  RefSet unsaved_void_refs;
  /// Null while no process may serve it.
  ProcessHistory* holder = nullptr;
  /// ProcessHistory::clock_jump of the process whose fence has shortened the holder's lease.
  Duration fence_clock_jump{};
  /// The holder may not know of later states yet, because their reply is in flight.
  StateIndex confirmed_index = 0;
  /// The newest state that a client or another namespace has depended on.
  StateIndex published_index = 0;
  std::vector<ReplacedHolder> replaced_holders;
  /// The replicas that it has discarded. It may show each of them again.
  RefSet discarded_refs;
  /// What clients have observed. No later read may show less.
  RefState observed;
  /// When a repair replaced `states`.
  WallTime rebuilt_at;
  /// The state of every namespace at that time.
  std::map<NamespaceId, RefState> states_at_rebuild;
  /// The refs of which that repair has put a copy in a void snapshot.
  RefSet refs_saved_at_rebuild;

  [[nodiscard]] StateIndex get_last_index() const { return states.size() - 1; }
  [[nodiscard]] Sequence get_sequence() const { return states.back().sequence; }
  /// The newest state whose sequence is not above `sequence`.
  [[nodiscard]] StateIndex find_index(Sequence sequence) const;
  /// All but those of a last batch that is late.
  [[nodiscard]] std::span<const CommittedState> get_visible_states() const;
  [[nodiscard]] bool is_retired() const { return head.state == HeadState::retired; }
};

/// One process of a member.
struct ProcessHistory {
  std::string name;
  std::string member;
  const Process* process = nullptr;
  std::string address;
  bool has_peer_endpoint = true;
  std::shared_ptr<RegisterMemory> registers;
  /// Since when it answers queries of its registers.
  TimePoint registers_served_at = kNoDeadline;
  /// A witness has failed, so it confirms its last batch only at the reply to its next head write.
  bool is_confirming_by_renewal = false;
  std::vector<FollowRule> configured_rules;
  /// The arguments of the calls of set_follow_rules() that may still take effect.
  std::list<std::vector<FollowRule>> requested_rules;
  /// Null until its first mount has landed.
  NamespaceHistory* mounted_namespace = nullptr;
  TimePoint mounted_at;
  /// When its newest lease expires on the slowest node of the store, or when another process took
  /// the namespace or changed it, if that is earlier.
  WallTime lease_end;
  /// Later than `lease_end` only if the clock of the process that replaced it has jumped.
  WallTime service_end;
  /// The total time by which its monotonic clock has jumped ahead, and for which it has stood
  /// still.
  Duration clock_jump{};
  Duration clock_standstill{};

  /// True if a stored rule has the table, and no change in progress removes that rule.
  [[nodiscard]] bool is_surely_following(const StoredFollowRules& stored, std::string_view source,
                                         const std::string& table) const;
};

/// The state of the pool when a client's call began.
struct CallStart {
  WallTime time;
  std::map<NamespaceId, StateIndex> confirmed_indexes;
  RefState observed;
  /// In PoolHistory::table_catalogs.
  std::size_t catalog_index = 0;

  [[nodiscard]] StateIndex get_index(const NamespaceHistory& history) const {
    const auto entry = confirmed_indexes.find(history.id);
    return entry == confirmed_indexes.end() ? 0 : entry->second;
  }
};

/// The ground truth of a run, which the checkers share. Elements keep their addresses.
struct PoolHistory {
  RefCatalog catalog;
  std::map<NamespaceId, NamespaceHistory> namespaces;
  std::map<std::string, ProcessHistory, std::less<>> processes;
  std::map<ManifestId, Manifest> manifest_contents;
  /// Every version of pool/catalog, oldest first.
  std::vector<Catalog> table_catalogs{1};
  /// The old writer, new writer and table pattern of every call of promote().
  std::set<std::array<std::string, 3>> requested_promotions;
  /// When a call of promote() last ended with `outcome_unknown`. Its request can take effect later.
  TimePoint unknown_promotion_time = TimePoint::min();
  /// Counts the requests for, and the commits of, a change of any member's follow rules.
  std::uint64_t rule_change_count = 0;

  /// The garbage that only a full round may find: its PUT has landed after its generation had left
  /// the window, or a listing can have omitted it.
  std::set<std::string> unlisted_keys;

  /// Those that may be in effect: the last acknowledged one, and those of unfinished changes.
  std::multiset<Duration> grace_windows;

  /// The objects that a fault has removed or damaged for good.
  std::set<std::string> lost_keys;
  /// The part that has lost a blob, and so is unreadable after its drop too.
  RefName damaged_part;
  /// Only these refs may name a lost object.
  RefSet refs_before_loss;
  /// The parts whose insert the restore of an earlier head has undone. A follower with several
  /// sources shows either outcome until it converges.
  std::set<std::string> rolled_back_parts;
  /// The refs whose drop it has undone. A follower that has shown such a drop may show them again.
  RefSet undropped_refs;
  /// When an injected corruption of a stored object was or will be repaired.
  WallTime damage_end;
  /// The same for each key that has been corrupted.
  std::map<std::string, WallTime> damage_ends_by_key;
  /// When a fault last affected a message, by the addresses of its sender and receiver.
  std::map<std::pair<std::string, std::string>, TimePoint> link_fault_times;
  /// What depends on the store's clock is uncertain by this much.
  Duration store_clock_skew{};

  [[nodiscard]] Duration get_total_clock_error() const;
  [[nodiscard]] bool is_explained_by_damage(const Error& error, const CallStart& start) const;
  [[nodiscard]] CallStart begin_call(const ProcessHistory& process, WallTime now) const;
  /// Returns nullptr if the member is not registered, or is retired.
  [[nodiscard]] const NamespaceHistory* find_namespace(std::string_view member) const;
  /// True if `refs` has a ref with this name and content that no namespace has dropped.
  [[nodiscard]] bool has_undropped_ref(RefSet refs, const RefName& name,
                                       const Hash& content_hash) const;
  [[nodiscard]] bool has_retired_namespace(const std::string& member) const;
  [[nodiscard]] std::span<const Catalog> list_catalogs_since(const CallStart& start) const {
    return std::span(table_catalogs).subspan(start.catalog_index);
  }
  [[nodiscard]] bool has_promotion() const { return table_catalogs.back().move_revision > 0; }
  /// The live refs of `table` in `member` of which `table_catalog` makes it the writer.
  [[nodiscard]] RefSet select_written_refs(const NamespaceHistory& member,
                                           const Catalog& table_catalog,
                                           const std::string& table) const;
  /// The member of `origin`, and those to which `table` has been handed on from it.
  [[nodiscard]] std::set<std::string> list_writers(NamespaceId origin,
                                                   const std::string& table) const;
  /// True if follow rules that are not changing carry `table` from `source` to `follower`.
  [[nodiscard]] bool has_follow_path(const NamespaceHistory& follower,
                                     const NamespaceHistory& source,
                                     const std::string& table) const;
};

}  // namespace blobpool::simulation
