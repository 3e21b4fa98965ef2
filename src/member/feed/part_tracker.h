#pragma once

#include <absl/container/btree_set.h>

#include <mutex>

#include "blobpool/table_feed.h"
#include "member/feed/tracked_part.h"

namespace blobpool {

/// Keeps a handle for every ref of the loaded tables, tells the feeds what becomes visible, and
/// pins the dropped parts whose handles are still held. It exists from the first feed until the
/// member stops.
class PartTracker {
 public:
  PartTracker(const CommitServices& services, TableFeedOptions options);

  /// The member must be live. No table is evicted while a feed with `is_complete` exists.
  Task<Result<std::shared_ptr<TableFeed>>> open_feed(bool is_complete);
  /// Catches up if the namespace's state has been replaced. The member must be live.
  Task<Status> reconcile_with_state();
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
      std::vector<VisibleTransaction>& transactions);
  Task<Status> load_saved_tables(std::span<const std::string_view> states);

  // These implement TableFeed.
  [[nodiscard]] std::set<std::string> select_initial_evictions(RefReader& reader) const;
  [[nodiscard]] bool has_definition(RefReader& reader, const std::string& table) const;
  [[nodiscard]] bool is_engine_part(const std::string& table, const PartInfo& info) const;
  void require_engine_tables(const Transaction& transaction);
  [[nodiscard]] std::vector<PartPointer> list_table_parts(const std::string& table) const;
  Task<Status> load_tables(std::set<std::string> tables);
  /// `parts_` has all refs of the evicted `table`.
  void mark_table_loaded(const std::string& table, ChangedNames& changed);
  bool try_evict_table(const std::string& table);
  void erase_unheld_parts(const std::string& table);
  /// Replaces select_visible_part() for an evicted table.
  std::optional<VisibleChange> update_held_parts(const RefName& name, const PartPointer& dropped);

  void start_reconciliation();
  Status try_reconcile(RefReader& reader);
  void erase_part(const PartPointer& part);
  void apply_transaction(const Transaction& transaction);
  /// An engine's next start loads the parts that it has written, without having listed them.
  void update_manifest_files(const Transaction& transaction);
  [[nodiscard]] PartPointer find_part(const RefName& name, Version version) const;
  void put_part(const RefName& name, const Ref& ref, ChangedNames& changed);
  PartPointer add_part(const std::string& table, PartInfo info, const Ref& ref);
  void drop_part(const PartPointer& part, ChangedNames& changed);
  /// Of all tables if `table` is null.
  void add_ownership_changes(const std::string* table, ChangedNames& changed) const;
  [[nodiscard]] TableIdentity get_identity(const TrackedPart& part) const;
  /// True if `part` is of an engine's table, and `refs`, which have its name, are from several
  /// writers. Those are different tables, even if this part's content is equal. Equal definitions
  /// count only if several writers have data of the table, under any names.
  [[nodiscard]] bool has_several_writers(const TrackedPart& part, const RefList& refs) const;
  /// Adds each definition with several origins whose table has changed.
  void add_shared_definitions(ChangedNames& changed) const;
  std::optional<VisibleChange> select_visible_part(const RefName& name, PartPointer previous);
  /// An engine would take the new writer's drop of a table for its own, and keep the table loaded.
  void publish_handovers_of_dropped_tables(const ChangedNames& changed);
  void publish_changes(ChangedNames changed);
  void publish_transaction(const VisibleTransaction& transaction);
  Task<> maintain_pins();

  const CommitServices& services_;
  TableFeedOptions options_;
  /// Of an evicted table, only those whose handles may still be held.
  absl::btree_multiset<PartPointer, NameOrder> parts_;
  std::set<std::string> evicted_tables_;
  /// Evicted tables that have become an engine's. The next reconciliation loads them, so that the
  /// feeds get the whole table with that change, and reads wait for it.
  std::set<std::string> required_tables_;
  /// Shared by the complete feeds.
  std::weak_ptr<std::monostate> complete_feed_token_;
  bool has_reconciled_ = false;
  std::vector<std::weak_ptr<TrackedPart>> dropped_parts_;
  std::vector<std::weak_ptr<Feed>> feeds_;
  /// Every ref of `parts_` was in the namespace in this generation or later.
  Generation evidence_ = 0;
  bool is_stale_ = true;
  std::uint64_t snapshot_change_count_ = 0;
  /// The last that a checkpoint has found confirmed.
  Sequence confirmed_sequence_ = 0;
  std::mutex saved_state_mutex_;
  std::vector<std::shared_ptr<PartHandle>> changed_parts_;
};

/// Creates the member's `tracker` if it is null. A feed without `options` has every table.
Task<Result<std::shared_ptr<TableFeed>>> open_part_feed(const CommitServices& services,
                                                        std::shared_ptr<PartTracker>& tracker,
                                                        std::optional<TableFeedOptions> options);

}  // namespace blobpool
