#include "maintenance/repair/replica_merge.h"

#include <ranges>

#include "maintenance/reachability.h"
#include "refs/head/fence.h"
#include "replication/follow/table_writers.h"

namespace blobpool::gc {
namespace {

std::vector<NamedRef> list_refs(const RefTable& refs, const std::string& table) {
  std::vector<NamedRef> named_refs;
  for (const PartEntry& entry : refs.get_parts(table)) {
    for (const Ref& ref : entry.get_refs()) {
      named_refs.push_back({table, std::string(entry.get_name()), ref});
    }
  }
  return named_refs;
}

class ReplicaMerge {
 public:
  ReplicaMerge(Job& job, NamespaceId id, RecoveredLog& log, RepairedNamespace& report)
      : job_(job), id_(id), log_(log), report_(report) {}

  Task<Status> merge_all(bool is_dry_run) {
    CO_ASSIGN_OR_RETURN(HeadSet heads, co_await read_heads(job_, *pool_state_));
    std::ranges::stable_sort(heads, std::greater(), [&](const MemberHead& member) {
      const FollowCursor* cursor = member.head.find_cursor(id_);
      return cursor != nullptr ? cursor->sequence : Sequence();
    });
    for (const MemberHead& member : heads) {
      if (member.head.namespace_id == id_) continue;
      const Status status = co_await scan_current_head(
          job_, {member.name, member.head.namespace_id}, [&](const MemberHead& current) {
            return is_dry_run ? merge_member(current) : merge_confirmed_state(current);
          });
      if (!status && !is_damage_error(status.error())) co_return status;
    }
    for (const OwnRefReplicas& replicas : own_ref_replicas_) {
      if (co_await job_.offload([&] { return restore_own_refs(replicas.refs); })) {
        add_source(replicas.member);
      }
    }
    co_await job_.free_buffer(std::move(own_ref_replicas_));
    report_.replicated_tables.assign_range(replicated_tables_ | std::views::keys);
    co_return Status();
  }

 private:
  /// Refs of `member` whose origin is the damaged namespace.
  struct OwnRefReplicas {
    MemberHead member;
    std::vector<NamedRef> refs;
  };

  /// The last batch of `presumed` may still become void. Its resolution can write the head.
  Task<Status> merge_confirmed_state(const MemberHead& presumed) {
    Pool& pool = job_.get_pool();
    const auto read_resolved_head = [&](RequestOptions options) -> Task<Result<EffectiveHead>> {
      CO_ASSIGN_OR_RETURN(EffectiveHead current,
                          co_await read_head(pool, presumed.head.namespace_id, options));
      co_return co_await resolve_last_batch(pool, std::move(current), options);
    };
    CO_ASSIGN_OR_RETURN(EffectiveHead resolved, co_await job_.send_request(read_resolved_head));
    const MemberHead member{presumed.name, std::move(resolved.head)};
    if (member.is_retired()) co_return Status();
    co_return co_await merge_member(member);
  }

  Task<Status> merge_member(const MemberHead& member) {
    const FollowCursor* cursor = member.head.find_cursor(id_);
    // Followers that are equally far all count, because each may have dropped parts by itself.
    const auto is_decided = [&](const std::string& table) {
      const auto entry = replicated_tables_.find(table);
      return entry != replicated_tables_.end() &&
             (cursor == nullptr || cursor->sequence < entry->second);
    };
    RecoveredState other;
    std::vector<NamedRef> own_refs;
    CO_ASSIGN_OR_RETURN(
        const SummaryRecords records,
        co_await scan_member_refs(job_, member, [&](std::vector<NamedRef> refs) -> Task<Status> {
          co_await job_.offload([&] {
            for (const NamedRef& named : refs) {
              if (!is_decided(named.table)) other.refs.put_ref(named);
              if (is_unknown_own_ref(named)) own_refs.push_back(named);
            }
          });
          co_return Status();
        }));
    const bool is_source = co_await job_.offload([&] {
      other.summary = NamespaceSummary(records);
      log_.state.summary.apply_transaction({.handovers = records.handovers});
      const TableFilter filter = TableWriters(other.summary, pool_state_, member.name)
                                     .make_stored_filters()[report_.member];
      bool has_contributed = false;
      for (const auto& [table, versions] : other.summary.get_version_vectors()) {
        if (is_decided(table)) continue;
        if (cursor != nullptr && filter.matches_table(table) &&
            is_followed(table, other, member.name)) {
          merge_follower_table(table, other, member);
          replicated_tables_[table] = cursor->sequence;
          has_contributed = true;
        } else if (!replicated_tables_.contains(table) &&
                   restore_replicas(table, other, member.head.namespace_id)) {
          has_contributed = true;
        }
      }
      return has_contributed;
    });
    if (is_source) add_source(member);
    own_ref_replicas_.push_back({member, std::move(own_refs)});
    co_await job_.free_buffer(std::move(other));
    co_return Status();
  }

