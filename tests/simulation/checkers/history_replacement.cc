// The part of BucketChecker that concerns restored and rebuilt heads.

#include <ranges>

#include "simulation/checkers/bucket_checker.h"

namespace blobpool::simulation {

void BucketChecker::restore_history(const NamespaceHistory& saved) {
  NamespaceHistory& history = history_.namespaces.at(saved.id);
  const std::vector<CommittedState> states = std::exchange(history, saved).states;
  for (const CommittedState& state : states | std::views::drop(saved.states.size())) {
    history.lost_states[state.sequence] = state;
    history.highest_sequence = state.sequence;
  }
  observer_.observe_truncation(history);
}

// The index cannot read a lost log, so it counts the refs of its last cursor until the rebuild.
// That cursor is at most one generation behind the lost head. check_delete() verifies that the
// quarantine honors this evidence.
void BucketChecker::extend_lost_evidence(const NamespaceHistory& history) {
  for (const ManifestId& manifest : history.manifests | std::views::values) {
    for (const std::string& key : blobs_by_manifest_[manifest])
      evidence_[key] = lost_evidence_[key] = generation_;
  }
  for (const auto& [key, generation] : history.release_generations) {
    if (generation + 1 >= history.head.generation)
      evidence_[key] = lost_evidence_[key] = generation_;
  }
}

void BucketChecker::rebuild_history(const Head& head, const std::vector<NamedRef>& refs,
                                    const SummaryRecords& summary) {
  RefCatalog& catalog = history_.catalog;
  NamespaceHistory& history = history_.namespaces.at(head.namespace_id);
  extend_lost_evidence(history);
  restore_history({.id = history.id,
                   .member = history.member,
                   .chain_checksum = head.get_chain_checksum(),
                   .head = head,
                   .confirmed_index = 1,
                   .rebuilt_at = get_time()});
  history_.lost_keys.erase(make_head_key(history.id));
  for (const auto& [id, other] : history_.namespaces) {
    history.states_at_rebuild[id] = static_cast<const RefState&>(other.states.back());
  }

  CommittedState& state = history.states.emplace_back();
  state.sequence = head.get_sequence();
  state.follow_rules = summary.follow_rules;
  state.add_entries(summary.catalog);
  const std::size_t ref_count = catalog.get_ref_count();
  bool has_unknown_ref = false;
  exposed_blobs_.clear();
  for (const NamedRef& named : refs) {
    const RefId id = state.order.emplace_back(catalog.intern_ref(named));
    if (id >= ref_count) {
      const RefSet originals = catalog.select_void_originals(named);
      has_unknown_ref = has_unknown_ref || originals.none();
      history.refs_saved_at_rebuild |= originals;
      recorder_.record_probe("operator", "repair_saved_ref");
    }
    state.live.set(id);
    history.manifests[id] = named.ref.manifest;
    exposed_blobs_.insert_range(blobs_by_manifest_[named.ref.manifest]);
  }
  catalog.sort_by_age(state.order);
  state.seen = state.live;
  for (const auto& [table, version] : summary.table_versions)
    state.seen |= catalog.select_versions(table, version);
  recorder_.record_event("  rebuilt with refs={}", catalog.describe_refs(state.live));
  if (has_unknown_ref || state.sequence <= history.highest_sequence) {
    recorder_.report_violation("invalid_repair", "member={} has an unknown ref or a used sequence",
                               history.member);
  }
  // A part whose drop only the lost head held is back, until the repair finds its blobs missing.
  for (const std::string& key : exposed_blobs_) {
    if (!bucket_.find_body(key)) history_.lost_keys.insert(key);
  }
}

}  // namespace blobpool::simulation
