#include "member/maintenance/repacker.h"

#include "base/log.h"
#include "gc/round/manifest_reader.h"

namespace blobpool {
namespace {

constexpr std::size_t kManifestConcurrency = 32;
// About 40 MB of refs, and over a grace window of work.
constexpr std::size_t kMaxPartsPerPass = 100'000;

/// True if the member follows the one that repacks the refs that `origin` put in `table`.
bool follows_writer(const MaintenanceContext& context, const std::string& table,
                    NamespaceId origin) {
  const std::shared_ptr<const PoolState> state = context.pool.get_cached_state();
  const TableWriters writers = context.follower.get_table_writers();
  const Registration* writer = state->find_registration(writers.get_writer(table, origin));
  return writer != nullptr && context.follower.is_following(writer->namespace_id, table);
}

/// A relocation turns the old manifest into dead space. A part of the same pass that kept chunks in
/// that blob would be relocated again after the erasure delay, and would retain it until then.
void add_manifest_blobs(const PartRefs& parts, gc::SparseBlobs& blobs) {
  std::set<BlobKey> keys(std::from_range, blobs.keys);
  for (const auto& [id, refs] : parts) keys.insert(id.blob);
  blobs.keys.assign_range(keys);
}

}  // namespace

Repacker::Repacker(const MaintenanceContext& context) : context_(context) {
  context.members.serve_method<proto::RelocationRequest>(
      PeerMethod::list_relocations, std::bind_front(&Repacker::answer_request, this));
  runtime_.spawn(run_passes());
}

Task<> Repacker::run_passes() {
  while (true) {
    const Generation generation =
        co_await context_.collector.wait_for_index(adopted_parts_generation_);
    // A member that waits for a skipped pass may be one for which this pass waits.
    own_parts_generation_ = adopted_parts_generation_ = generation - 1;
    progressed_.notify_all();
    std::erase_if(relocations_, [&](const auto& entry) {
      return !is_in_window(entry.second.evidence, generation);
    });
    if (context_.collector.is_repacking_due() && context_.own_namespace.get_live_commit_queue()) {
      const Status status = co_await run_pass(generation);
      if (!status) log_event(LogLevel::info, "repack_interrupted", "{}", status.error());
    }
    own_parts_generation_ = adopted_parts_generation_ = generation;
    progressed_.notify_all();
  }
}

Task<Status> Repacker::run_pass(Generation generation) {
  CO_ASSIGN_OR_RETURN(const Selection selection, co_await select_parts());
  if (!selection.blobs) co_return Status();
  CO_ASSIGN_OR_RETURN(auto commit_queue, context_.own_namespace.get_live_commit_queue());
  PartRepacker repacker(context_, std::move(commit_queue), *selection.blobs, relocations_);
  CO_RETURN_IF_ERROR(co_await repacker.repack_parts(selection.own_parts));
  own_parts_generation_ = generation;
  progressed_.notify_all();
  if (selection.adopted_parts.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await fetch_relocations(generation));
  co_return co_await repacker.repack_parts(selection.adopted_parts);
}

Task<Result<Repacker::Selection>> Repacker::select_parts() {
  const auto is_candidate = [&](const std::string& table, const Ref& ref) {
    return !follows_writer(context_, table, ref.version.origin);
  };
  const auto has_only_followed_writers = [&](const std::string& table) {
    const auto& vectors =
        context_.own_namespace.get_memory().get_state().summary.get_version_vectors();
    return vectors.contains(table) &&
           std::ranges::all_of(vectors.at(table), [&](const auto& entry) {
             return follows_writer(context_, table, entry.first);
           });
  };
  Selection selection;
  CO_RETURN_IF_ERROR(co_await context_.scan_refs(
      is_candidate,
      [&](std::vector<NamedRef> page) -> Task<Status> {
        if (!selection.blobs) {
          CO_ASSIGN_OR_RETURN(selection.blobs, co_await context_.collector.select_sparse_blobs());
        }
        co_return co_await run_in_parallel(
            runtime_, page.size(), kManifestConcurrency, [&](std::size_t index) -> Task<Status> {
              co_return skip_damaged_part(page[index],
                                          co_await select_part(page[index], selection));
            });
      },
      has_only_followed_writers));
  if (selection.blobs && selection.blobs->has_outside_users) {
    reused_blobs_ = std::move(selection.reused_blobs);
    add_manifest_blobs(selection.own_parts, *selection.blobs);
    add_manifest_blobs(selection.adopted_parts, *selection.blobs);
  }
  co_return selection;
}

Task<Status> Repacker::select_part(const NamedRef& named, Selection& selection) {
  const gc::SparseBlobs& blobs = selection.blobs.value();
  const ManifestId& id = named.ref.manifest;
  if (!blobs.contains(id.blob)) {
    if (id.self_contained_size > 0 || !blobs.has_outside_users) co_return Status();
    if (!reused_blobs_.contains(id.checksum)) {
      CO_ASSIGN_OR_RETURN(auto keys, co_await list_reused_blobs(id));
      reused_blobs_[id.checksum] = std::move(keys);
    }
    const auto& keys = selection.reused_blobs[id.checksum] = reused_blobs_.at(id.checksum);
    if (std::ranges::none_of(keys, [&](const BlobKey& key) { return blobs.contains(key); })) {
      co_return Status();
    }
  }
  const bool is_own = !named.ref.is_borrowed && context_.follower.get_table_writers().is_own_origin(
                                                    named.table, named.ref.version.origin);
  PartRefs& parts = is_own ? selection.own_parts : selection.adopted_parts;
  if (parts.size() < kMaxPartsPerPass || parts.contains(id)) parts[id].push_back(named);
  co_return Status();
}

// Bypasses the manifest cache, which a scan of all refs would evict.
Task<Result<std::vector<BlobKey>>> Repacker::list_reused_blobs(ManifestId id) {
  const RequestOptions options = gc::make_request_options(context_.pool, RequestClass::background);
  CO_ASSIGN_OR_RETURN(const Bytes encoded,
                      co_await fetch_encoded_manifest(context_.pool.get_store(), id, options));
  const auto list_keys = [&](const Manifest& manifest) {
    std::vector<BlobKey> keys;
    for (const BlobRecord& blob :
         gc::list_manifest_blobs(ManifestRecord::from_id(id, 1, 0), manifest)) {
      if (blob.key != id.blob && blob.get_dead_space() > 0) keys.push_back(blob.key);
    }
    return keys;
  };
  co_return co_await runtime_.offload(
      [&] { return decode_manifest(id, encoded).transform(list_keys); }, WorkerPool::background);
}

Task<Status> Repacker::fetch_relocations(Generation generation) {
  gc::Job job(context_.pool, context_.tuning);
  const std::shared_ptr<const PoolState> state = context_.pool.get_cached_state();
  CO_ASSIGN_OR_RETURN(const gc::HeadSet heads, co_await gc::read_heads(job, *state));
  const auto own_head = std::ranges::find_if(heads, [&](const gc::MemberHead& member) {
    return member.head.namespace_id == context_.own_namespace.get_id();
  });
  const auto own_index = static_cast<std::size_t>(own_head - heads.begin());
  co_return co_await run_in_parallel(
      runtime_, heads.size(), gc::kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        if (index == own_index || !heads[index].is_running) co_return Status();
        // A member that does not answer costs only a second copy.
        auto relocations = co_await context_.members.wait_for_repacking(heads[index], generation,
                                                                        index < own_index);
        if (relocations) relocations_.merge(*relocations);
        co_return Status();
      });
}

Task<Result<proto::RelocationReply>> Repacker::answer_request(proto::RelocationRequest request) {
  const Generation& generation =
      request.awaits_adopted_parts() ? adopted_parts_generation_ : own_parts_generation_;
  const auto is_finished = [&] { return generation >= request.generation(); };
  const TimePoint deadline = runtime_.get_time() + MemberClient::kRelocationPollTimeout;
  // This member may not have seen that index yet.
  if (!is_finished()) std::ignore = co_await context_.pool.read_state({.deadline = deadline});
  CO_RETURN_IF_ERROR(context_.own_namespace.get_live_commit_queue());
  proto::RelocationReply reply;
  reply.set_is_finished(co_await progressed_.wait_until(is_finished, deadline));
  if (reply.is_finished()) write_replacements(relocations_, *reply.mutable_replacements());
  co_return reply;
}

}  // namespace blobpool
