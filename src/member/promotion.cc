#include "member/promotion.h"

#include <deque>
#include <ranges>

#include "base/safety_rule.h"
#include "member/catalog.h"
#include "member/part_reader.h"
#include "refs/head/fence.h"
#include "refs/state/name_changes.h"
#include "replication/handover/dropped_replicas.h"
#include "replication/handover/incoming_handovers.h"

namespace blobpool {
namespace {

/// The tables of another member as this one would have them after a promotion: from that member's
/// namespace, or from this member's replicas where that is dropped, is damaged or lacks the table.
class WriterState {
 public:
  WriterState(const CatalogServices& services, std::string writer,
              std::optional<NamespaceId> namespace_id = {})
      : services_(services),
        writer_(std::move(writer)),
        namespace_id_(namespace_id),
        own_(services.own_namespace.get_memory().get_state()) {}

  /// With `reads_retired_log`, it also loads a dropped member's log, if that is not collected yet.
  Task<Status> load_namespace(bool reads_retired_log = false) {
    CO_RETURN_IF_ERROR(services_.own_namespace.get_live_commit_queue());
    const Status status = co_await try_load(reads_retired_log);
    if (!status && status.error().is_transient()) co_return status;
    load_status_ = status;
    CO_ASSIGN_OR_RETURN(incoming_handovers_,
                        co_await load_incoming_handovers(services_.pool, writer_,
                                                         services_.follower.get_own_name()));
    co_return Status();
  }

  [[nodiscard]] const std::string& get_name() const { return writer_; }

  /// Why the writer's namespace is unreadable.
  [[nodiscard]] const Status& get_load_status() const { return load_status_; }

  /// False if the member is dropped, or if a read has found its namespace damaged.
  [[nodiscard]] bool is_intact() const {
    return !is_dropped_ && load_status_ && !has_damaged_refs_;
  }

  /// True if the member's followers can have a ref of `version` about which its own state tells
  /// nothing, such as one of its earlier namespace or of another writer.
  [[nodiscard]] bool lacks_version(const std::string& table, const Version& version) const {
    return !is_intact() ||
           (version.origin != head_.namespace_id && !stored_.summary.has_seen(table, version));
  }

  /// Returns the `tables` of which this member has seen such a version. Omits those in which the
  /// member already relays this one's drops.
  [[nodiscard]] std::vector<std::string> select_incomplete_tables(
      std::vector<std::string> tables) const {
    const TableFilter followed_tables = make_filters()[services_.follower.get_own_name()];
    std::erase_if(tables, std::bind_front(&TableFilter::matches_table, &followed_tables));
    std::erase_if(tables, [&](const std::string& table) {
      return std::ranges::none_of(own_.summary.list_versions(table), [&](const auto& entry) {
        return lacks_version(table, entry.version);
      });
    });
    return tables;
  }

  /// True if the member has yet to apply some of the retired log of `source`. Without such a log:
  /// if it lacks a version that this member has of that writer's `table`.
  [[nodiscard]] bool is_behind(const WriterState& source, const TableWriters& writers,
                               const std::string& table) const {
    const FollowCursor* cursor = head_.find_cursor(source.head_.namespace_id);
    if (cursor != nullptr && source.is_dropped_ && source.load_status_ && !source.has_damaged_refs_)
      return cursor->sequence < source.head_.get_sequence();
    return std::ranges::any_of(own_.summary.list_versions(table), [&](const auto& entry) {
      return writers.get_writer(table, entry.version.origin) == source.writer_ &&
             source.lacks_version(table, entry.version) &&
             !stored_.summary.has_seen(table, entry.version);
    });
  }

  /// Fails transiently if the member is live, and has yet to commit versions of `tables` that
  /// `dropping` has from a dropped member. Its stored state then omits parts that it shows.
  [[nodiscard]] Status check_retired_sources(const NamespaceSummary& dropping,
                                             const std::vector<std::string>& tables) const {
    const auto pool_state = services_.pool.get_cached_state();
    for (const FollowCursor& cursor : head_.cursors) {
      const Registration* source = pool_state->find_registration(cursor.source);
      const auto is_pending = [&](const std::string& table) {
        return dropping.get_seen_sequence(table, cursor.source) >
               std::max(cursor.sequence, stored_.summary.get_seen_sequence(table, cursor.source));
      };
      if (has_live_lease_ && load_status_ && source != nullptr && source->is_dropped &&
          std::ranges::any_of(tables, is_pending)) {
        return make_error(ErrorCode::overloaded,
                          "member={} has not committed its replicas from the dropped member={} yet",
                          writer_, source->name);
      }
    }
    return {};
  }

