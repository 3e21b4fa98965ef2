#include "maintenance/repair/replica_promotion.h"

#include <ranges>

#include "base/units.h"
#include "maintenance/reachability.h"
#include "maintenance/repair/drop_history.h"
#include "refs/head/fence.h"
#include "refs/head/void_snapshot.h"
#include "refs/state/follow_cursors.h"
#include "refs/state/name_changes.h"
#include "replication/follow/table_writers.h"

namespace blobpool::gc {
namespace {

/// One member's copy of a table.
struct Replica {
  std::string member;
  /// The newest version of the damaged namespace that it has seen.
  Sequence seen_sequence = 0;
  /// Its cursor. Zero unless the member follows the table directly.
  Sequence applied_sequence = 0;
  std::vector<NamedRef> refs;
  std::vector<SkippedVersions> versions;
  /// Of `refs`, without those that the member has written itself.
  std::ptrdiff_t relinked_ref_count = 0;
  std::shared_ptr<const DropHistory> drop_history;

  /// Of equally recent replicas, the one with the most relinked refs has the fewest own drops.
  [[nodiscard]] auto get_rank() const {
    return std::tuple(seen_sequence, applied_sequence, relinked_ref_count, refs.size());
  }

  /// True if each ref that only one of the two has was dropped by another member than the damaged
  /// one, and without a replacement.
  [[nodiscard]] bool has_same_position(const Replica& other) const {
    return applied_sequence > 0 && applied_sequence == other.applied_sequence &&
           std::ranges::equal(versions, other.versions, {}, &SkippedVersions::version,
                              &SkippedVersions::version);
  }

  void add_missing_refs(std::vector<NamedRef> other_refs) {
    const auto present_refs = index_refs(refs);
    std::erase_if(other_refs, [&](const NamedRef& named) {
      return present_refs.contains({named.table, named.part, named.ref.version});
    });
    relinked_ref_count += std::ssize(other_refs);
    refs.append_range(other_refs);
  }
};

/// A ref that the damaged namespace had at `sequence`.
struct EarlierRef {
  NamedRef named;
  Sequence sequence = 0;
  std::string member;
};

class ReplicaPromotion {
 public:
  ReplicaPromotion(Job& job, NamespaceId id, RecoveredLog& log, RepairedNamespace& report)
      : job_(job), id_(id), log_(log), report_(report) {}

  Task<Status> promote_replicas(bool is_dry_run) {
    for (const Registration& registration : pool_state_->registrations) {
      if (registration.namespace_id == id_) continue;
      const Status status = co_await scan_current_head(
          job_, registration,
          [&](const MemberHead& member) { return read_replicas(member, is_dry_run); });
      if (!status && !is_damage_error(status.error())) co_return status;
    }
    co_await job_.offload([&] {
      for (const auto& [table, replica] : std::exchange(replicas_, {}))
        promote_replica(table, replica);
    });
    for (const std::string& member : sources_) report_.sources.push_back("member " + member);
    co_return Status();
  }

 private:
  /// The last batch of `member` may still become void. Its resolution can write the head.
  Task<Status> resolve_head(MemberHead& member) {
    Pool& pool = job_.get_pool();
    const auto read_resolved_head = [&](RequestOptions options) -> Task<Result<EffectiveHead>> {
      CO_ASSIGN_OR_RETURN(EffectiveHead current,
                          co_await read_head(pool, member.head.namespace_id, options));
      co_return co_await resolve_last_batch(pool, std::move(current), options);
    };
    CO_ASSIGN_OR_RETURN(EffectiveHead resolved, co_await job_.send_request(read_resolved_head));
    member.head = std::move(resolved.head);
    co_return Status();
  }

