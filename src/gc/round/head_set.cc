#include "gc/round/head_set.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "gc/leader/shared_state.h"
#include "refs/head/fence.h"
#include "refs/head/verdict.h"
#include "refs/log/log_reader.h"
#include "refs/state/namespace_state.h"

namespace blobpool::gc {
namespace {

template <typename T>
Result<T> add_member_name(std::string_view name, Result<T> result) {
  if (result) return result;
  return make_error(result.error().code, "member={}: {}", name, result.error().message);
}

Task<Result<EffectiveHead>> read_registered_head(Job& job, const Registration& registration) {
  return job.send_request([&](RequestOptions options) {
    return read_head(job.get_pool(), registration.namespace_id, options);
  });
}

/// Turns the error of a read of the head into its damage, or returns it.
Task<Result<MemberHead>> describe_damaged_head(Job& job, const Registration& registration,
                                               Error error) {
  if (!is_damage_error(error))
    co_return add_member_name<MemberHead>(registration.name, std::unexpected(error));
  const Result<GetReply> reply = co_await job.send_request([&](RequestOptions options) {
    return job.get_pool().get_store().get_object({.key = make_head_key(registration.namespace_id)},
                                                 options);
  });
  if (!reply && !has_error(reply, ErrorCode::not_found)) co_return std::unexpected(reply.error());
  if (reply && decode_head(reply->body).value_or({}).namespace_id == registration.namespace_id) {
    co_return make_error(ErrorCode::storage_unavailable, "{}, but it has been replaced",
                         error.message);
  }
  co_return MemberHead{registration.name,
                       {.namespace_id = registration.namespace_id},
                       HeadDamage{std::move(error), reply ? reply->etag : ""}};
}

Task<Result<MemberHead>> wait_for_generation(Job& job, const Registration& registration,
                                             Generation generation) {
  Runtime& runtime = job.get_runtime();
  Pool& pool = job.get_pool();
  while (true) {
    Result<EffectiveHead> result = co_await read_registered_head(job, registration);
    if (!result) co_return co_await describe_damaged_head(job, registration, result.error());
    EffectiveHead& current = *result;
    if (current.head.generation >= generation || current.head.state == HeadState::retired ||
        !runtime.is_enforced(SafetyRule::round_barrier)) {
      co_return MemberHead{registration.name, std::move(current.head)};
    }
    if (!current.has_live_lease()) {
      runtime.record_probe("gc_fence");
      const Status fenced = co_await fence_head(pool, std::move(current), HeadState::fenced,
                                                generation, make_request_options(pool));
      if (fenced) continue;
      if (!fenced.error().is_transient() && !has_error(fenced, ErrorCode::precondition_failed)) {
        co_return std::unexpected(fenced.error());
      }
    }
    co_await runtime.sleep_for(get_barrier_poll_interval(pool.get_config()));
  }
}

}  // namespace

Task<Result<MemberHead>> read_member_head(Job& job, const Registration& registration) {
  const Result<EffectiveHead> current = co_await read_registered_head(job, registration);
  if (!current) co_return co_await describe_damaged_head(job, registration, current.error());
  const Head& presumed = current->get_presumed_head();
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await job.send_request([&](RequestOptions options) {
                        return has_required_blobs(job.get_pool(), presumed, options);
                      }));
  // A blob that is absent after the holder has confirmed the batch is lost, not still in flight.
  const bool is_committed =
      is_complete ||
      co_await job.get_pool().query_batch_status(
          presumed.holder, current->unconfirmed.value().get_id()) == BatchStatus::confirmed;
  co_return MemberHead{registration.name, is_committed ? presumed : current->head, std::nullopt,
                       current->has_live_lease()};
}

Task<Result<HeadSet>> read_heads(Job& job, const PoolState& state) {
  HeadSet heads(state.registrations.size());
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      job.get_runtime(), heads.size(), kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(heads[index],
                            co_await read_member_head(job, state.registrations[index]));
        co_return Status();
      }));
  co_return heads;
}

Task<Status> overwrite_head(Pool& pool, Head head, std::string etag) {
  PutRequest request = make_head_request(pool, head, etag);
  if (etag.empty()) {
    request.if_match.reset();
    request.if_absent = true;
  }
  CO_RETURN_IF_ERROR(
      co_await pool.get_store().put_object(std::move(request), make_request_options(pool)));
  co_return Status();
}

// A member sees a new generation within one renewal interval, and writes it within another. With a
// long grace window it is cheaper to wait for that than to poll.
Duration get_barrier_poll_interval(const PoolConfig& config) {
  const Duration renewal_interval = config.get_renewal_interval();
  return std::clamp(config.gc_grace / 40, renewal_interval / 4, renewal_interval * 9 / 4);
}

Task<Result<HeadSet>> pass_barrier(Job& job, const State& shared_state) {
  const PoolState& state = shared_state.pool;
  HeadSet heads(state.registrations.size());
  job.begin_phase("waiting for members", heads.size());
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      job.get_runtime(), heads.size(), kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        const Registration& registration = state.registrations[index];
        CO_ASSIGN_OR_RETURN(heads[index],
                            co_await wait_for_generation(job, registration, state.generation));
        CO_RETURN_IF_ERROR(co_await job.send_request([&](RequestOptions options) {
          return upload_carried_blobs(job.get_pool(), heads[index].head.carried_blobs, options);
        }));
        job.add_progress(1);
        co_return Status();
      }));
  co_return heads;
}

Task<Result<SummaryRecords>> scan_member_refs(
    Job& job, const MemberHead& member, std::function<Task<Status>(std::vector<NamedRef>)> visit) {
  const auto visit_refs = [&](std::vector<NamedRef> refs) -> Task<Status> {
    CO_RETURN_IF_ERROR(job.check_active());
    co_return co_await visit(std::move(refs));
  };
  co_return add_member_name(
      member.name, co_await scan_refs(job.get_pool(), member.head, Job::kBulkOptions, visit_refs));
}

Task<Status> scan_member_log(Job& job, const MemberHead& member, Sequence after_sequence,
                             std::function<Task<Status>(Batch)> visit) {
  const auto visit_batch = [&](Batch batch, const Bytes&) { return visit(std::move(batch)); };
  co_return add_member_name(member.name,
                            co_await read_batches(job.get_pool(), member.head, after_sequence,
                                                  Job::kBulkOptions, visit_batch));
}

Sequence find_sequence_before(const Head& head, Generation generation) {
  const auto entry = std::ranges::find_if(
      head.log, [&](const LogEntry& candidate) { return candidate.generation >= generation; });
  return entry == head.log.end() ? head.get_sequence() : entry->first_sequence - 1;
}

const CarriedBlob* find_carried_blob(const HeadSet& heads, const BlobKey& key) {
  for (const MemberHead& member : heads) {
    const auto blob = std::ranges::find(member.head.carried_blobs, key, &CarriedBlob::key);
    if (blob != member.head.carried_blobs.end()) return &*blob;
  }
  return nullptr;
}

TableName TableName::parse(std::string_view stored_name) {
  const std::size_t separator = stored_name.find(kHiddenTablePrefix, 1);
  if (separator == std::string_view::npos) return {.table = std::string(stored_name)};
  return {.table = std::string(stored_name.substr(separator + 1)),
          .snapshot = std::string(stored_name.substr(1, separator - 1))};
}

std::string format_ref_name(std::string_view member, const NamedRef& ref) {
  const TableName name = TableName::parse(ref.table);
  return fmt::format("{}{}{}:{}/{}", member, name.snapshot.empty() ? "" : "@", name.snapshot,
                     name.table, ref.part);
}

}  // namespace blobpool::gc