  /// The converse of select_incomplete_tables(): returns the `tables` in which the member has seen
  /// a version that this one has not, and that `old_writer` does not write.
  [[nodiscard]] std::vector<std::string> select_unseen_tables(std::vector<std::string> tables,
                                                              const std::string& old_writer) const {
    std::erase_if(tables, [&](const std::string& table) {
      return std::ranges::all_of(stored_.summary.list_versions(table), [&](const auto& entry) {
        return own_.summary.has_seen(table, entry.version) ||
               is_written_by(stored_.summary, table, entry.version.origin, old_writer);
      });
    });
    return tables;
  }

  /// Removes the `tables` of which the member may have parts without following this one for them.
  void remove_retained_tables(std::set<std::string>& tables) const {
    const TableFilter followed_tables = make_filters()[services_.follower.get_own_name()];
    std::erase_if(tables, [&](const std::string& table) {
      return !load_status_ ||
             (stored_.refs.get_tables().contains(table) && !followed_tables.matches_table(table));
    });
  }

  /// What the two members know together.
  [[nodiscard]] NamespaceSummary merge_summaries() const {
    SummaryRecords known = select_handover_records(own_.summary, {});
    known.handovers.append_range(incoming_handovers_);
    return merge_handover_records(stored_.summary, known);
  }

  /// Without `includes_empty_tables`, those that have parts.
  [[nodiscard]] std::vector<std::string> list_tables(bool includes_empty_tables = false) const {
    const NamespaceSummary summary = merge_summaries();
    const TableWriters writers(summary, services_.pool.get_cached_state(), writer_);
    std::vector<std::string> tables;
    for (const std::string& table : summary.get_version_vectors() | std::views::keys) {
      if (!is_hidden_table(table) && writers.get_writers(table).contains(writer_) &&
          (includes_empty_tables || get_refs(table).get_tables().contains(table))) {
        tables.push_back(table);
      }
    }
    return tables;
  }

  /// Returns the refs of which the member is the writer. Each selector names a table.
  Task<Result<std::vector<NamedRef>>> read_refs(std::vector<PartSelector> selectors) const {
    std::vector<NamedRef> refs;
    for (const LayeredRefs* source : {&stored_.refs, &own_.refs}) {
      const auto read_source = [&](RefReader& reader) -> Result<std::vector<NamedRef>> {
        std::vector<NamedRef> found;
        for (const auto& [table, part] : selectors) {
          if (&get_refs(table) != source) continue;
          if (part.empty()) found.append_range(reader.list_refs(table));
          for (const Ref& ref : reader.get_refs(table, part)) found.push_back({table, part, ref});
        }
        return found;
      };
      CO_ASSIGN_OR_RETURN(
          const auto found,
          co_await read_with_nodes(*source, make_lookup_options(services_.runtime), read_source));
      refs.append_range(found);
    }
    const NamespaceSummary summary = merge_summaries();
    const TableWriters writers(summary, services_.pool.get_cached_state(), writer_);
    std::erase_if(refs, [&](const NamedRef& named) {
      return writers.get_writer(named.table, named.ref.version.origin) != writer_;
    });
    co_return refs;
  }

  Task<Result<std::set<std::string>>> read_table_ids(std::string table) const {
    CO_ASSIGN_OR_RETURN(const auto refs, co_await read_refs({{.table = table}}));
    std::set<std::string> ids;
    for (const NamedRef& named : refs) {
      TableIdentity identity =
          services_.parse_table_id(table, make_part_info(named.part, named.ref));
      if (identity.is_definition) ids.insert(std::move(identity.id));
    }
    co_return ids;
  }

  /// The members whose tables the writer has yet to accept.
  [[nodiscard]] std::set<std::string> list_unaccepted_writers() const {
    const HandoverSet handovers = merge_summaries().get_handover_set();
    std::set<std::string> writers;
    for (const Handover& handover : handovers.list_unaccepted(writer_)) {
      for (const Handover& prerequisite : handovers.list_prerequisites(handover))
        writers.insert(prerequisite.old_writer);
    }
    return writers;
  }

  /// Omits the tables in which the writer replicates this member's drops without a promotion.
  Task<Result<std::vector<NamedRef>>> list_dropped_refs(std::vector<std::string> tables) const {
    const TableFilter followed_tables = make_filters()[services_.follower.get_own_name()];
    std::erase_if(tables, std::bind_front(&TableFilter::matches_table, &followed_tables));
    auto refs =
        co_await list_dropped_replicas(stored_, own_, std::move(tables), {RequestClass::metadata});
    if (refs)
      refs = co_await select_last_refs(stored_, own_.summary, get_writers(), *std::move(refs));
    if (refs) co_return refs;
    const Status status = co_await classify_read_error(refs.error());
    if (status.error().is_transient()) co_return std::unexpected(status.error());
    // A damaged writer must be replaceable.
    has_damaged_refs_ = true;
    co_return std::vector<NamedRef>();
  }

