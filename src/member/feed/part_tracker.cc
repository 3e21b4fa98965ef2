#include "member/feed/part_tracker.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/retry.h"
#include "member/catalog.h"
#include "member/commit.h"
#include "member/conflicts.h"
#include "member/runtime_pointer.h"

namespace blobpool {
namespace {

// Evidence lasts for two grace windows, and most handles are released long before the next check.
constexpr int kPinChecksPerGraceWindow = 4;
constexpr Duration kMaxPinCheckInterval = 5s;
constexpr Duration kEvictionTimeout = 5s;

}  // namespace

class PartTracker::Feed final : public PartFeed {
 public:
  Feed(PartTracker& tracker, const CommitServices& services)
      : tracker_(tracker),
        services_(services),
        other_holder_count_(services.own_namespace.get_other_holder_count()) {}

  void add_transaction(VisibleTransaction transaction) {
    transactions_.push_back(std::move(transaction));
  }

  Task<Result<std::vector<VisibleTransaction>>> read_transactions(Duration timeout) override {
    return services_.runtime.call(take_transactions(timeout));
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
      CO_RETURN_IF_ERROR(co_await tracker_.reconcile_with_state());
      VisibleTransaction drops;
      CO_ASSIGN_OR_RETURN(auto parts, tracker_.restore_parts(checkpoint, states, drops));
      transactions_.clear();
      add_transaction(std::move(drops));
      add_transaction(tracker_.list_visible_parts());
      co_return parts;
    };
    co_return co_await services_.runtime.call(restore());
  }

  Task<Result<std::uint64_t>> poll_eviction_requests(std::uint64_t completed_count,
                                                     Duration timeout) override {
    const auto report_and_wait = [&]() -> Task<Result<std::uint64_t>> {
      completed_eviction_count_ = completed_count;
      evictions_changed_.notify_all();
      co_await evictions_changed_.wait_until(
          [&] { return requested_eviction_count_ > completed_count; },
          services_.runtime.get_time() + timeout);
      co_return requested_eviction_count_;
    };
    co_return co_await services_.runtime.call(report_and_wait());
  }

  Task<Status> evict_consumer_cache() {
    if (!completed_eviction_count_) co_return Status();
    const std::uint64_t request_count = ++requested_eviction_count_;
    evictions_changed_.notify_all();
    if (co_await evictions_changed_.wait_until(
            [&] { return completed_eviction_count_ >= request_count; },
            services_.runtime.get_time() + kEvictionTimeout)) {
      co_return Status();
    }
    co_return make_error(ErrorCode::storage_unavailable,
                         "the mount has not evicted its read cache within timeout={} s",
                         to_seconds(kEvictionTimeout));
  }

 private:
  [[nodiscard]] Status check_holder() const {
    if (services_.own_namespace.get_other_holder_count() == other_holder_count_) return {};
    return make_error(ErrorCode::conflict, "another process has held the member's lease");
  }

  Task<Result<std::vector<VisibleTransaction>>> take_transactions(Duration timeout) {
    if (timeout > 0s) {
      co_await services_.own_namespace.get_memory().get_change_condition().wait_until(
          [this] { return !transactions_.empty() || !check_holder(); },
          services_.runtime.get_time() + timeout);
    }
    CO_RETURN_IF_ERROR(check_holder());
    co_return std::exchange(transactions_, {});
  }

  PartTracker& tracker_;
  const CommitServices& services_;
  std::uint64_t other_holder_count_;
  std::vector<VisibleTransaction> transactions_;
  std::uint64_t requested_eviction_count_ = 0;
  /// Unset if the consumer has no cache.
  std::optional<std::uint64_t> completed_eviction_count_;
  Condition evictions_changed_{services_.runtime};
};

