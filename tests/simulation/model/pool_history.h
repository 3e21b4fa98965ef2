#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "format/head.h"
#include "simulation/model/ref_model.h"

namespace blobpool::simulation {

/// Everything that one namespace has committed.
struct NamespaceHistory {
  NamespaceId id{};
  /// The member's name. Empty until the namespace is registered.
  std::string member;
  /// Indexed by sequence.
  std::vector<CommittedState> states{1};
  /// Of the live refs. Replicas of one ref differ while a relocation spreads.
  std::map<RefId, ManifestId> manifests;
  /// The newest version, without a void batch.
  Head head;
  /// The holder may not know of later transactions yet, because their reply is in flight.
  Sequence confirmed_sequence = 0;
  /// The end of each replaced holder's lease, and a sequence that it had confirmed by then.
  std::vector<std::pair<WallTime, Sequence>> replaced_holders;
  /// What clients have observed. No later read may show less.
  RefState observed;
  /// Counts the calls of forget_observations().
  std::uint64_t observation_period = 0;
  /// The newest epoch in which it has answered a read, and so has caught up with its sources.
  std::uint64_t observed_epoch = 0;

  /// Also forgets what the calls that are pending will observe.
  void forget_observations(const RefSet& refs = ~RefSet()) {
    observed = {observed.live & ~refs, observed.seen & ~refs};
    ++observation_period;
  }

  [[nodiscard]] Sequence get_sequence() const { return states.size() - 1; }
  [[nodiscard]] bool is_retired() const { return head.state == HeadState::retired; }
};

/// One process of a member.
struct ProcessHistory {
  std::string name;
  std::string member;
  /// Null until its first mount has landed.
  NamespaceHistory* mounted_namespace = nullptr;
  /// When its newest lease expires or was taken, on the store's clock.
  WallTime lease_end;
  /// Every list of follow rules that it has been given.
  std::vector<std::vector<FollowRule>> rule_sets;

  /// New rules can end a catch-up before it has recovered what an earlier epoch has shown.
  void add_rule_set(std::vector<FollowRule> rules) {
    rule_sets.push_back(std::move(rules));
    if (mounted_namespace != nullptr &&
        mounted_namespace->observed_epoch < mounted_namespace->head.epoch)
      mounted_namespace->forget_observations();
  }
};

/// The state of the pool when a client's call began.
struct CallStart {
  WallTime time;
  std::map<NamespaceId, Sequence> confirmed_sequences;
  RefState observed;
  std::uint64_t observation_period = 0;

  [[nodiscard]] Sequence get_sequence(const NamespaceHistory& history) const {
    const auto entry = confirmed_sequences.find(history.id);
    return entry == confirmed_sequences.end() ? 0 : entry->second;
  }
};

/// The ground truth of a run, which the checkers share. Elements keep their addresses.
struct PoolHistory {
  RefCatalog catalog;
  std::map<NamespaceId, NamespaceHistory> namespaces;
  std::map<std::string, ProcessHistory, std::less<>> processes;

  /// When an injected corruption of a stored object was or will be repaired.
  WallTime damage_end;
  /// What depends on the store's clock is uncertain by this much.
  Duration store_clock_skew{};
  /// Nothing that depends on a member's monotonic clock is certain.
  bool has_faulty_clocks = false;

  [[nodiscard]] bool is_explained_by_damage(const Error& error, const CallStart& start) const {
    // A call can join the load of a manifest that began up to a request timeout earlier.
    return error.code == ErrorCode::corrupt && start.time - 10s <= damage_end;
  }

  [[nodiscard]] CallStart begin_call(const ProcessHistory& process, WallTime now) const {
    CallStart start{.time = now};
    for (const auto& [id, history] : namespaces) {
      start.confirmed_sequences[id] = history.confirmed_sequence;
      if (history.member == process.member && !history.is_retired()) {
        start.observed = history.observed;
        start.observation_period = history.observation_period;
      }
    }
    return start;
  }

  /// Returns nullptr if the member is not registered, or is retired.
  [[nodiscard]] const NamespaceHistory* find_namespace(std::string_view member) const {
    const auto entry = std::ranges::find_if(namespaces, [&](const auto& candidate) {
      return candidate.second.member == member && !candidate.second.is_retired();
    });
    return entry == namespaces.end() ? nullptr : &entry->second;
  }

  /// True if `refs` has a ref with this name and content that no namespace has dropped.
  [[nodiscard]] bool has_undropped_ref(RefSet refs, const RefName& name,
                                       const Hash& content_hash) const {
    for (const auto& [id, other] : namespaces) {
      refs &= other.states.back().live | ~other.states.back().seen;
    }
    return std::ranges::any_of(catalog.list_ids(refs), [&](RefId id) {
      return catalog.get_ref(id).get_name() == name &&
             catalog.get_value(id).content_hash == content_hash;
    });
  }

  [[nodiscard]] bool has_changed_rules(std::string_view member) const {
    return std::ranges::any_of(processes, [&](const auto& entry) {
      return entry.second.member == member && entry.second.rule_sets.size() > 1;
    });
  }
};

}  // namespace blobpool::simulation