  /// The converse: returns this member's parts whose replicas the writer has dropped. Omits those
  /// that `old_writer` writes, which are obsolete.
  Task<Result<std::vector<NamedRef>>> list_endangered_refs(std::vector<std::string> tables,
                                                           std::string old_writer) const {
    const NamespaceSummary summary = merge_summaries();
    const TableWriters writers(summary, services_.pool.get_cached_state(), writer_);
    std::erase_if(tables,
                  [&](const std::string& table) { return writers.get_writers(table).size() == 1; });
    auto refs =
        co_await list_dropped_replicas(own_, stored_, std::move(tables), {RequestClass::metadata});
    if (!refs) {
      const Status status = co_await classify_read_error(refs.error());
      if (status.error().is_transient()) co_return std::unexpected(status.error());
      co_return std::vector<NamedRef>();
    }
    std::erase_if(*refs, [&](const NamedRef& named) {
      return is_written_by(summary, named.table, named.ref.version.origin, old_writer);
    });
    co_return co_await select_last_refs(own_, stored_.summary, writers, *std::move(refs));
  }

  /// Returns the member's parts that this one has never had, and whose replicas `dropping` has
  /// dropped. Omits those that `old_writer` writes, and those that this member has relinked.
  Task<Result<std::vector<NamedRef>>> list_refs_dropped_by(const WriterState& dropping,
                                                           std::vector<std::string> tables,
                                                           std::string old_writer) const {
    const NamespaceSummary& summary = dropping.stored_.summary;
    if (dropping.is_intact()) CO_RETURN_IF_ERROR(check_retired_sources(summary, tables));
    auto refs = co_await list_dropped_replicas(stored_, dropping.stored_, std::move(tables),
                                               {RequestClass::metadata});
    if (refs) {
      std::erase_if(*refs, [&](const NamedRef& named) {
        return own_.summary.has_seen(named.table, named.ref.version) ||
               is_written_by(summary, named.table, named.ref.version.origin, old_writer);
      });
      refs = co_await select_last_refs(stored_, summary, get_writers(), *std::move(refs));
    }
    if (refs) refs = co_await select_last_refs(own_, summary, get_writers(), *std::move(refs));
    if (refs) co_return refs;
    const Status status = co_await classify_read_error(refs.error());
    if (status.error().is_transient()) co_return std::unexpected(status.error());
    co_return std::vector<NamedRef>();
  }

  /// Removes the `refs` that the writer has only because it lags: a direct or indirect source has
  /// dropped them, or the member that has taken over from such a source.
  Task<Status> remove_obsolete_refs(std::vector<NamedRef>& refs) const {
    const NamespaceSummary summary = merge_summaries();
    std::map<std::string, std::set<std::string>> tables_by_source;
    std::deque<std::string> pending_sources;
    const auto add_source = [&](const std::string& source, const std::string& table) {
      if (source != writer_ && tables_by_source[source].insert(table).second &&
          !std::ranges::contains(pending_sources, source))
        pending_sources.push_back(source);
    };
    const auto add_sources = [&](const SourceFilters& filters, std::span<const NamedRef> followed) {
      const TableWriters writers(summary, services_.pool.get_cached_state(), writer_);
      for (const auto& [table, part, ref] : followed) {
        for (const auto& [source, filter] : filters) {
          if (!filter.matches_table(table)) continue;
          add_source(source, table);
          if (source == writers.get_origin_name(ref.version.origin))
            add_source(writers.get_writer(table, ref.version.origin), table);
        }
      }
    };
    const auto select_refs = [&](const std::string& source) {
      std::vector<NamedRef> selected = refs;
      std::erase_if(selected, [&](const NamedRef& named) {
        return !tables_by_source[source].contains(named.table);
      });
      return selected;
    };
    add_sources(make_filters(), refs);
    while (!refs.empty() && !pending_sources.empty()) {
      WriterState source(services_, pending_sources.front());
      pending_sources.pop_front();
      const bool is_own = source.writer_ == services_.follower.get_own_name();
      if (!is_own) CO_RETURN_IF_ERROR(co_await source.load_namespace());
      CO_RETURN_IF_ERROR(co_await source.remove_dropped_refs(select_refs(source.writer_), refs));
      add_sources(is_own ? services_.follower.get_table_writers().make_stored_filters()
                         : source.make_filters(),
                  select_refs(source.writer_));
    }
    // The member also finishes the retired logs for which it has a cursor.
    const auto pool_state = services_.pool.get_cached_state();
    for (const FollowCursor& cursor : head_.cursors) {
      const Registration* source = pool_state->find_registration(cursor.source);
      if (refs.empty() || source == nullptr || !source->is_dropped) continue;
      WriterState retired(services_, source->name, cursor.source);
      CO_RETURN_IF_ERROR(co_await retired.load_namespace(/*reads_retired_log=*/true));
      CO_RETURN_IF_ERROR(co_await retired.remove_dropped_refs(select_refs(source->name), refs));
    }
    co_return Status();
  }