  void add_source(const MemberHead& member) {
    std::string source = "member " + member.name;
    if (std::ranges::contains(report_.sources, source)) return;
    report_.sources.push_back(std::move(source));
    log_.carried_blobs.append_range(member.head.carried_blobs);
  }

  /// True if the damaged namespace is the origin of `named`, and neither its log nor a merged
  /// follower has the ref or shows that it was dropped.
  [[nodiscard]] bool is_unknown_own_ref(const NamedRef& named) const {
    const Version& version = named.ref.version;
    return version.origin == id_ && !is_hidden_table(named.table) &&
           (version.sequence > log_.intact_sequence || !log_.losses.empty()) &&
           !follower_versions_.has_seen(named.table, version) &&
           !log_.is_covered_by_checkpoint(named) && !log_.state.refs.find_version(named) &&
           !log_.state.drops.find_version(named);
  }

  /// A former or indirect follower proves that its refs were committed. A ref that it lacks proves
  /// nothing, because no cursor relates its state to the damaged log.
  bool restore_own_refs(const std::vector<NamedRef>& refs) {
    bool has_restored = false;
    for (const NamedRef& named : refs) {
      if (!is_unknown_own_ref(named)) continue;
      log_.state.put_ref(named);
      has_restored = true;
    }
    return has_restored;
  }

  [[nodiscard]] bool is_followed(const std::string& table, const RecoveredState& follower,
                                 const std::string& follower_name) const {
    return follower.summary.has_table_from(table, id_) ||
           TableWriters(follower.summary, pool_state_, follower_name)
               .get_writers(table)
               .contains(report_.member);
  }

  void merge_follower_table(const std::string& table, const RecoveredState& follower,
                            const MemberHead& member) {
    // The follower may have other origins' refs from sources that the damaged member did not
    // follow.
    const TableWriters writers(follower.summary, pool_state_, member.name);
    const bool is_ahead =
        follower.summary.find_cursor(id_).value_or({}).sequence > log_.intact_sequence;
    Transaction versions;
    std::set<NamespaceId> origins;
    for (const auto& [origin, sequence] : follower.summary.get_version_vectors().at(table)) {
      if (origin != id_ && !is_ahead && log_.losses.empty()) continue;
      if (origin == id_ || log_.state.summary.has_seen(table, {origin}) ||
          writers.get_writer(table, origin) == report_.member ||
          !follower.summary.find_cursor(origin)) {
        origins.insert(origin);
        versions.skipped_versions.push_back({table, {origin, sequence}});
      }
    }
    if (!replicated_tables_.contains(table) && is_ahead) {
      for (const NamedRef& named : list_refs(log_.state.refs, table)) {
        if (follower.summary.has_seen(table, named.ref.version) &&
            !follower.refs.find_version(named)) {
          log_.state.refs.drop_ref(named);
          uncertain_drops_.put_ref(named);
        }
      }
    }
    for (const NamedRef& named : list_refs(follower.refs, table)) {
      if (uncertain_drops_.find_version(named) ||
          (origins.contains(named.ref.version.origin) && !log_.is_covered_by_checkpoint(named))) {
        log_.state.put_ref(named);
      }
    }
    log_.state.summary.apply_transaction(versions);
    follower_versions_.apply_transaction(versions);
  }

  /// A ref that the namespace has seen and lacks counts as dropped, which its origin might apply.
  bool restore_replicas(const std::string& table, const RecoveredState& source,
                        NamespaceId origin) {
    bool has_restored = false;
    for (const NamedRef& named : list_refs(source.refs, table)) {
      if (named.ref.version.origin == origin &&
          log_.state.summary.has_seen(table, named.ref.version) &&
          !log_.is_covered_by_checkpoint(named)) {
        log_.state.put_ref(named);
        has_restored = true;
      }
    }
    return has_restored;
  }

  Job& job_;
  NamespaceId id_;
  RecoveredLog& log_;
  RepairedNamespace& report_;
  std::shared_ptr<const PoolState> pool_state_ = job_.get_pool().get_cached_state();
  /// With the cursor of the followers that have completed each.
  std::map<std::string, Sequence> replicated_tables_;
  /// The recovered refs that one of these followers has dropped.
  RefTable uncertain_drops_;
  /// The versions that these followers have seen.
  NamespaceSummary follower_versions_;
  std::vector<OwnRefReplicas> own_ref_replicas_;
};

}  // namespace

Task<Status> merge_replicas(Job& job, NamespaceId id, bool is_dry_run, RecoveredLog& log,
                            RepairedNamespace& report) {
  ReplicaMerge merge(job, id, log, report);
  co_return co_await merge.merge_all(is_dry_run);
}

}  // namespace blobpool::gc
