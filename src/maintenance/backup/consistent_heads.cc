#include "maintenance/backup/consistent_heads.h"

#include <ranges>

namespace blobpool::gc {
namespace {

// A relink lands at least one PUT after its source, so most parallel reads are consistent.
constexpr int kMaxAttemptCount = 200;

/// Three consecutive reads of all heads. A member has the same index in each read that has it.
struct HeadReads {
  /// The sequences of the run's first read.
  std::map<NamespaceId, Sequence> initial_sequences;
  HeadSet earlier;
  HeadSet candidate;
  HeadSet later;
  /// Read before the candidate, and after it.
  CatalogClient::CatalogPointer earlier_catalog;
  CatalogClient::CatalogPointer catalog;
};

Task<Result<CatalogClient::CatalogPointer>> read_catalog(Job& job) {
  return job.send_request([&](RequestOptions options) {
    return job.get_pool().get_catalog_client().read_catalog(options);
  });
}

/// A claim that the candidate's heads have yet to use is harmless. After any other change, such as
/// the end of a move, they could lack the refs that the catalog gives to a writer.
Status check_catalog(const HeadReads& reads) {
  if (reads.catalog->move_revision != reads.earlier_catalog->move_revision)
    return make_error(ErrorCode::unproven, "a promotion was beginning");
  for (const auto& [table, earlier] : reads.earlier_catalog->tables) {
    const TableEntry* entry = reads.catalog->find_entry(table);
    if (entry == nullptr || entry->moves != earlier.moves ||
        !std::ranges::includes(entry->writers, earlier.writers))
      return make_error(ErrorCode::unproven, "table={} was changing its writer", table);
  }
  return {};
}

Task<Result<HeadSet>> read_intact_heads(Job& job, PoolState& state) {
  CO_ASSIGN_OR_RETURN(const PoolState current,
                      co_await job.send_request([&](RequestOptions options) {
                        return job.get_pool().read_state(options);
                      }));
  for (const Registration& registration : current.registrations) {
    if (state.find_registration(registration.namespace_id) == nullptr)
      state.registrations.push_back(registration);
  }
  CO_ASSIGN_OR_RETURN(HeadSet heads, co_await read_heads(job, state));
  for (const MemberHead& member : heads) {
    if (member.damage)
      co_return make_error(ErrorCode::corrupt, "member={}: {}", member.name,
                           member.damage->error.message);
  }
  co_return heads;
}

/// Visits each transaction that `heads` have and `previous` lacks, with its member.
Task<Status> visit_new_transactions(
    Job& job, const HeadSet& previous, const HeadSet& heads,
    std::function<void(const MemberHead&, const Transaction&)> visit) {
  co_return co_await run_in_parallel(
      job.get_runtime(), heads.size(), kNamespaceConcurrency,
      [&](std::size_t index) -> Task<Status> {
        const MemberHead& member = heads[index];
        const Sequence sequence =
            index < previous.size() ? previous[index].head.get_sequence() : Sequence(0);
        if (member.head.get_sequence() <= sequence) co_return Status();
        co_return co_await scan_member_log(job, member, sequence, [&](Batch batch) -> Task<Status> {
          for (const Transaction& transaction : batch.transactions) visit(member, transaction);
          co_return Status();
        });
      });
}

Task<Status> check_cursors(Job& job, const HeadReads& reads) {
  Status status;
  const auto check_cursor = [&](const MemberHead& member, const FollowCursor& cursor) {
    for (const auto& [source, later] : std::views::zip(reads.candidate, reads.later)) {
      const Sequence sequence = source.head.get_sequence();
      // A source that is stopped and does not advance is behind its follower in the pool itself.
      if (source.head.namespace_id == cursor.source && sequence < cursor.sequence &&
          (source.is_running || later.head.get_sequence() > sequence)) {
        status = make_error(ErrorCode::unproven, "member={} was ahead of a source", member.name);
      }
    }
  };
  for (const MemberHead& member : reads.candidate) {
    for (const FollowCursor& cursor : member.head.cursors) check_cursor(member, cursor);
  }
  if (!status) co_return status;
  // A head's cursors need not cover its last batch.
  CO_RETURN_IF_ERROR(co_await visit_new_transactions(
      job, reads.earlier, reads.candidate,
      [&](const MemberHead& member, const Transaction& transaction) {
        if (transaction.cursor) check_cursor(member, *transaction.cursor);
      }));
  co_return status;
}

struct DroppedRef {
  std::string member;
  RefName name;
  /// Its member inserted it after the run's first read.
  bool is_new = false;