  /// Removes from `refs` the `candidates` that the member has dropped.
  Task<Status> remove_dropped_refs(std::vector<NamedRef> candidates,
                                   std::vector<NamedRef>& refs) const {
    const NamespaceState& current = writer_ == services_.follower.get_own_name() ? own_ : stored_;
    std::vector<NamedRef> dropped_refs;
    const auto read_dropped_refs = [&](RefReader& reader) {
      dropped_refs = candidates;
      std::erase_if(dropped_refs, [&](const NamedRef& named) {
        return !current.summary.has_seen(named.table, named.ref.version) ||
               reader.find_version(named);
      });
      return Status();
    };
    CO_RETURN_IF_ERROR(co_await read_with_nodes(
        current.refs, make_lookup_options(services_.runtime), read_dropped_refs));
    const auto index = index_refs(dropped_refs);
    std::erase_if(refs, [&](const NamedRef& named) {
      return index.contains({named.table, named.part, named.ref.version});
    });
    co_return Status();
  }

  [[nodiscard]] SourceFilters make_filters() const { return get_writers().make_stored_filters(); }

 private:
  [[nodiscard]] TableWriters get_writers() const {
    return {stored_.summary, services_.pool.get_cached_state(), writer_};
  }

  /// True if, according to `summary`, `old_writer` or its successor writes the refs of `origin`.
  [[nodiscard]] bool is_written_by(const NamespaceSummary& summary, const std::string& table,
                                   NamespaceId origin, const std::string& old_writer) const {
    const TableWriters writers(summary, services_.pool.get_cached_state(), writer_);
    // A concurrent promotion can have moved the table since the plan.
    const std::string* successor = summary.get_handover_set().find_successor(table, old_writer);
    return writers.get_writer(table, origin) == (successor != nullptr ? *successor : old_writer);
  }

  /// Always fails. A missing object is a transient error only if the writer has since replaced it.
  Task<Status> classify_read_error(Error error) const {
    if (error.is_transient()) co_return std::unexpected(error);
    Pool& pool = services_.pool;
    CO_ASSIGN_OR_RETURN(const EffectiveHead current,
                        co_await read_head(pool, head_.namespace_id, pool.make_request_options()));
    const bool is_unchanged = current.get_presumed_head().get_log_keys() == head_.get_log_keys();
    co_return std::unexpected(is_unchanged ? error : make_node_error_transient(error));
  }

  Task<Status> try_load(bool reads_retired_log) {
    Pool& pool = services_.pool;
    const RequestOptions options = pool.make_request_options();
    CO_ASSIGN_OR_RETURN(const PoolState pool_state, co_await pool.read_state(options));
    const Registration* registration = namespace_id_ ? pool_state.find_registration(*namespace_id_)
                                                     : pool_state.find_registration(writer_);
    is_dropped_ = registration == nullptr;
    if (registration == nullptr) co_return Status();
    CO_ASSIGN_OR_RETURN(const EffectiveHead current,
                        co_await read_head(pool, registration->namespace_id, options));
    is_dropped_ = current.head.state == HeadState::retired;
    if (is_dropped_ && !reads_retired_log) co_return Status();
    has_live_lease_ = current.has_live_lease();
    head_ = current.get_presumed_head();
    auto state = co_await load_state(std::make_shared<NodeCache>(pool), head_, options);
    if (!state) co_return co_await classify_read_error(state.error());
    stored_ = *std::move(state);
    co_return Status();
  }

  [[nodiscard]] const LayeredRefs& get_refs(const std::string& table) const {
    return stored_.summary.get_version_vectors().contains(table) ? stored_.refs : own_.refs;
  }