PartTracker::PartTracker(const CommitServices& services)
    : services_(services), definitions_(services.parse_table_id) {
  NamespaceMemory& memory = services.own_namespace.get_memory();
  memory.set_transaction_observer([this](const Transaction* transaction) {
    if (transaction != nullptr) {
      if (!is_stale_) apply_transaction(*transaction);
    } else if (!std::exchange(is_stale_, true)) {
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
  });
  services.runtime.spawn(maintain_pins());
}

std::shared_ptr<PartFeed> PartTracker::open_feed() {
  const auto feed = make_shared_on<Feed>(services_.runtime, *this, services_);
  feed->add_transaction(list_visible_parts());
  feeds_.push_back(feed);
  return feed;
}

VisibleTransaction PartTracker::list_visible_parts() const {
  VisibleTransaction transaction;
  for (const PartPointer& part : parts_) {
    if (part->is_visible) transaction.push_back({part, false, part->is_own});
  }
  return transaction;
}

Task<Status> PartTracker::evict_consumer_caches() {
  // A copy, because `feeds_` can change during a wait.
  for (const std::weak_ptr<Feed>& weak_feed : std::vector(feeds_)) {
    if (const std::shared_ptr<Feed> feed = weak_feed.lock())
      CO_RETURN_IF_ERROR(co_await feed->evict_consumer_cache());
  }
  co_return Status();
}

std::set<std::string> PartTracker::list_held_tables() const {
  std::set<std::string> tables;
  for (const std::weak_ptr<TrackedPart>& weak_part : dropped_parts_) {
    if (const PartPointer part = weak_part.lock()) tables.insert(part->get_table());
  }
  return tables;
}

void PartTracker::apply_transaction(const Transaction& transaction) {
  ChangedNames changed;
  for (const NamedRef& drop : transaction.drops) {
    if (const PartPointer part = find_part(drop.get_name(), drop.ref.version))
      drop_part(part, changed);
  }
  for (const NamedRef& put : transaction.puts) put_part(put.get_name(), put.ref, changed);
  for (const Relocation& relocation : transaction.relocations) {
    put_part(relocation.previous.get_name(), relocation.get_result().ref, changed);
  }
  if (!transaction.handovers.empty()) add_ownership_changes(changed);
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
  auto tables = reader.get_layered_refs().get_tables() | std::views::keys |
                std::views::filter(std::not_fn(is_hidden_table));
  for (const std::string& table : tables) reader.require_table(table);
  if (!reader.is_complete()) return {};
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
  is_stale_ = !reader.is_complete();
  for (const PartPointer& part : previous_parts) {
    if (!is_stale_ && !kept_parts.contains(part.get())) drop_part(part, changed);
  }
  evidence_ = services_.own_namespace.get_commit_queue()->get_lease().get_head().generation;
  add_ownership_changes(changed);
  publish_changes(std::move(changed));
  return {};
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
  definitions_.observe_part(*add_part(name.first, make_part_info(name.second, ref), ref));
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

void PartTracker::drop_part(const PartPointer& part, ChangedNames& changed) {
  const auto [begin, end] = parts_.equal_range(part);
  parts_.erase(std::find(begin, end, part));
  part->mark_dropped(evidence_);
  dropped_parts_.push_back(part);
  PartPointer& previous = changed[part->get_name()];
  if (part->is_visible) previous = part;
}

void PartTracker::add_ownership_changes(ChangedNames& changed) const {
  const TableWriters writers = services_.follower.get_table_writers();
  std::map<std::pair<std::string_view, NamespaceId>, bool> is_own;
  for (const PartPointer& part : parts_) {
    const NamespaceId origin = part->get_version().origin;
    const auto [entry, is_new] = is_own.try_emplace({part->get_table(), origin});
    if (is_new) entry->second = writers.is_own_origin(part->get_table(), origin);
    if (entry->second != part->is_own) changed.try_emplace(part->get_name());
  }
}

void PartTracker::add_definition_changes(ChangedNames& changed) {
  for (const RefName& name : changed | std::views::keys) {
    if (!definitions_.is_definition_name(name.second)) continue;
    const auto [begin, end] = parts_.equal_range(name);
    if (!definitions_.update_table(services_.follower.get_table_writers(), name.first,
                                   {begin, end}))
      continue;
    for (auto part = parts_.lower_bound(RefName(name.first, ""));
         part != parts_.end() && (*part)->get_table() == name.first; ++part) {
      if ((*part)->is_visible == definitions_.is_superseded(**part))
        changed.try_emplace((*part)->get_name());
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
    if (part->get_info().is_conflicted || definitions_.is_superseded(*part)) continue;
    refs.push_back({.content_hash = part->get_info().content_hash, .version = part->get_version()});
    if (writers.is_own_origin(name.first, part->get_version().origin))
      own_refs.push_back(refs.back());
  }
  if (refs.empty()) {
    return previous ? std::optional(VisibleChange{previous, true, previous->is_own}) : std::nullopt;
  }
  const bool is_own = !own_refs.empty();
  refs = select_live_refs(writers, name.first, std::move(is_own ? own_refs : refs));
  PartPointer selected = find_part(name, (is_own ? refs.back() : get_visible_ref(refs)).version);
  if (!is_own && is_divergent(refs)) {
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
  add_definition_changes(changed);
  VisibleTransaction transaction;
  for (const auto& [name, previous] : changed) {
    if (auto change = select_visible_part(name, previous))
      transaction.push_back(*std::move(change));
  }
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
    std::erase_if(dropped_parts_, [](const std::weak_ptr<TrackedPart>& weak_part) {
      const PartPointer part = weak_part.lock();
      if (part) part->renew_pin();
      return !part;
    });
  }
}

Task<Result<std::shared_ptr<PartFeed>>> open_part_feed(const CommitServices& services,
                                                       std::shared_ptr<PartTracker>& tracker) {
  CO_RETURN_IF_ERROR(services.own_namespace.get_live_state());
  if (!tracker) tracker = std::make_shared<PartTracker>(services);
  CO_RETURN_IF_ERROR(co_await tracker->reconcile_with_state());
  co_return tracker->open_feed();
}

}  // namespace blobpool
