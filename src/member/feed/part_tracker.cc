#include "member/feed/part_tracker.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/deadline.h"
#include "base/retry.h"
#include "member/catalog.h"
#include "member/commit.h"
#include "member/runtime_pointer.h"
#include "refs/state/table_ranges.h"

namespace blobpool {
namespace {

// Evidence lasts for two grace windows, and most handles are released long before the next check.
constexpr int kPinChecksPerGraceWindow = 4;
constexpr Duration kMaxPinCheckInterval = 5s;

VisibleTransaction list_visible_changes(const auto& parts) {
  VisibleTransaction transaction;
  for (const std::shared_ptr<TrackedPart>& part : parts) {
    if (part->is_visible) transaction.push_back({part, false, part->is_own});
  }
  return transaction;
}

bool may_change_snapshots(const Transaction& transaction) {
  const auto is_in_snapshot = [](const NamedRef& named) { return is_hidden_table(named.table); };
  return transaction.changes_whole_tables() ||
         std::ranges::any_of(transaction.puts, is_in_snapshot) ||
         std::ranges::any_of(transaction.drops, is_in_snapshot);
}

}  // namespace

class PartTracker::Feed final : public TableFeed {
 public:
  Feed(PartTracker& tracker, const CommitServices& services,
       std::shared_ptr<std::monostate> complete_feed_token)
      : tracker_(tracker),
        services_(services),
        complete_feed_token_(std::move(complete_feed_token)),
        other_holder_count_(services.own_namespace.get_other_holder_count()) {}

  void add_transaction(VisibleTransaction transaction) {
    batch_.transactions.push_back(std::move(transaction));
  }
  void add_loaded_table(const std::string& table) { batch_.loaded_tables.insert(table); }

  Task<Result<std::vector<VisibleTransaction>>> read_transactions(Duration timeout) override {
    CO_ASSIGN_OR_RETURN(FeedBatch batch, co_await read_batch(timeout));
    co_return std::move(batch.transactions);
  }

  Task<Result<FeedBatch>> read_batch(Duration timeout) override {
    return services_.runtime.call(take_batch(timeout));
  }

  Task<Result<FeedProgress>> fetch_progress(std::string table, bool is_listing) override {
    const auto get_progress = [&]() -> Task<Result<FeedProgress>> {
      CO_RETURN_IF_ERROR(check_holder());
      CO_RETURN_IF_ERROR(services_.own_namespace.get_live_state());
      if (!table.empty()) {
        CO_RETURN_IF_ERROR(services_.follower.get_table_availability(
            table, is_listing ? TableUse::list_parts : TableUse::read_part));
      } else if (is_listing) {
        CO_RETURN_IF_ERROR(services_.follower.get_catalog_availability(""));
      }
      if (tracker_.is_stale_)
        co_return make_error(ErrorCode::storage_unavailable, "the member is loading its refs");
      co_return FeedProgress{read_transaction_count_ + batch_.transactions.size(),
                             tracker_.snapshot_change_count_};
    };
    co_return co_await services_.runtime.call(get_progress());
  }

  Task<Result<std::set<std::string>>> list_evicted_tables() override {
    const auto list = [&]() -> Task<Result<std::set<std::string>>> {
      co_return tracker_.evicted_tables_;
    };
    co_return co_await services_.runtime.call(list());
  }

  Task<Result<std::uint64_t>> fetch_disk_cache_size() override {
    const auto get_size = [&]() -> Task<Result<std::uint64_t>> {
      co_return services_.blobs.get_statistics().disk_cache_bytes;
    };
    co_return co_await services_.runtime.call(get_size());
  }

  Task<Status> load_tables(std::set<std::string> tables) override {
    return services_.runtime.call(tracker_.load_tables(std::move(tables)));
  }