  Task<Status> read_replicas(MemberHead member, bool is_dry_run) {
    if (!is_dry_run) CO_RETURN_IF_ERROR(co_await resolve_head(member));
    if (member.is_retired()) co_return Status();
    std::map<std::string, std::vector<NamedRef>> tables;
    CO_ASSIGN_OR_RETURN(
        const SummaryRecords records,
        co_await scan_member_refs(job_, member, [&](std::vector<NamedRef> refs) -> Task<Status> {
          for (const NamedRef& named : refs) tables[named.table].push_back(named);
          co_return Status();
        }));
    log_.state.summary.apply_transaction({.catalog = records.catalog});
    log_.carried_blobs.append_range(member.head.carried_blobs);
    Result<DropHistory> history = co_await read_drop_history(job_, member, id_, relinked_drops_);
    if (!history && !is_damage_error(history.error())) co_return std::unexpected(history.error());
    const auto drop_history =
        std::make_shared<const DropHistory>(std::move(history).value_or(DropHistory()));
    co_await job_.offload(
        [&] { rank_replicas(member, NamespaceSummary(records), std::move(tables), drop_history); });
    co_return Status();
  }

  void rank_replicas(const MemberHead& member, NamespaceSummary summary,
                     std::map<std::string, std::vector<NamedRef>> tables,
                     const std::shared_ptr<const DropHistory>& drop_history) {
    adopt_cursors(member.head, summary);
    const FollowCursor cursor = summary.find_cursor(id_).value_or({});
    const TableFilter filter =
        TableWriters(summary, pool_state_, member.name).make_stored_filters()[report_.member];
    log_.replicated_sequence = std::max(log_.replicated_sequence, cursor.sequence);
    if (filter.matches_all_tables() && cursor.filter_checksum == filter.get_checksum())
      log_.fully_replicated_sequence = std::max(log_.fully_replicated_sequence, cursor.sequence);
    for (const std::string& table : summary.get_version_vectors() | std::views::keys) {
      Replica replica{member.name, summary.get_seen_sequence(table, id_),
                      filter.matches_table(table) ? cursor.sequence : Sequence(),
                      std::move(tables[table]), summary.list_versions(table)};
      log_.replicated_sequence = std::max(log_.replicated_sequence, replica.seen_sequence);
      // The namespace would never relink a version again that it has seen, and then lost.
      for (const NamedRef& named : replica.refs) {
        if (named.ref.version.origin == member.head.namespace_id &&
            log_.state.summary.has_seen(table, named.ref.version)) {
          restore_ref(named, member.name);
        }
      }
      if (!summary.depends_on_source(table, id_)) continue;
      replica.relinked_ref_count = std::ranges::count_if(replica.refs, [&](const NamedRef& named) {
        return named.ref.version.origin != member.head.namespace_id;
      });
      replica.drop_history = drop_history;
      for (const NamedRef& named : drop_history->own_drops.list_refs(table)) {
        if (named.ref.version.origin == id_) follower_drops_.put_ref(named);
      }
      const auto [best, is_first] = replicas_.try_emplace(table);
      if (replica.has_same_position(best->second)) {
        best->second.add_missing_refs(std::move(replica.refs));
        continue;
      }
      if (is_first || replica.get_rank() > best->second.get_rank())
        std::swap(best->second, replica);
      add_earlier_refs(replica);
    }
  }

  void add_earlier_refs(const Replica& replica) {
    const Sequence sequence = std::max(replica.seen_sequence, replica.applied_sequence);
    for (const NamedRef& named : replica.refs) {
      const Version version = named.ref.version;
      if (version.origin != id_ && !log_.state.summary.has_seen(named.table, version)) continue;
      EarlierRef& earlier = earlier_refs_[named.table][{named.part, version}];
      if (sequence >= earlier.sequence) earlier = {named, sequence, replica.member};
    }
  }

