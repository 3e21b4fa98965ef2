#pragma once

#include <absl/container/btree_set.h>

#include <mutex>

#include "member/feed/current_definitions.h"

namespace blobpool {

/// Keeps a handle for every ref, tells the feeds what becomes visible, and pins the dropped parts
/// whose handles are still held. It exists from the first feed until the member stops.
class PartTracker {
 public:
  explicit PartTracker(const CommitServices& services);

  /// The member must be live.
  std::shared_ptr<PartFeed> open_feed();
  /// Catches up if the namespace's state has been replaced. The member must be live.
  Task<Status> reconcile_with_state();
  /// Returns once the feeds' consumers have emptied their caches.
  Task<Status> evict_consumer_caches();
  /// The tables with a dropped part whose handle is still held.
  [[nodiscard]] std::set<std::string> list_held_tables() const;

  /// Guards what TrackedPart::save_state() reads, which other threads call.
  std::mutex& get_saved_state_mutex() { return saved_state_mutex_; }
  /// The next checkpoint reports `part`.
  void add_changed_part(std::shared_ptr<PartHandle> part) {
    changed_parts_.push_back(std::move(part));
  }

 private:
  class Feed;
  using PartPointer = std::shared_ptr<TrackedPart>;
  struct NameOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using NameView = std::pair<std::string_view, std::string_view>;

    bool operator()(const auto& left, const auto& right) const {
      return to_name(left) < to_name(right);
    }
    static NameView to_name(const PartPointer& part) {
      return {part->get_table(), part->get_info().name};
    }
    static NameView to_name(const RefName& name) { return name; }
  };
  /// The names that a transaction has changed, each with its visible part if that was removed.
  using ChangedNames = std::map<RefName, PartPointer>;

  // These implement PartFeed.
  FeedCheckpoint take_checkpoint();
  Result<std::vector<std::shared_ptr<PartHandle>>> restore_parts(
      std::string_view checkpoint, std::span<const std::string_view> states,
      VisibleTransaction& drops);
  [[nodiscard]] VisibleTransaction list_visible_parts() const;

  Status try_reconcile(RefReader& reader);
  void apply_transaction(const Transaction& transaction);
  [[nodiscard]] PartPointer find_part(const RefName& name, Version version) const;
  void put_part(const RefName& name, const Ref& ref, ChangedNames& changed);
  PartPointer add_part(const std::string& table, PartInfo info, const Ref& ref);
  void drop_part(const PartPointer& part, ChangedNames& changed);
  void add_ownership_changes(ChangedNames& changed) const;
  void add_definition_changes(ChangedNames& changed);
  std::optional<VisibleChange> select_visible_part(const RefName& name, PartPointer previous);
  void publish_changes(ChangedNames changed);
  Task<> maintain_pins();

  const CommitServices& services_;
  absl::btree_multiset<PartPointer, NameOrder> parts_;
  CurrentDefinitions definitions_;
  std::vector<std::weak_ptr<TrackedPart>> dropped_parts_;
  std::vector<std::weak_ptr<Feed>> feeds_;
  /// Every ref of `parts_` was in the namespace in this generation or later.
  Generation evidence_ = 0;
  bool is_stale_ = true;
  /// The last that a checkpoint has found confirmed.
  Sequence confirmed_sequence_ = 0;
  std::mutex saved_state_mutex_;
  std::vector<std::shared_ptr<PartHandle>> changed_parts_;
};

/// Creates the member's `tracker` if it is null.
Task<Result<std::shared_ptr<PartFeed>>> open_part_feed(const CommitServices& services,
                                                       std::shared_ptr<PartTracker>& tracker);

}  // namespace blobpool