  Task<Status> evict_tables(std::set<std::string> tables) override {
    const auto evict = [&]() -> Task<Status> {
      for (VisibleChange& change : batch_.transactions | std::views::join) {
        if (tables.contains(change.part->get_table())) change.is_dropped = true;
      }
      for (const std::string& table : tables) {
        if (tracker_.try_evict_table(table)) {
          tracker_.erase_unheld_parts(table);
        } else {
          add_loaded_table(table);
          add_transaction(list_visible_changes(tracker_.list_table_parts(table)));
        }
      }
      co_return Status();
    };
    co_return co_await services_.runtime.call(evict());
  }

  Task<Result<CommitResult>> commit(CommitRequest request) override {
    const auto check_and_commit = [&]() -> Task<Result<CommitResult>> {
      CO_RETURN_IF_ERROR(check_holder());
      co_return co_await commit_to_own_refs(services_, std::move(request));
    };
    co_return co_await services_.runtime.call(check_and_commit(), ErrorCode::outcome_unknown);
  }

  Task<Result<FeedCheckpoint>> take_checkpoint() override {
    const auto take = [&]() -> Task<Result<FeedCheckpoint>> {
      CO_RETURN_IF_ERROR(check_holder());
      co_return tracker_.take_checkpoint();
    };
    co_return co_await services_.runtime.call(take());
  }

  Task<Result<std::vector<std::shared_ptr<PartHandle>>>> restore_parts(
      std::string checkpoint, std::vector<std::string_view> states) override {
    const auto restore = [&]() -> Task<Result<std::vector<std::shared_ptr<PartHandle>>>> {
      CO_RETURN_IF_ERROR(co_await tracker_.load_saved_tables(states));
      FeedBatch batch;
      CO_ASSIGN_OR_RETURN(auto parts,
                          tracker_.restore_parts(checkpoint, states, batch.transactions));
      batch_ = std::move(batch);
      add_transaction(list_visible_changes(tracker_.parts_));
      co_return parts;
    };
    co_return co_await services_.runtime.call(restore());
  }

 private:
  [[nodiscard]] Status check_holder() const {
    if (services_.own_namespace.get_other_holder_count() == other_holder_count_) return {};
    return make_error(ErrorCode::conflict, "another process has held the member's lease");
  }

  Task<Result<FeedBatch>> take_batch(Duration timeout) {
    Condition& changed = services_.own_namespace.get_memory().get_change_condition();
    if (timeout > 0s) {
      co_await changed.wait_until(
          [this] {
            return !batch_.transactions.empty() || !batch_.loaded_tables.empty() || !check_holder();
          },
          make_deadline(services_.runtime.get_time(), timeout));
    }
    while (!tracker_.required_tables_.empty() && check_holder()) co_await changed.wait();
    CO_RETURN_IF_ERROR(check_holder());
    batch_.is_stale = tracker_.is_stale_;
    read_transaction_count_ += batch_.transactions.size();
    co_return std::exchange(batch_, {});
  }