  void promote_replica(const std::string& table, const Replica& replica) {
    if (replica.applied_sequence > 0) report_.replicated_tables.push_back(table);
    const bool is_ahead =
        std::max(replica.seen_sequence, replica.applied_sequence) > log_.intact_sequence;
    if (!is_ahead && log_.losses.empty()) return;
    sources_.insert(replica.member);
    NamespaceSummary versions;
    versions.apply_transaction({.skipped_versions = replica.versions});
    const auto replica_refs = index_refs(replica.refs);
    const auto is_dropped = [&](const NamedRef& named) {
      return versions.has_seen(table, named.ref.version) &&
             !replica_refs.contains({table, named.part, named.ref.version});
    };
    const auto is_own_drop = [&](const NamedRef& named, Sequence sequence) {
      return !relinked_drops_.find_version(named) &&
             replica.drop_history->is_own_drop(
                 named, sequence, replica.relinked_ref_count < std::ssize(replica.refs));
    };
    std::vector<NamedRef> undropped_refs = list_refs_without_known_drop(table);
    // What a former or indirect follower lacks proves nothing: no cursor relates it to the log.
    if (replica.applied_sequence > log_.intact_sequence) {
      for (const NamedRef& named : log_.state.refs.list_refs(table)) {
        if (is_dropped(named) && !is_own_drop(named, log_.intact_sequence))
          log_.state.drop_ref(named);
      }
    }
    for (const auto& [named, sequence, member] : earlier_refs_[table] | std::views::values) {
      if (is_dropped(named) && is_own_drop(named, sequence)) restore_ref(named, member);
    }
    for (const NamedRef& named : replica.refs) restore_ref(named, replica.member);
    log_.state.summary.apply_transaction({.skipped_versions = replica.versions});
    save_missing_refs(table, std::move(undropped_refs));
  }

  /// The refs that the damaged namespace has had, and whose drop by it no object shows.
  std::vector<NamedRef> list_refs_without_known_drop(const std::string& table) {
    std::vector<NamedRef> refs = log_.state.refs.list_refs(table);
    refs.append_range(follower_drops_.list_refs(table));
    for (const EarlierRef& earlier : earlier_refs_[table] | std::views::values)
      refs.push_back(earlier.named);
    std::erase_if(refs, [&](const NamedRef& named) {
      return relinked_drops_.find_version(named) || log_.state.drops.find_version(named) ||
             (log_.is_covered_by_checkpoint(named) && !log_.state.refs.find_version(named));
    });
    return refs;
  }

  /// Puts those of `refs` that `table` now lacks in a void snapshot. In the table, they could
  /// duplicate the rows of a merge.
  void save_missing_refs(const std::string& table, std::vector<NamedRef> refs) {
    const PartSet& parts = log_.state.refs.get_parts(table);
    std::erase_if(refs, [&](const NamedRef& named) {
      const auto entry = parts.find(named.part);
      return entry != parts.end() && std::ranges::any_of(entry->get_refs(), [&](const Ref& ref) {
               return ref.version.origin == named.ref.version.origin &&
                      ref.version >= named.ref.version;
             });
    });
    // The snapshot keeps the last ref of each name.
    std::ranges::sort(refs, {}, [&](const NamedRef& named) {
      return std::pair(named.ref.version.origin == id_, named.ref.version);
    });
    const Version version{id_, log_.intact_sequence + 1};
    const Transaction snapshot = make_void_snapshot(
        {.transactions = {{.sequence = version.sequence, .puts = std::move(refs)}}}, version);
    if (snapshot.puts.empty()) return;
    for (const NamedRef& put : snapshot.puts) log_.state.put_ref(put);
    report_.losses.push_back(fmt::format(
        "whether it or only a follower has dropped {} of table={}, now kept in snapshot={}",
        format_count(snapshot.puts.size(), "part"), table,
        find_void_snapshot(snapshot.puts.front().table).value()));
  }

  void restore_ref(const NamedRef& named, const std::string& member) {
    if (log_.is_covered_by_checkpoint(named)) return;
    log_.state.put_ref(named);
    sources_.insert(member);
  }

  Job& job_;
  NamespaceId id_;
  RecoveredLog& log_;
  RepairedNamespace& report_;
  std::shared_ptr<const PoolState> pool_state_ = job_.get_pool().get_cached_state();
  /// The best so far, by table.
  std::map<std::string, Replica> replicas_;
  /// Of the other replicas, by table, part and version.
  std::map<std::string, std::map<std::pair<std::string, Version>, EarlierRef>> earlier_refs_;
  /// Drops of the damaged namespace that the logs of its followers have.
  RefTable relinked_drops_;
  /// Its refs that a follower's log shows as that follower's own drops.
  RefTable follower_drops_;
  std::set<std::string> sources_;
};

}  // namespace

Task<Status> promote_replicas(Job& job, NamespaceId id, bool is_dry_run, RecoveredLog& log,
                              RepairedNamespace& report) {
  ReplicaPromotion promotion(job, id, log, report);
  co_return co_await promotion.promote_replicas(is_dry_run);
}

}  // namespace blobpool::gc
