#include "gc/index/index_cursors.h"

#include <algorithm>

#include "base/log.h"
#include "base/safety_rule.h"
#include "refs/log/log_reader.h"

namespace blobpool::gc {
namespace {

Task<Result<HistoryRelation>> compare_history(Job& job, const proto::LogCursor& cursor,
                                              const MemberHead& member) {
  using enum HistoryRelation;
  const bool is_new = cursor.namespace_id() == 0;
  const bool has_old_format = !is_new && cursor.changed_generation() == 0;
  if (member.damage) co_return has_old_format ? unknown : continued;
  if (cursor.is_retired() != member.is_retired() && (cursor.is_retired() || member.is_lost())) {
    co_return diverged;
  }
  if (!job.get_runtime().is_enforced(SafetyRule::collector_compares_histories)) co_return continued;
  const Result<bool> is_continued = co_await is_in_history(
      job.get_pool(), member.head, {cursor.sequence(), cursor.chain_checksum()}, Job::kBulkOptions);
  if (!is_continued && !is_damage_error(is_continued.error())) {
    co_return std::unexpected(is_continued.error());
  }
  if (!is_continued.value_or(false)) co_return is_new ? unknown : diverged;
  co_return has_old_format || cursor.has_damaged_etag() ? unknown : continued;
}

}  // namespace

const proto::LogCursor& find_index_cursor(const IndexCursors& cursors, NamespaceId id) {
  const auto cursor =
      std::ranges::find(cursors, std::to_underlying(id), &proto::LogCursor::namespace_id);
  return cursor == cursors.end() ? proto::LogCursor::default_instance() : *cursor;
}

IndexCursors advance_cursors(const IndexCursors& previous, const HeadSet& heads,
                             Generation generation) {
  IndexCursors cursors;
  for (const MemberHead& member : heads) {
    const proto::LogCursor& previous_cursor = find_index_cursor(previous, member.head.namespace_id);
    proto::LogCursor& cursor = *cursors.Add() = previous_cursor;
    cursor.set_namespace_id(std::to_underlying(member.head.namespace_id));
    if (member.damage) {
      cursor.set_damaged_etag(member.damage->etag);
    } else {
      cursor.clear_damaged_etag();
      cursor.set_sequence(member.head.get_sequence());
      cursor.set_chain_checksum(member.head.get_chain_checksum());
      cursor.set_is_retired(member.is_retired());
    }
    if (cursor.SerializeAsString() != previous_cursor.SerializeAsString()) {
      cursor.set_changed_generation(generation);
    }
  }
  return cursors;
}

Task<Result<HistoryRelation>> compare_histories(Job& job, const IndexCursors& cursors,
                                                const HeadSet& heads) {
  HistoryRelation result = HistoryRelation::continued;
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      job.get_runtime(), heads.size(), kNamespaceConcurrency,
      [&](std::size_t index) -> Task<Status> {
        const MemberHead& member = heads[index];
        const proto::LogCursor& cursor = find_index_cursor(cursors, member.head.namespace_id);
        CO_ASSIGN_OR_RETURN(const HistoryRelation relation,
                            co_await compare_history(job, cursor, member));
        if (relation == HistoryRelation::diverged) {
          job.get_runtime().record_probe("gc_history_diverged");
          log_event(LogLevel::warning, "gc_history_diverged",
                    "the log of member={} does not continue from sequence={}", member.name,
                    cursor.sequence());
        }
        result = std::max(result, relation);
        co_return Status();
      }));
  co_return result;
}

}  // namespace blobpool::gc