  PartTracker& tracker_;
  const CommitServices& services_;
  std::shared_ptr<std::monostate> complete_feed_token_;
  std::uint64_t other_holder_count_;
  FeedBatch batch_;
  std::uint64_t read_transaction_count_ = 0;
};

PartTracker::PartTracker(const CommitServices& services, TableFeedOptions options)
    : services_(services), options_(std::move(options)) {
  NamespaceMemory& memory = services.own_namespace.get_memory();
  memory.set_transaction_observer([this](const Transaction* transaction) {
    if (transaction == nullptr || may_change_snapshots(*transaction)) ++snapshot_change_count_;
    if (transaction != nullptr) require_engine_tables(*transaction);
    if (transaction == nullptr || !required_tables_.empty()) {
      start_reconciliation();
    } else if (!is_stale_) {
      apply_transaction(*transaction);
    }
  });
  services.runtime.spawn(maintain_pins());
}

void PartTracker::start_reconciliation() {
  if (std::exchange(is_stale_, true)) return;
  services_.runtime.spawn([this]() -> Task<> {
    Namespace& own_namespace = services_.own_namespace;
    std::ignore = co_await retry_operation(
        services_.runtime, make_endless_retry("part_listing_failed"), [&]() -> Task<Status> {
          co_await own_namespace.get_memory().get_change_condition().wait_until(
              [&] { return services_.own_namespace.get_live_state().has_value(); });
          co_return co_await reconcile_with_state();
        });
    own_namespace.get_memory().get_change_condition().notify_all();
  });
}

Task<Result<std::shared_ptr<TableFeed>>> PartTracker::open_feed(bool is_complete) {
  std::shared_ptr<std::monostate> token = is_complete ? complete_feed_token_.lock() : nullptr;
  if (is_complete && !token) complete_feed_token_ = token = std::make_shared<std::monostate>();
  CO_RETURN_IF_ERROR(co_await reconcile_with_state());
  if (is_complete) CO_RETURN_IF_ERROR(co_await load_tables(evicted_tables_));
  const auto feed = make_shared_on<Feed>(services_.runtime, *this, services_, std::move(token));
  feed->add_transaction(list_visible_changes(parts_));
  feeds_.push_back(feed);
  co_return feed;
}

std::set<std::string> PartTracker::list_held_tables() const {
  std::set<std::string> tables;
  for (const std::weak_ptr<TrackedPart>& weak_part : dropped_parts_) {
    if (const PartPointer part = weak_part.lock()) tables.insert(part->get_table());
  }
  return tables;
}

void PartTracker::update_manifest_files(const Transaction& transaction) {
  absl::flat_hash_set<std::uint64_t> added_checksums;
  const auto add_file = [&](const NamedRef& named) {
    added_checksums.insert(named.ref.manifest.checksum);
    if (services_.blobs.find_cached_manifest(named.ref.manifest) &&
        is_engine_part(named.table, make_part_info(named.part, named.ref))) {
      services_.blobs.add_manifest_file(named.ref.manifest);
    }
  };
  for (const NamedRef& put : transaction.puts) add_file(put);
  for (const Relocation& relocation : transaction.relocations) add_file(relocation.get_result());
  for (const NamedRef& drop : transaction.drops) {
    if (!added_checksums.contains(drop.ref.manifest.checksum) && !is_hidden_table(drop.table))
      services_.blobs.remove_manifest_file(drop.ref.manifest);
  }
}

void PartTracker::apply_transaction(const Transaction& transaction) {
  update_manifest_files(transaction);
  // The head's write may have advanced the generation of this transaction by one. A remount's
  // replay, whose transactions can be older, has no commit queue.
  if (const auto queue = services_.own_namespace.get_commit_queue())
    evidence_ = std::max(evidence_ + 1, queue->get_lease().get_head().generation) - 1;
  ChangedNames changed;
  for (const NamedRef& drop : transaction.drops) {
    if (const PartPointer part = find_part(drop.get_name(), drop.ref.version))
      drop_part(part, changed);
  }
  const auto put_ref = [&](const RefName& name, const Ref& ref) {
    if (!evicted_tables_.contains(name.first) || find_part(name, ref.version))
      put_part(name, ref, changed);
  };
  for (const NamedRef& put : transaction.puts) put_ref(put.get_name(), put.ref);
  for (const Relocation& relocation : transaction.relocations) {
    put_ref(relocation.previous.get_name(), relocation.get_result().ref);
  }
  const LayeredRefs& refs = services_.own_namespace.get_memory().get_state().refs;
  for (const NamedRef& drop : transaction.drops) {
    if (evicted_tables_.contains(drop.table) && refs.get_table(drop.table).part_count == 0)
      mark_table_loaded(drop.table, changed);
  }
  for (const std::string& table : transaction.catalog.tables | std::views::keys)
    add_ownership_changes(&table, changed);
  publish_changes(std::move(changed));
}

Task<Status> PartTracker::reconcile_with_state() {
  return read_with_nodes(services_.own_namespace.get_memory().get_state().refs,
                         make_lookup_options(services_.runtime),
                         std::bind_front(&PartTracker::try_reconcile, this));
}

Status PartTracker::try_reconcile(RefReader& reader) {
  if (!is_stale_) return {};
  RETURN_IF_ERROR(services_.own_namespace.get_live_state());
  if (!has_reconciled_) evicted_tables_ = select_initial_evictions(reader);
  std::set<std::string> reloaded_tables = required_tables_;
  for (const std::string& table : evicted_tables_) {
    if (reader.get_layered_refs().get_table(table).part_count == 0 || has_definition(reader, table))
      reloaded_tables.insert(table);
    for (const PartPointer& part : list_table_parts(table))
      reader.require_name(table, part->get_info().name);
  }
  auto tables = get_visible_tables(reader.get_layered_refs()) | std::views::keys |
                std::views::filter([&](const std::string& table) {
                  return !evicted_tables_.contains(table) || reloaded_tables.contains(table);
                });
  for (const std::string& table : tables) reader.require_table(table);
  if (!reader.is_complete()) return {};
  has_reconciled_ = true;
  ChangedNames changed;
  absl::flat_hash_set<const TrackedPart*> kept_parts;
  const std::vector previous_parts(parts_.begin(), parts_.end());
  for (const std::string& table : tables) {
    for (const NamedRef& named : reader.list_refs(table)) {
      if (!previous_parts.empty()) {
        kept_parts.insert(find_part(named.get_name(), named.ref.version).get());
      }
      put_part(named.get_name(), named.ref, changed);
    }
    // Without a feed no transaction is observed, so the start need not hold a copy of every name.
    if (feeds_.empty() && previous_parts.empty()) publish_changes(std::exchange(changed, {}));
  }
  for (const PartPointer& part : previous_parts) {
    if (!evicted_tables_.contains(part->get_table())) continue;
    const std::optional<Ref> ref = reader.find_version(
        {part->get_table(), part->get_info().name, {.version = part->get_version()}});
    if (!ref) continue;
    part->set_manifest(ref->manifest);
    kept_parts.insert(part.get());
  }
  is_stale_ = !reader.is_complete();
  for (const PartPointer& part : previous_parts) {
    if (!is_stale_ && !kept_parts.contains(part.get())) drop_part(part, changed);
  }
  if (!is_stale_) {
    for (const std::string& table : reloaded_tables) mark_table_loaded(table, changed);
    required_tables_.clear();
  }
  evidence_ = services_.own_namespace.get_commit_queue()->get_lease().get_head().generation;
  publish_handovers_of_dropped_tables(changed);
  add_ownership_changes(nullptr, changed);
  publish_changes(std::move(changed));
  return {};
}

void PartTracker::publish_handovers_of_dropped_tables(const ChangedNames& changed) {
  const TableWriters writers = services_.follower.get_table_writers();
  std::set<std::string> tables;
  for (const auto& [name, dropped] : changed) {
    if (dropped && dropped->is_own && get_identity(*dropped).is_definition &&
        !parts_.contains(name) && !writers.is_own_origin(name.first, dropped->get_version().origin))
      tables.insert(name.first);
  }
  VisibleTransaction handover;
  for (const auto& [name, dropped] : changed) {
    if (!dropped || !dropped->is_own || !tables.contains(name.first)) continue;
    dropped->set_own(false);
    handover.push_back({.part = dropped, .is_dropped = false, .is_own = false});
  }
  publish_transaction(handover);
}

PartTracker::PartPointer PartTracker::find_part(const RefName& name, Version version) const {
  const auto [begin, end] = parts_.equal_range(name);
  const auto part = std::ranges::find(begin, end, version, &TrackedPart::get_version);
  return part == end ? nullptr : *part;
}

void PartTracker::put_part(const RefName& name, const Ref& ref, ChangedNames& changed) {
  if (is_hidden_table(name.first)) return;
  if (const PartPointer part = find_part(name, ref.version)) {
    part->set_manifest(ref.manifest);
    return;
  }
  add_part(name.first, make_part_info(name.second, ref), ref);
  services_.blobs.get_written_parts().record_ref(ref.manifest.checksum);
  changed.try_emplace(name);
}

PartTracker::PartPointer PartTracker::add_part(const std::string& table, PartInfo info,
                                               const Ref& ref) {
  const auto first_part = parts_.lower_bound(RefName(table, ""));
  auto shared_table = first_part != parts_.end() && (*first_part)->get_table() == table
                          ? (*first_part)->get_shared_table()
                          : std::make_shared<const std::string>(table);
  return *parts_.insert(std::make_shared<TrackedPart>(services_, *this, std::move(shared_table),
                                                      std::move(info), ref));
}

void PartTracker::mark_table_loaded(const std::string& table, ChangedNames& changed) {
  evicted_tables_.erase(table);
  for (const PartPointer& part : list_table_parts(table)) {
    part->is_visible = false;
    changed.try_emplace(part->get_name());
  }
  for (const std::weak_ptr<Feed>& weak_feed : feeds_) {
    if (const std::shared_ptr<Feed> feed = weak_feed.lock()) feed->add_loaded_table(table);
  }
}

void PartTracker::erase_part(const PartPointer& part) {
  const auto [begin, end] = parts_.equal_range(part);
  parts_.erase(std::find(begin, end, part));
}

void PartTracker::drop_part(const PartPointer& part, ChangedNames& changed) {
  erase_part(part);
  part->mark_dropped(evidence_);
  services_.blobs.get_written_parts().record_drop(part->get_cache_tag(), part);
  dropped_parts_.push_back(part);
  PartPointer& previous = changed[part->get_name()];
  if (part->is_visible) previous = part;
}

void PartTracker::add_ownership_changes(const std::string* table, ChangedNames& changed) const {
  const TableWriters writers = services_.follower.get_table_writers();
  std::map<std::pair<std::string_view, NamespaceId>, bool> is_own;
  const auto begin = table == nullptr ? parts_.begin() : parts_.lower_bound(RefName(*table, ""));
  for (const PartPointer& part : std::ranges::subrange(begin, parts_.end())) {
    if (table != nullptr && part->get_table() != *table) break;
    const NamespaceId origin = part->get_version().origin;
    const auto [entry, is_new] = is_own.try_emplace({part->get_table(), origin});
    if (is_new) entry->second = writers.is_own_origin(part->get_table(), origin);
    // A handover can give the origins of a conflicted name one writer.
    if (entry->second != part->is_own || part->get_info().is_conflicted)
      changed.try_emplace(part->get_name());
  }
}

TableIdentity PartTracker::get_identity(const TrackedPart& part) const {
  if (services_.parse_table_id == nullptr) return {};
  return services_.parse_table_id(part.get_table(), part.get_info());
}

bool PartTracker::has_several_writers(const TrackedPart& part, const RefList& refs) const {
  if (refs.size() < 2) return false;
  const TableIdentity identity = get_identity(part);
  if (identity.id.empty()) return false;
  const TableWriters writers = services_.follower.get_table_writers();
  std::set<std::string> names;
  for (const Ref& ref : refs)
    names.insert(writers.get_writer(part.get_table(), ref.version.origin));
  if (names.size() < 2 || !identity.is_definition) return names.size() > 1;
  names.clear();
  for (const PartPointer& other : list_table_parts(part.get_table())) {
    const TableIdentity other_identity = get_identity(*other);
    if (!other_identity.id.empty() && !other_identity.is_definition &&
        !other->get_info().is_conflicted) {
      names.insert(writers.get_writer(part.get_table(), other->get_version().origin));
    }
  }
  return names.size() > 1;
}

void PartTracker::add_shared_definitions(ChangedNames& changed) const {
  const std::string* previous_table = nullptr;
  for (const auto& [name, dropped] : changed) {
    if (previous_table != nullptr && *previous_table == name.first) continue;
    previous_table = &name.first;
    for (const std::string& definition_name : options_.definition_names) {
      RefName definition(name.first, definition_name);
      if (parts_.count(definition) > 1) changed.try_emplace(std::move(definition));
    }
  }
}

// The member's own ref hides any other. A conflict of others is a part without a version, which
// cannot be opened.
std::optional<VisibleChange> PartTracker::select_visible_part(const RefName& name,
                                                              PartPointer previous) {
  const TableWriters writers = services_.follower.get_table_writers();
  RefList refs;
  RefList own_refs;
  for (auto entry = parts_.lower_bound(name);
       entry != parts_.end() && !NameOrder()(name, *entry);) {
    const PartPointer part = *entry;
    if (std::exchange(part->is_visible, false)) previous = part;
    entry = part->get_info().is_conflicted ? parts_.erase(entry) : std::next(entry);
    if (part->get_info().is_conflicted) continue;
    refs.push_back({.content_hash = part->get_info().content_hash, .version = part->get_version()});
    if (writers.is_own_origin(name.first, part->get_version().origin))
      own_refs.push_back(refs.back());
  }
  if (refs.empty()) {
    return previous ? std::optional(VisibleChange{previous, true, previous->is_own}) : std::nullopt;
  }
  const bool is_own = !own_refs.empty();
  PartPointer selected =
      find_part(name, (is_own ? own_refs.back() : get_visible_ref(refs)).version);
  if (!is_own && (is_divergent(refs) || has_several_writers(*selected, refs))) {
    PartInfo info = selected->get_info();
    info.is_conflicted = true;
    info.content_hash = {};
    selected = add_part(name.first, std::move(info), Ref());
  }
  selected->is_visible = true;
  if (selected->is_own == is_own && selected == previous) return std::nullopt;
  selected->set_own(is_own);
  return VisibleChange{selected, false, is_own};
}

void PartTracker::publish_changes(ChangedNames changed) {
  add_shared_definitions(changed);
  VisibleTransaction transaction;
  for (const auto& [name, previous] : changed) {
    auto change = evicted_tables_.contains(name.first) ? update_held_parts(name, previous)
                                                       : select_visible_part(name, previous);
    if (change) transaction.push_back(*std::move(change));
  }
  publish_transaction(transaction);
}

void PartTracker::publish_transaction(const VisibleTransaction& transaction) {
  std::erase_if(feeds_, [&](const std::weak_ptr<Feed>& weak_feed) {
    const std::shared_ptr<Feed> feed = weak_feed.lock();
    if (feed && !transaction.empty()) feed->add_transaction(transaction);
    return !feed;
  });
}

Task<> PartTracker::maintain_pins() {
  while (true) {
    co_await services_.runtime.sleep_for(std::min(
        services_.pool.get_config().gc_grace / kPinChecksPerGraceWindow, kMaxPinCheckInterval));
    const auto queue = services_.own_namespace.get_live_commit_queue();
    if (!queue || is_stale_) continue;
    evidence_ = (*queue)->get_lease().get_head().generation;
    for (const std::string& table : evicted_tables_) erase_unheld_parts(table);
    std::erase_if(dropped_parts_, [](const std::weak_ptr<TrackedPart>& weak_part) {
      const PartPointer part = weak_part.lock();
      if (part) part->renew_pin();
      return !part;
    });
  }
}

Task<Result<std::shared_ptr<TableFeed>>> open_part_feed(const CommitServices& services,
                                                        std::shared_ptr<PartTracker>& tracker,
                                                        std::optional<TableFeedOptions> options) {
  CO_RETURN_IF_ERROR(services.own_namespace.get_live_state());
  if (!tracker)
    tracker = std::make_shared<PartTracker>(services, options.value_or(TableFeedOptions()));
  co_return co_await tracker->open_feed(/*is_complete=*/!options);
}

}  // namespace blobpool
