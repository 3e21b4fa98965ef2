#include "maintenance/backup/consistent_heads.h"

namespace blobpool::gc {
namespace {

// A relink lands at least one PUT after its source, so most parallel reads are consistent.
constexpr int kMaxAttemptCount = 200;

Task<Result<bool>> is_ahead_of_source(Job& job, const MemberHead& member, const HeadSet& heads) {
  const auto is_ahead = [&](const FollowCursor& cursor) {
    return std::ranges::any_of(heads, [&](const MemberHead& source) {
      return source.head.namespace_id == cursor.source && source.is_running &&
             source.head.get_sequence() < cursor.sequence;
    });
  };
  bool result = std::ranges::any_of(member.head.cursors, is_ahead);
  if (result || !member.head.commit_deadline) co_return result;
  // The head's cursors do not cover its unconfirmed batch.
  CO_RETURN_IF_ERROR(co_await scan_member_log(
      job, member, member.head.confirmed_sequence, [&](Batch batch) -> Task<Status> {
        for (const Transaction& transaction : batch.transactions) {
          result = result || (transaction.cursor && is_ahead(*transaction.cursor));
        }
        co_return Status();
      }));
  co_return result;
}

}  // namespace

Task<Result<HeadSet>> read_consistent_heads(Job& job, const PoolState& state) {
  std::string ahead_member;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    CO_ASSIGN_OR_RETURN(HeadSet heads, co_await read_heads(job, state));
    ahead_member.clear();
    for (const MemberHead& member : heads) {
      if (member.damage)
        co_return make_error(ErrorCode::corrupt, "member={}: {}", member.name,
                             member.damage->error.message);
      CO_ASSIGN_OR_RETURN(const bool is_ahead, co_await is_ahead_of_source(job, member, heads));
      if (is_ahead) ahead_member = member.name;
    }
    if (ahead_member.empty()) co_return heads;
  }
  co_return make_error(ErrorCode::overloaded, "member={} was ahead of a source in each of {} reads",
                       ahead_member, kMaxAttemptCount);
}

}  // namespace blobpool::gc
