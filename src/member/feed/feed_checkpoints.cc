// The part of PartTracker that hands a consumer's handles to the member's next process.

#include "base/state_codec.h"
#include "member/feed/part_tracker.h"

namespace blobpool {
namespace {

struct CheckpointState {
  std::uint64_t lineage_id = 0;
  Sequence confirmed_sequence = 0;
  /// Of every part that is not saved as dropped.
  Generation evidence = 0;
};

}  // namespace

FeedCheckpoint PartTracker::take_checkpoint() {
  const Namespace& own_namespace = services_.own_namespace;
  if (const auto queue = own_namespace.get_commit_queue())
    confirmed_sequence_ = queue->get_lease().get_head().confirmed_sequence;
  return {
      encode_state(CheckpointState{own_namespace.get_lineage_id(), confirmed_sequence_, evidence_}),
      std::exchange(changed_parts_, {})};
}

Task<Status> PartTracker::load_saved_tables(std::span<const std::string_view> states) {
  if (evicted_tables_.empty()) return reconcile_with_state();
  std::set<std::string> tables;
  for (const std::string_view state : states) {
    auto saved = decode_state<SavedPart>(state);
    if (!saved.evidence) tables.insert(std::move(saved.table));
  }
  return load_tables(std::move(tables));
}

Result<std::vector<std::shared_ptr<PartHandle>>> PartTracker::restore_parts(
    std::string_view checkpoint, std::span<const std::string_view> states,
    std::vector<VisibleTransaction>& transactions) {
  const auto previous = decode_state<CheckpointState>(checkpoint);
  if (previous.lineage_id != services_.own_namespace.get_lineage_id()) {
    return make_error(ErrorCode::conflict,
                      "a process with another state directory has held the member's lease");
  }
  if (previous.confirmed_sequence > services_.own_namespace.get_acquired_sequence()) {
    return make_error(ErrorCode::conflict, "the pool lacks the member's sequence={}",
                      previous.confirmed_sequence);
  }
  const TableWriters writers = services_.follower.get_table_writers();
  std::vector<std::shared_ptr<PartHandle>> handles;
  std::map<RefName, VisibleChange> handed_over_names;
  std::map<RefName, VisibleChange> dropped_names;
  for (const std::string_view state : states) {
    const auto saved = decode_state<SavedPart>(state);
    const RefName name(saved.table, saved.info.name);
    const bool is_handed_over =
        saved.is_own && !writers.is_own_origin(saved.table, saved.version.origin);
    PartPointer part = saved.evidence ? nullptr : find_part(name, saved.version);
    if (!part) {
      part = std::make_shared<TrackedPart>(
          services_, *this, std::make_shared<const std::string>(saved.table), saved.info,
          Ref{.manifest = saved.manifest_id, .version = saved.version});
      part->set_own(saved.is_own);
      part->mark_dropped(saved.evidence.value_or(previous.evidence));
      dropped_parts_.push_back(part);
      const auto [begin, end] = parts_.equal_range(name);
      if (std::ranges::none_of(begin, end, &TrackedPart::is_visible))
        dropped_names[name] = {part, true, saved.is_own};
    }
    if (is_handed_over && !saved.evidence) handed_over_names[name] = {part, false, false};
    part->mark_saved(saved);
    handles.push_back(std::move(part));
  }
  // As in a running process, a handover precedes the drops of the new writer.
  transactions = {{std::from_range, handed_over_names | std::views::values},
                  {std::from_range, dropped_names | std::views::values}};
  return handles;
}

}  // namespace blobpool