  const CatalogServices& services_;
  std::string writer_;
  /// Without it, the newest namespace of `writer_` is loaded.
  std::optional<NamespaceId> namespace_id_;
  const NamespaceState& own_;
  Head head_;
  Status load_status_;
  bool is_dropped_ = false;
  bool has_live_lease_ = false;
  mutable bool has_damaged_refs_ = false;
  NamespaceState stored_;
  std::vector<Handover> incoming_handovers_;
};

/// Returns those of `tables`, which is sorted, that both this member and the old writer define.
Task<Result<std::set<std::string>>> list_conflicting_tables(const CatalogServices& services,
                                                            const WriterState& old_state,
                                                            std::vector<std::string> tables) {
  const WriterState own_state(services, services.follower.get_own_name());
  std::set<std::string> conflicting_tables;
  for (const std::string& table : own_state.list_tables()) {
    if (services.parse_table_id == nullptr || !std::ranges::binary_search(tables, table)) continue;
    CO_ASSIGN_OR_RETURN(const auto own_ids, co_await own_state.read_table_ids(table));
    CO_ASSIGN_OR_RETURN(const auto old_ids, co_await old_state.read_table_ids(table));
    // Equal IDs conflict too: two members that each restored one table have written it separately.
    if (!own_ids.empty() && !old_ids.empty()) conflicting_tables.insert(table);
  }
  co_return conflicting_tables;
}

struct DroppedPart {
  std::string part;
  std::string dropping_member;
  /// A member that still has the part, and would replicate the drop.
  std::string holder;
};

/// By table.
using DroppedParts = std::map<std::string, DroppedPart>;

/// Calls `visit` with the stored state of each other member, several at a time.
Task<Status> visit_other_members(const CatalogServices& services,
                                 std::function<Task<Status>(const WriterState&)> visit) {
  constexpr std::size_t kMaxConcurrency = 4;
  const auto pool_state = services.pool.get_cached_state();
  const auto visit_member = [&](std::size_t index) -> Task<Status> {
    const std::string& name = pool_state->registrations[index].name;
    if (name == services.follower.get_own_name()) co_return Status();
    WriterState state(services, name);
    CO_RETURN_IF_ERROR(co_await state.load_namespace());
    co_return co_await visit(state);
  };
  co_return co_await run_in_parallel(services.runtime, pool_state->registrations.size(),
                                     kMaxConcurrency, visit_member);
}

/// The chains of follow rules and handovers along which drops propagate. It loads a member's rules
/// when a query first reaches that member.
class FollowGraph {
 public:
  explicit FollowGraph(const CatalogServices& services) : services_(services) {
    filters_[services.follower.get_own_name()] =
        services.follower.get_table_writers().make_stored_filters();
  }

  void add_member(const WriterState& member) {
    filters_.try_emplace(member.get_name(), member.make_filters());
  }

  /// True if a chain brings the changes of `source` in `table` to `follower`.
  Task<Result<bool>> is_source_followed(std::string follower, std::string source,
                                        std::string table) {
    std::vector<std::string> members{std::move(follower)};
    for (std::size_t index = 0; index < members.size(); ++index) {
      if (!filters_.contains(members[index])) {
        WriterState state(services_, members[index]);
        CO_RETURN_IF_ERROR(co_await state.load_namespace());
        add_member(state);
      }
      for (const auto& [member, filter] : filters_.at(members[index])) {
        if (!filter.matches_table(table) || std::ranges::contains(members, member)) continue;
        if (member == source) co_return true;
        members.push_back(member);
      }
    }
    co_return false;
  }

  /// Returns the `tables` that `follower` gets from `relay`, directly or not, and for which it has
  /// no rule for `dropping`.
  Task<Result<std::vector<std::string>>> select_relayed_tables(const WriterState& follower,
                                                               std::string relay,
                                                               std::string dropping,
                                                               std::vector<std::string> tables) {
    add_member(follower);
    const TableFilter followed_tables = follower.make_filters()[dropping];
    std::vector<std::string> relayed_tables;
    for (const std::string& table : tables) {
      if (followed_tables.matches_table(table)) continue;
      CO_ASSIGN_OR_RETURN(const bool is_relayed,
                          co_await is_source_followed(follower.get_name(), relay, table));
      if (is_relayed) relayed_tables.push_back(table);
    }
    co_return relayed_tables;
  }

