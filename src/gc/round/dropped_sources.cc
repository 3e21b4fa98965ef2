#include "gc/round/dropped_sources.h"

#include <algorithm>

#include "gc/index/index_cursors.h"

namespace blobpool::gc {
namespace {

Task<Status> advance_retired_head(Pool& pool, NamespaceId id, Generation generation,
                                  RequestOptions options) {
  CO_ASSIGN_OR_RETURN(EffectiveHead current, co_await read_head(pool, id, options));
  Head& head = current.head;
  if (head.state != HeadState::retired || head.generation >= generation) co_return Status();
  head.generation = generation;
  const Result<PutReply> reply =
      co_await pool.get_store().put_object(make_head_request(pool, head, current.etag), options);
  if (has_error(reply, ErrorCode::precondition_failed)) {
    co_return make_error(ErrorCode::overloaded, "the head of namespace_id={} has changed", id);
  }
  CO_RETURN_IF_ERROR(reply);
  co_return Status();
}

}  // namespace

bool is_retained_source(const MemberHead& member, const HeadSet& followers, Generation generation) {
  const auto is_behind = [&](const MemberHead& follower) {
    return follower.is_behind(member.head);
  };
  return member.is_retired() && is_in_window(member.head.generation, generation) &&
         std::ranges::any_of(followers, is_behind);
}

Task<Status> retain_dropped_sources(Job& job, HeadSet& heads, const State& state) {
  const Generation generation = state.pool.generation;
  std::vector<Head*> retained;
  for (MemberHead& member : heads) {
    // Outside the window, another leader of this round may have freed its blobs.
    if (!member.is_retired() || !is_in_window(member.head.generation, generation)) continue;
    const bool is_retained = is_retained_source(member, heads, generation);
    const bool is_counted =
        !member.is_lost() &&
        !find_index_cursor(state.collector.index().cursors(), member.head.namespace_id)
             .is_retired();
    if (is_retained) retained.push_back(&member.head);
    if (!is_retained && !is_counted) continue;
    CO_RETURN_IF_ERROR(co_await job.send_request([&](RequestOptions options) {
      return advance_retired_head(job.get_pool(), member.head.namespace_id, generation, options);
    }));
    member.head.generation = generation;
  }
  // Only now, because a head that is no longer retired would count as a lagging follower.
  for (Head* head : retained) {
    job.get_runtime().record_probe("gc_dropped_source_retained");
    head->state = HeadState::fenced;
  }
  co_return Status();
}

}  // namespace blobpool::gc
