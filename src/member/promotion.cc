#include "member/promotion.h"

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

  /// Fails transiently if the member is live, and has yet to commit versions of `tables` that this
  /// one has from a dropped member. Its stored state then omits parts that it shows.
  [[nodiscard]] Status check_retired_sources(const std::vector<std::string>& tables) const {
    const auto pool_state = services_.pool.get_cached_state();
    for (const FollowCursor& cursor : head_.cursors) {
      const Registration* source = pool_state->find_registration(cursor.source);
      const auto is_pending = [&](const std::string& table) {
        return own_.summary.get_seen_sequence(table, cursor.source) >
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

  /// Returns the `tables` that the member follows from `source`, but not yet from this one.
  [[nodiscard]] std::vector<std::string> select_followed_tables(
      const std::string& source, std::vector<std::string> tables) const {
    SourceFilters filters = make_filters();
    std::erase_if(tables, [&](const std::string& table) {
      return !filters[source].matches_table(table) ||
             filters[services_.follower.get_own_name()].matches_table(table);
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
    const TableFilter followed_tables =
        services_.follower.get_table_writers().make_stored_filters()[writer_];
    const NamespaceSummary summary = merge_summaries();
    const TableWriters writers(summary, services_.pool.get_cached_state(), writer_);
    std::erase_if(tables, [&](const std::string& table) {
      return followed_tables.matches_table(table) || writers.get_writers(table).size() == 1;
    });
    auto refs =
        co_await list_dropped_replicas(own_, stored_, std::move(tables), {RequestClass::metadata});
    if (!refs) {
      const Status status = co_await classify_read_error(refs.error());
      if (status.error().is_transient()) co_return std::unexpected(status.error());
      co_return std::vector<NamedRef>();
    }
    std::erase_if(*refs, [&](const NamedRef& named) {
      // A concurrent promotion can have moved the table since the plan.
      const std::string* successor =
          summary.get_handover_set().find_successor(named.table, old_writer);
      return writers.get_writer(named.table, named.ref.version.origin) ==
             (successor != nullptr ? *successor : old_writer);
    });
    co_return co_await select_last_refs(own_, stored_.summary, writers, *std::move(refs));
  }

  /// Returns the member's own parts of `table` whose replicas `other` has dropped.
  Task<Result<std::vector<NamedRef>>> list_refs_dropped_by(const WriterState& other,
                                                           std::string table) const {
    const NamespaceState& dropping =
        other.writer_ == services_.follower.get_own_name() ? own_ : other.stored_;
    auto refs =
        co_await list_dropped_replicas(stored_, dropping, {table}, {RequestClass::metadata});
    if (refs) {
      std::erase_if(*refs, [&](const NamedRef& named) {
        return get_writers().get_writer(table, named.ref.version.origin) != writer_;
      });
      refs = co_await select_last_refs(stored_, dropping.summary, get_writers(), *std::move(refs));
    }
    if (refs) co_return refs;
    const Status status = co_await classify_read_error(refs.error());
    if (status.error().is_transient()) co_return std::unexpected(status.error());
    co_return std::vector<NamedRef>();
  }

  /// Removes the `refs` that the writer has only because it lags: one of its sources has dropped
  /// them, or the member that has taken over from that source.
  Task<Status> remove_obsolete_refs(std::vector<NamedRef>& refs) const {
    const SourceFilters filters = make_filters();
    const NamespaceSummary summary = merge_summaries();
    std::map<std::string, std::vector<NamedRef>> refs_by_member;
    for (const NamedRef& named : refs) {
      const TableWriters writers(summary, services_.pool.get_cached_state(), writer_);
      const NamespaceId origin = named.ref.version.origin;
      for (const auto& [source, filter] : filters) {
        if (!filter.matches_table(named.table)) continue;
        refs_by_member[source].push_back(named);
        if (source == writers.get_origin_name(origin))
          refs_by_member[writers.get_writer(named.table, origin)].push_back(named);
      }
    }
    refs_by_member.erase(writer_);
    for (const auto& [member, member_refs] : refs_by_member) {
      if (refs.empty()) break;
      WriterState state(services_, member);
      const bool is_own = member == services_.follower.get_own_name();
      if (!is_own) CO_RETURN_IF_ERROR(co_await state.load_namespace());
      CO_RETURN_IF_ERROR(co_await state.remove_dropped_refs(member_refs, refs));
    }
    // The member also finishes the retired logs for which it has a cursor.
    const auto pool_state = services_.pool.get_cached_state();
    for (const FollowCursor& cursor : head_.cursors) {
      const Registration* source = pool_state->find_registration(cursor.source);
      if (refs.empty() || source == nullptr || !source->is_dropped) continue;
      WriterState retired(services_, source->name, cursor.source);
      CO_RETURN_IF_ERROR(co_await retired.load_namespace(/*reads_retired_log=*/true));
      CO_RETURN_IF_ERROR(co_await retired.remove_dropped_refs(refs_by_member[source->name], refs));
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

/// As find_dropped_parts(), for the parts that only the followers of `writer` can show: see
/// WriterState::lacks_version().
Task<Result<DroppedParts>> find_parts_of_followers(const CatalogServices& services,
                                                   std::string writer,
                                                   std::vector<std::string> tables) {
  DroppedParts parts;
  if (tables.empty()) co_return parts;
  WriterState source(services, writer);
  CO_RETURN_IF_ERROR(co_await source.load_namespace(/*reads_retired_log=*/true));
  CO_ASSIGN_OR_RETURN(const auto logged_refs, co_await source.list_dropped_refs(tables));
  const NamespaceSummary summary = source.merge_summaries();
  const TableWriters writers(summary, services.pool.get_cached_state(), writer);
  const auto compare_follower = [&](const WriterState& follower) -> Task<Status> {
    if (follower.get_name() == writer) co_return Status();
    const auto followed_tables = follower.select_followed_tables(writer, tables);
    if (source.is_intact()) CO_RETURN_IF_ERROR(follower.check_retired_sources(followed_tables));
    std::vector<NamedRef> refs = logged_refs;
    CO_RETURN_IF_ERROR(co_await follower.remove_dropped_refs(refs, refs));
    CO_ASSIGN_OR_RETURN(const auto kept, co_await follower.list_dropped_refs(followed_tables));
    // The refs of a follower that is behind a dropped or damaged writer may be obsolete.
    std::ranges::copy_if(kept, std::back_inserter(refs), [&](const NamedRef& named) {
      return source.is_intact() || !follower.is_behind(source, writers, named.table);
    });
    std::erase_if(refs, [&](const NamedRef& named) {
      return !std::ranges::binary_search(followed_tables, named.table) ||
             !source.lacks_version(named.table, named.ref.version);
    });
    CO_RETURN_IF_ERROR(co_await follower.remove_obsolete_refs(refs));
    for (const NamedRef& named : refs)
      parts.try_emplace(named.table, named.part, services.follower.get_own_name(),
                        follower.get_name());
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await visit_other_members(services, compare_follower));
  co_return parts;
}

/// True if a chain of follow rules already brings the changes of `source` in `table` to
/// `follower`.
Task<Result<bool>> is_source_followed(const CatalogServices& services, std::string follower,
                                      std::string source, std::string table) {
  std::vector<std::string> members{std::move(follower)};
  for (std::size_t index = 0; index < members.size(); ++index) {
    WriterState state(services, members[index]);
    CO_RETURN_IF_ERROR(co_await state.load_namespace());
    for (const auto& [member, filter] : state.make_filters()) {
      if (!filter.matches_table(table) || std::ranges::contains(members, member)) continue;
      if (member == source) co_return true;
      members.push_back(member);
    }
  }
  co_return false;
}

/// As find_dropped_parts(), for the parts that this member would drop by applying the log of
/// `writer`.
Task<Result<DroppedParts>> find_own_parts(const CatalogServices& services,
                                          const WriterState& writer, std::string old_writer,
                                          std::vector<std::string> tables) {
  WriterState retired(services, writer.get_name());
  if (!writer.is_intact())
    CO_RETURN_IF_ERROR(co_await retired.load_namespace(/*reads_retired_log=*/true));
  const WriterState& source = writer.is_intact() ? writer : retired;
  CO_ASSIGN_OR_RETURN(auto refs, co_await source.list_endangered_refs(tables, old_writer));
  DroppedParts parts;
  if (refs.empty()) co_return parts;
  WriterState own(services, services.follower.get_own_name());
  CO_RETURN_IF_ERROR(co_await own.load_namespace());
  CO_RETURN_IF_ERROR(co_await own.remove_obsolete_refs(refs));
  for (const NamedRef& named : refs)
    parts.try_emplace(named.table, named.part, writer.get_name(), own.get_name());
  for (const auto& [table, part] : auto(parts)) {
    CO_ASSIGN_OR_RETURN(
        const bool is_followed,
        co_await is_source_followed(services, own.get_name(), writer.get_name(), table));
    if (is_followed) parts.erase(table);
  }
  co_return parts;
}

/// Returns the parts of `table` that its writer `third` would lose once `relay`, which it follows,
/// applies the log of `dropping`.
Task<Result<std::vector<NamedRef>>> list_relayed_drops(const CatalogServices& services,
                                                       const WriterState& third,
                                                       const WriterState& dropping,
                                                       std::string relay, std::string table) {
  const std::string& name = third.get_name();
  CO_ASSIGN_OR_RETURN(auto refs, co_await third.list_refs_dropped_by(dropping, table));
  if (refs.empty()) co_return refs;
  CO_ASSIGN_OR_RETURN(const bool is_relay_followed,
                      co_await is_source_followed(services, name, relay, table));
  CO_ASSIGN_OR_RETURN(const bool are_drops_followed,
                      co_await is_source_followed(services, name, dropping.get_name(), table));
  if (!is_relay_followed || are_drops_followed) co_return std::vector<NamedRef>();
  // It may have dropped them itself since `third` was loaded.
  WriterState current(services, name);
  CO_RETURN_IF_ERROR(co_await current.load_namespace());
  CO_RETURN_IF_ERROR(co_await current.remove_dropped_refs(refs, refs));
  CO_RETURN_IF_ERROR(co_await current.remove_obsolete_refs(refs));
  co_return refs;
}

/// As find_dropped_parts(), for the own parts of the other writers of `tables`.
Task<Result<DroppedParts>> find_parts_of_third_writers(const CatalogServices& services,
                                                       const WriterState& old_state,
                                                       std::vector<std::string> tables) {
  const WriterState own(services, services.follower.get_own_name());
  const NamespaceSummary summary = old_state.merge_summaries();
  const TableWriters writers(summary, services.pool.get_cached_state(), own.get_name());
  std::map<std::string, std::vector<std::string>> tables_by_writer;
  for (const std::string& table : tables) {
    for (const std::string& writer : writers.get_writers(table)) {
      if (writer != own.get_name() && writer != old_state.get_name())
        tables_by_writer[writer].push_back(table);
    }
  }
  DroppedParts parts;
  for (const auto& [writer, shared_tables] : tables_by_writer) {
    WriterState third(services, writer);
    CO_RETURN_IF_ERROR(co_await third.load_namespace());
    for (const std::string& table : shared_tables) {
      for (const WriterState* dropping : {&own, &old_state}) {
        const WriterState& relay = dropping == &own ? old_state : own;
        CO_ASSIGN_OR_RETURN(const auto refs, co_await list_relayed_drops(services, third, *dropping,
                                                                         relay.get_name(), table));
        if (!refs.empty())
          parts.try_emplace(table, refs.front().part, dropping->get_name(), writer);
      }
    }
  }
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
  CO_ASSIGN_OR_RETURN(parts, co_await find_parts_of_third_writers(services, old_state, tables));
  for (const std::string& writer : writers) {
    WriterState state(services, writer);
    if (writer != old_writer) CO_RETURN_IF_ERROR(co_await state.load_namespace());
    const WriterState& first_state = writer == old_writer ? old_state : state;
    CO_ASSIGN_OR_RETURN(const auto candidates, co_await first_state.list_dropped_refs(tables));
    CO_ASSIGN_OR_RETURN(
        auto found, co_await find_parts_of_followers(services, writer,
                                                     first_state.select_incomplete_tables(tables)));
    parts.merge(found);
    CO_ASSIGN_OR_RETURN(found, co_await find_own_parts(services, first_state, old_writer, tables));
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

Task<Result<PromotionOptions>> plan_failover(Services& services, Member& member,
                                             FailoverEngine* engine, std::string old_writer) {
  const CatalogServices& catalog = *services.request_services;
  PromotionOptions options;
  WriterState old_state(catalog, old_writer);
  CO_RETURN_IF_ERROR(co_await old_state.load_namespace());
  const std::vector<std::string> tables = old_state.list_tables();
  CO_ASSIGN_OR_RETURN(options.excluded_tables,
                      co_await list_conflicting_tables(catalog, old_state, tables));
  CO_ASSIGN_OR_RETURN(
      const auto dropped_parts,
      co_await find_dropped_parts(catalog, old_state, old_writer,
                                  old_state.list_tables(/*includes_empty_tables=*/true)));
  options.excluded_tables.insert_range(dropped_parts | std::views::keys);
  if (engine != nullptr) {
    CO_ASSIGN_OR_RETURN(options,
                        co_await engine->plan_failover(member, std::move(old_writer), options));
  }
  // An unreadable third member must not prevent a failover.
  if (auto names = co_await list_reusable_names(catalog, options.table_pattern))
    options.included_tables.merge(*names);
  co_return options;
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