 private:
  const CatalogServices& services_;
  /// By follower.
  std::map<std::string, SourceFilters> filters_;
};

/// Adds to `parts` those `refs` of `holder` that it would keep without a promotion.
Task<Status> add_retained_parts(const CatalogServices& services, const WriterState& holder,
                                std::vector<NamedRef> refs, std::string dropping_member,
                                DroppedParts& parts) {
  CO_RETURN_IF_ERROR(co_await holder.remove_obsolete_refs(refs));
  if (refs.empty()) co_return Status();
  // It may have dropped them itself since `holder` was loaded.
  WriterState current(services, holder.get_name());
  CO_RETURN_IF_ERROR(co_await current.load_namespace());
  CO_RETURN_IF_ERROR(co_await current.remove_dropped_refs(refs, refs));
  for (const NamedRef& named : refs)
    parts.try_emplace(named.table, named.part, dropping_member, holder.get_name());
  co_return Status();
}

/// As find_dropped_parts(), for the parts that only the direct or indirect followers of `writer`
/// can show: see WriterState::lacks_version().
Task<Result<DroppedParts>> find_parts_of_followers(const CatalogServices& services,
                                                   std::string writer,
                                                   std::vector<std::string> tables) {
  DroppedParts parts;
  if (tables.empty()) co_return parts;
  const std::string& own_name = services.follower.get_own_name();
  WriterState source(services, writer);
  CO_RETURN_IF_ERROR(co_await source.load_namespace(/*reads_retired_log=*/true));
  CO_ASSIGN_OR_RETURN(const auto logged_refs, co_await source.list_dropped_refs(tables));
  const NamespaceSummary summary = source.merge_summaries();
  const TableWriters writers(summary, services.pool.get_cached_state(), writer);
  FollowGraph graph(services);
  const auto compare_follower = [&](const WriterState& follower) -> Task<Status> {
    if (follower.get_name() == writer) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto followed_tables,
                        co_await graph.select_relayed_tables(follower, writer, own_name, tables));
    if (source.is_intact())
      CO_RETURN_IF_ERROR(follower.check_retired_sources(
          services.own_namespace.get_memory().get_state().summary, followed_tables));
    std::vector<NamedRef> refs = logged_refs;
    CO_RETURN_IF_ERROR(co_await follower.remove_dropped_refs(refs, refs));
    CO_ASSIGN_OR_RETURN(const auto kept, co_await follower.list_dropped_refs(followed_tables));
    // The replicas of a follower that is behind a dropped or damaged writer may be obsolete.
    std::ranges::copy_if(kept, std::back_inserter(refs), [&](const NamedRef& named) {
      return source.is_intact() || !follower.is_behind(source, writers, named.table) ||
             writers.get_writer(named.table, named.ref.version.origin) == follower.get_name();
    });
    std::erase_if(refs, [&](const NamedRef& named) {
      return !std::ranges::binary_search(followed_tables, named.table) ||
             !source.lacks_version(named.table, named.ref.version);
    });
    co_return co_await add_retained_parts(services, follower, std::move(refs), own_name, parts);
  };
  CO_RETURN_IF_ERROR(co_await visit_other_members(services, compare_follower));
  co_return parts;
}

/// As find_dropped_parts(), for the parts that this member, or one of its direct or indirect
/// followers, would drop once this member applies the log of `writer`.
Task<Result<DroppedParts>> find_parts_dropped_by(const CatalogServices& services,
                                                 const WriterState& writer, std::string old_writer,
                                                 std::vector<std::string> tables) {
  const std::string& name = writer.get_name();
  const TableFilter followed_tables =
      services.follower.get_table_writers().make_stored_filters()[name];
  std::erase_if(tables, std::bind_front(&TableFilter::matches_table, &followed_tables));
  DroppedParts parts;
  if (tables.empty()) co_return parts;
  WriterState retired(services, name);
  if (!writer.is_intact())
    CO_RETURN_IF_ERROR(co_await retired.load_namespace(/*reads_retired_log=*/true));
  const WriterState& source = writer.is_intact() ? writer : retired;
  WriterState own(services, services.follower.get_own_name());

  // The followers come first, because this member can see further versions meanwhile.
  const std::vector<std::string> unseen_tables = source.select_unseen_tables(tables, old_writer);
  FollowGraph graph(services);
  const auto compare_follower = [&](const WriterState& follower) -> Task<Status> {
    if (follower.get_name() == name) co_return Status();
    CO_ASSIGN_OR_RETURN(
        const auto relayed_tables,
        co_await graph.select_relayed_tables(follower, own.get_name(), name, unseen_tables));
    CO_ASSIGN_OR_RETURN(auto refs,
                        co_await follower.list_refs_dropped_by(source, relayed_tables, old_writer));
    co_return co_await add_retained_parts(services, follower, std::move(refs), name, parts);
  };
  if (!unseen_tables.empty())
    CO_RETURN_IF_ERROR(co_await visit_other_members(services, compare_follower));

  CO_ASSIGN_OR_RETURN(auto refs, co_await source.list_endangered_refs(tables, old_writer));
  if (refs.empty()) co_return parts;
  CO_RETURN_IF_ERROR(co_await own.load_namespace());
  CO_RETURN_IF_ERROR(co_await own.remove_obsolete_refs(refs));
  for (const NamedRef& named : refs)
    parts.try_emplace(named.table, named.part, name, own.get_name());
  co_return parts;
}

/// Returns the matching tables that only this member has written, and that it has dropped. Omits
/// those whose replicas another member has retained, because it would replicate the drops.
Task<Result<std::set<std::string>>> list_reusable_names(const CatalogServices& services,
                                                        std::string table_pattern) {
  const NamespaceState& own = services.own_namespace.get_memory().get_state();
  std::set<std::string> tables;
  for (const std::string& table : own.summary.get_version_vectors() | std::views::keys) {
    if (!own.refs.get_tables().contains(table) &&
        Handover{.table_pattern = table_pattern}.covers_table(table) &&
        services.follower.get_table_writers().get_writers(table) ==
            std::set{services.follower.get_own_name()})
      tables.insert(table);
  }
  if (tables.empty()) co_return tables;
  const auto remove_retained_tables = [&](const WriterState& member) -> Task<Status> {
    member.remove_retained_tables(tables);
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await visit_other_members(services, remove_retained_tables));
  co_return tables;
}

/// Returns the parts that a promotion of `tables`, which is sorted, would remove from every member.
Task<Result<DroppedParts>> find_dropped_parts(const CatalogServices& services,
                                              const WriterState& old_state, std::string old_writer,
                                              std::vector<std::string> tables) {
  std::set<std::string> writers = old_state.list_unaccepted_writers();
  writers.insert(old_writer);
  writers.erase(services.follower.get_own_name());
  DroppedParts parts;
  if (!services.runtime.is_enforced(SafetyRule::promotion_needs_all_replicas)) co_return parts;
  for (const std::string& writer : writers) {
    WriterState state(services, writer);
    if (writer != old_writer) CO_RETURN_IF_ERROR(co_await state.load_namespace());
    const WriterState& first_state = writer == old_writer ? old_state : state;
    CO_ASSIGN_OR_RETURN(const auto candidates, co_await first_state.list_dropped_refs(tables));
    CO_ASSIGN_OR_RETURN(
        auto found, co_await find_parts_of_followers(services, writer,
                                                     first_state.select_incomplete_tables(tables)));
    parts.merge(found);
    CO_ASSIGN_OR_RETURN(found,
                        co_await find_parts_dropped_by(services, first_state, old_writer, tables));
    parts.merge(found);
    if (candidates.empty()) continue;
    // This member may have replicated a drop that the writer committed after the first load.
    CO_RETURN_IF_ERROR(co_await state.load_namespace());
    CO_ASSIGN_OR_RETURN(auto refs, co_await state.list_dropped_refs(tables));
    CO_RETURN_IF_ERROR(co_await state.remove_obsolete_refs(refs));
    const auto candidate_index = index_refs(candidates);
    for (const auto& [table, part, ref] : refs) {
      // A writer whose head was restored has parts that it had dropped itself.
      CO_RETURN_IF_ERROR(services.follower.get_table_availability(table, TableUse::write));
      if (candidate_index.contains({table, part, ref.version}))
        parts.try_emplace(table, part, services.follower.get_own_name(), old_writer);
    }
  }
  co_return parts;
}

/// Returns the tables that would move, or fails as the promotion would.
Task<Result<Promotion>> preview_promotion(const CatalogServices& services, std::string old_writer,
                                          PromotionOptions options) {
  WriterState old_state(services, old_writer);
  CO_RETURN_IF_ERROR(co_await old_state.load_namespace());
  const NamespaceSummary summary = old_state.merge_summaries();
  const HandoverRequest request{.old_writer = old_writer,
                                .new_writer = services.follower.get_own_name(),
                                .options = options,
                                .known = select_handover_records(summary, options)};
  const auto pool_state = services.pool.get_cached_state();
  CO_RETURN_IF_ERROR(check_old_writer_known(request, *pool_state));
  const auto handovers = plan_handover(request, summary, pool_state, 1);
  // A damaged writer may have tables that this member does not know.
  if (const Status& status = old_state.get_load_status(); !handovers && !status) {
    co_return make_error(status.error().code, "the tables of member={} are unknown: {}", old_writer,
                         status.error().message);
  }
  CO_RETURN_IF_ERROR(handovers);
  const auto is_uncovered = [&](const std::string& table) {
    return std::ranges::none_of(*handovers, [&](const Handover& handover) {
      return handover.old_writer == old_writer && handover.covers_table(table);
    });
  };
  Promotion promotion{.tables = old_state.list_tables()};
  std::erase_if(promotion.tables, is_uncovered);
  // A follower can have parts of a table of which this member has dropped every replica.
  std::vector<std::string> covered_tables = old_state.list_tables(/*includes_empty_tables=*/true);
  std::erase_if(covered_tables, is_uncovered);
  CO_ASSIGN_OR_RETURN(
      const auto dropped_parts,
      co_await find_dropped_parts(services, old_state, old_writer, std::move(covered_tables)));
  if (!dropped_parts.empty()) {
    const auto& [table, dropped] = *dropped_parts.begin();
    const auto& [part, dropping_member, holder] = dropped;
    co_return make_error(ErrorCode::conflict,
                         "member={4} has dropped its replica of table={2} part={3}, which "
                         "member={1} still has; relink the part on {0}, drop it on {1}, or promote "
                         "another member",
                         request.new_writer, holder, table, part, dropping_member);
  }
  CO_ASSIGN_OR_RETURN(const auto conflicting_tables,
                      co_await list_conflicting_tables(services, old_state, promotion.tables));
  if (conflicting_tables.empty()) co_return promotion;
  co_return make_error(
      ErrorCode::conflict,
      "member={0} and member={1} each have a ClickHouse table={2}; rename it on {0} first",
      request.new_writer, old_writer, *conflicting_tables.begin());
}

Task<Result<std::shared_ptr<const PartReader>>> open_writer_part(const PartServices& services,
                                                                 NamedRef named) {
  // The writer may have replaced or repacked the part since, and a retry then finds the new one.
  const auto report_missing_blob = [](ManifestId, Error error) -> Task<Result<LoadedManifest>> {
    co_return std::unexpected(make_node_error_transient(std::move(error)));
  };
  const auto manifest = co_await services.blobs.load_manifest(named.ref.manifest);
  if (!manifest) co_return std::unexpected(make_node_error_transient(manifest.error()));
  co_return make_part_reader(services, named.table, make_part_info(named.part, named.ref),
                             {named.ref.manifest, *manifest}, report_missing_blob);
}

}  // namespace