  /// `put` has the same content. Writers that keep inserting and dropping equal content would fail
  /// every read, so a new ref moves only by a relink or under its name.
  [[nodiscard]] bool may_have_moved_to(const MemberHead& target, const NamedRef& put) const {
    return target.name != member && (!is_new || put.get_name() == name || put.ref.is_borrowed ||
                                     put.ref.version.origin != target.head.namespace_id);
  }
};

/// A move is a put on one member, and then a drop on another. The candidate can have only its drop
/// if that follows the earlier read, and the later read then has its put.
Task<Status> check_moves(Job& job, const HeadReads& reads) {
  std::map<Hash, std::vector<DroppedRef>> dropped_refs;
  CO_RETURN_IF_ERROR(co_await visit_new_transactions(
      job, reads.earlier, reads.candidate,
      [&](const MemberHead& member, const Transaction& transaction) {
        if (transaction.cursor) return;
        std::set<Hash> hashes;
        for (const NamedRef& named : transaction.puts) hashes.insert(named.ref.content_hash);
        const auto initial = reads.initial_sequences.find(member.head.namespace_id);
        for (const NamedRef& named : transaction.drops) {
          if (hashes.contains(named.ref.content_hash)) continue;
          const Version& version = named.ref.version;
          const bool is_new = initial != reads.initial_sequences.end() && !named.ref.is_borrowed &&
                              version.origin == initial->first &&
                              version.sequence > initial->second;
          dropped_refs[named.ref.content_hash].push_back({member.name, named.get_name(), is_new});
        }
      }));
  Status status;
  if (dropped_refs.empty()) co_return status;
  CO_RETURN_IF_ERROR(co_await visit_new_transactions(
      job, reads.candidate, reads.later,
      [&](const MemberHead& member, const Transaction& transaction) {
        // A follower applies the drop too.
        if (transaction.cursor && member.head.find_cursor(transaction.cursor->source) != nullptr)
          return;
        for (const NamedRef& named : transaction.puts) {
          const auto entry = dropped_refs.find(named.ref.content_hash);
          const auto is_moved = [&](const DroppedRef& dropped) {
            return dropped.may_have_moved_to(member, named);
          };
          if (entry == dropped_refs.end() || std::ranges::none_of(entry->second, is_moved))
            continue;
          status = make_error(ErrorCode::unproven, "ref={} was moving between members",
                              format_ref_name(member.name, named));
        }
      }));
  co_return status;
}

/// Fails with `unproven` if the candidate is inconsistent.
Task<Status> check_candidate(Job& job, const HeadReads& reads) {
  for (const auto& [earlier, member] : std::views::zip(reads.earlier, reads.candidate)) {
    // That drops all its refs.
    if (member.is_retired() && !earlier.is_retired())
      co_return make_error(ErrorCode::unproven, "member={} was being dropped", member.name);
  }
  CO_RETURN_IF_ERROR(check_catalog(reads));
  CO_RETURN_IF_ERROR(co_await check_cursors(job, reads));
  co_return co_await check_moves(job, reads);
}

}  // namespace

Task<Result<ConsistentHeads>> read_consistent_heads(Job& job, PoolState& state) {
  HeadReads reads;
  CO_ASSIGN_OR_RETURN(reads.candidate, co_await read_intact_heads(job, state));
  for (const MemberHead& member : reads.candidate)
    reads.initial_sequences[member.head.namespace_id] = member.head.get_sequence();
  CO_ASSIGN_OR_RETURN(reads.catalog, co_await read_catalog(job));
  CO_ASSIGN_OR_RETURN(reads.later, co_await read_intact_heads(job, state));
  Status status;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    reads.earlier = std::exchange(reads.candidate, std::move(reads.later));
    reads.earlier_catalog = reads.catalog;
    CO_ASSIGN_OR_RETURN(reads.catalog, co_await read_catalog(job));
    CO_ASSIGN_OR_RETURN(reads.later, co_await read_intact_heads(job, state));
    status = co_await check_candidate(job, reads);
    if (status) {
      state.registrations.resize(reads.candidate.size());
      co_return ConsistentHeads{std::move(reads.candidate), reads.catalog};
    }
    // A log that is trimmed between two reads gives one of these errors too.
    if (!has_error(status, ErrorCode::unproven) && !has_error(status, ErrorCode::not_found))
      co_return std::unexpected(status.error());
  }
  co_return make_error(ErrorCode::overloaded, "none of {} reads of the heads was consistent: {}",
                       kMaxAttemptCount, status.error().message);
}

}  // namespace blobpool::gc