Task<Result<Promotion>> promote_member(Services& services, std::string old_writer,
                                       PromotionOptions options) {
  const CatalogServices& catalog = *services.request_services;
  Result<Promotion> preview = co_await preview_promotion(catalog, old_writer, options);
  if (options.is_dry_run || !preview) co_return preview;
  if (!options.is_failback) {
    CO_ASSIGN_OR_RETURN(auto names, co_await list_reusable_names(catalog, options.table_pattern));
    options.included_tables.merge(names);
  }
  co_return co_await services.promoter.promote({.old_writer = old_writer, .options = options});
}

Task<Result<FailoverPlan>> plan_failover(Services& services, Member& member, FailoverEngine* engine,
                                         std::string old_writer) {
  const CatalogServices& catalog = *services.request_services;
  PromotionOptions options;
  WriterState old_state(catalog, old_writer);
  CO_RETURN_IF_ERROR(co_await old_state.load_namespace());
  const std::vector<std::string> tables = old_state.list_tables();
  CO_ASSIGN_OR_RETURN(options.excluded_tables,
                      co_await list_conflicting_tables(catalog, old_state, tables));
  std::vector<std::string> checked_tables = old_state.list_tables(/*includes_empty_tables=*/true);
  auto dropped_parts = co_await find_dropped_parts(catalog, old_state, old_writer, checked_tables);
  const Status deferral_status = dropped_parts.transform([](const DroppedParts&) {});
  if (!dropped_parts) {
    // Only the check of these tables reads every member.
    options.excluded_tables.insert_range(old_state.select_incomplete_tables(checked_tables));
    options.excluded_tables.insert_range(
        old_state.select_unseen_tables(checked_tables, old_writer));
    const auto is_excluded = [&](const std::string& table) {
      return options.excluded_tables.contains(table);
    };
    if (std::erase_if(checked_tables, is_excluded) == 0 || std::ranges::all_of(tables, is_excluded))
      co_return std::unexpected(dropped_parts.error());
    dropped_parts = co_await find_dropped_parts(catalog, old_state, old_writer, checked_tables);
    CO_RETURN_IF_ERROR(dropped_parts);
  }
  options.excluded_tables.insert_range(*dropped_parts | std::views::keys);
  if (engine != nullptr) {
    CO_ASSIGN_OR_RETURN(options,
                        co_await engine->plan_failover(member, std::move(old_writer), options));
  }
  // An unreadable third member must not prevent a failover.
  if (auto names = co_await list_reusable_names(catalog, options.table_pattern))
    options.included_tables.merge(*names);
  co_return FailoverPlan{std::move(options), deferral_status};
}

Task<Result<std::vector<WriterPart>>> list_writer_parts(const PartServices& services,
                                                        std::string writer,
                                                        std::vector<PartSelector> selectors) {
  WriterState state(services, std::move(writer));
  CO_RETURN_IF_ERROR(co_await state.load_namespace());
  std::vector<PartSelector> expanded_selectors;
  for (const std::string& table : state.list_tables()) {
    for (const PartSelector& selector : selectors) {
      if (selector.table.empty() || selector.table == table)
        expanded_selectors.push_back({table, selector.part});
    }
  }
  CO_ASSIGN_OR_RETURN(const auto refs, co_await state.read_refs(std::move(expanded_selectors)));
  std::vector<WriterPart> parts;
  for (const NamedRef& named : refs) {
    parts.push_back({named.table, make_part_info(named.part, named.ref), [&services, named] {
                       return services.runtime.call(open_writer_part(services, named));
                     }});
  }
  co_return parts;
}

}  // namespace blobpool
