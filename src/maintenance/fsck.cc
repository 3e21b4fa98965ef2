#include "maintenance/fsck.h"

#include <map>
#include <set>

#include "format/proto_conversion.h"
#include "gc/index/index_digest.h"
#include "gc/round/manifest_reader.h"
#include "maintenance/damaged_blobs.h"
#include "maintenance/reachability.h"
#include "maintenance/repair/catalog_repair.h"
#include "refs/head/void_snapshot.h"
#include "replication/follow/divergence.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kMaxRefsPerProblem = 100;

/// Finds the refs that defects affect, in heads that are read after the scan. A blob that is
/// missing is a problem only if one of these reaches it: otherwise it may have been collected.
class DefectTracer {
 public:
  DefectTracer(Job& job, const ReachabilityReport& reachability)
      : job_(job), reachability_(reachability) {
    for (const BlobDefect& defect : reachability.defects) {
      defects_.try_emplace({defect.blob, defect.offset}, defect.error);
      for (const std::uint32_t index :
           reachability.owner_sets[defect.owner_set_index].owner_indices) {
        const Owner& owner = reachability.owners[index];
        tables_by_member_[owner.member_index].insert(owner.table);
      }
    }
  }

  Task<Result<std::vector<Problem>>> find_problems() {
    job_.begin_phase("tracing damage", tables_by_member_.size());
    for (const auto& [member_index, tables] : tables_by_member_) {
      const MemberHead& scanned = reachability_.members[member_index];
      CO_RETURN_IF_ERROR(co_await scan_current_head(
          job_, {scanned.name, scanned.head.namespace_id},
          [&](const MemberHead& member) { return trace_member(member, tables); }));
      job_.add_progress(1);
    }
    std::vector<Problem> problems;
    for (const auto& [position, defect] : defects_) {
      if (defect.refs.empty() && defect.error.code == ErrorCode::not_found) continue;
      problems.push_back({make_blob_key(position.first),
                          defect.error.message,
                          {defect.refs.begin(), defect.refs.end()}});
    }
    co_return problems;
  }

 private:
  using Position = std::pair<BlobKey, std::optional<std::uint32_t>>;
  struct TracedDefect {
    Error error;
    std::set<std::string> refs;
  };

  Task<Status> trace_member(const MemberHead& member, const std::set<std::string>& tables) {
    CO_RETURN_IF_ERROR(
        co_await scan_member_refs(job_, member, [&](std::vector<NamedRef> refs) -> Task<Status> {
          std::erase_if(refs, [&](const NamedRef& named) { return !tables.contains(named.table); });
          co_return co_await run_in_parallel(
              job_.get_runtime(), refs.size(), kManifestConcurrency,
              [&](std::size_t index) { return trace_ref(member, refs[index]); });
        }));
    co_return Status();
  }

  Task<Status> trace_ref(const MemberHead& member, const NamedRef& named) {
    const std::string name = format_ref_name(member.name, named);
    const ManifestId& id = named.ref.manifest;
    add_ref(id.blob, id.offset, name);
    const Result<Manifest> manifest = co_await read_manifest(job_, reachability_.members, id);
    if (!manifest) {
      if (is_unreadable_error(manifest.error())) co_return Status();
      co_return std::unexpected(manifest.error());
    }
    for (const ManifestFile& file : manifest->files) {
      for (const Chunk& chunk : file.chunks)
        add_ref(chunk.location.blob, chunk.location.offset, name);
    }
    co_return Status();
  }

  void add_ref(const BlobKey& blob, std::uint32_t offset, const std::string& name) {
    for (const Position& position : {Position(blob, offset), Position(blob, std::nullopt)}) {
      const auto defect = defects_.find(position);
      if (defect != defects_.end() && defect->second.refs.size() < kMaxRefsPerProblem) {
        defect->second.refs.insert(name);
      }
    }
  }

  Job& job_;
  const ReachabilityReport& reachability_;
  std::map<Position, TracedDefect> defects_;
  std::map<std::size_t, std::set<std::string>> tables_by_member_;
};

Task<Status> read_whole_index(IndexStore& store, const proto::PublishedIndex& index) {
  CO_ASSIGN_OR_RETURN(const IndexRoot root, co_await store.read_index_root(index));
  CO_RETURN_IF_ERROR(co_await compute_index_digest(store, root, index.generation()));
  co_return Status();
}

}  // namespace

Task<Status> check_index(IndexStore& store, SharedState& shared, std::vector<Problem>& problems) {
  store.get_job().begin_phase("reading the index");
  CO_ASSIGN_OR_RETURN(const State state, co_await shared.read_state());
  const ContentKey root_key = read_message(state.collector.index().root());
  const Status status = co_await read_whole_index(store, state.collector.index());
  if (status || !is_unreadable_error(status.error())) co_return status;
  // A newer round deletes the objects that it has replaced.
  CO_ASSIGN_OR_RETURN(const State newer, co_await shared.read_state());
  if (has_error(status, ErrorCode::not_found) &&
      read_message(newer.collector.index().root()) != root_key) {
    co_return Status();
  }
  problems.push_back(
      {make_index_key(root_key),
       fmt::format("the pool index is damaged, and `blobpool gc --full` rebuilds it: {}",
                   status.error().message)});
  co_return Status();
}

Task<Result<CheckReport>> check_pool(IndexStore& store, SharedState& shared, bool is_deep) {
  CO_ASSIGN_OR_RETURN(const ReachabilityReport reachability,
                      co_await scan_reachability(store, is_deep));
  CheckReport report{
      .member_count = reachability.members.size() + reachability.namespace_problems.size(),
      .manifest_count = reachability.manifest_count,
      .unreferenced_blob_count = reachability.unreferenced_blob_count,
      .unreferenced_bytes = reachability.unreferenced_bytes,
      .problems = reachability.namespace_problems,
      .is_truncated = reachability.is_truncated};
  for (const Owner& owner : reachability.owners) {
    report.ref_count += owner.part_count;
    if (const auto snapshot = find_void_snapshot(owner.table)) {
      report.void_snapshots.insert(reachability.members[owner.member_index].name + '@' + *snapshot);
    }
  }
  for (const OwnerSet& owners : reachability.owner_sets) {
    report.blob_count += owners.blob_count;
    report.blob_bytes += owners.byte_count;
  }
  DefectTracer tracer(store.get_job(), reachability);
  CO_ASSIGN_OR_RETURN(const std::vector<Problem> problems, co_await tracer.find_problems());
  report.problems.append_range(problems);
  CO_RETURN_IF_ERROR(co_await check_index(store, shared, report.problems));
  CO_ASSIGN_OR_RETURN(const std::string catalog_damage,
                      co_await repair_catalog(store.get_job(), /*is_dry_run=*/true));
  if (!catalog_damage.empty())
    report.problems.push_back({std::string(kPoolCatalogKey), catalog_damage});
  for (const Registration& member : shared.get_cached()->pool.registrations) {
    if (!member.is_diverged()) continue;
    report.problems.push_back(
        {make_head_key(member.namespace_id), make_divergence_error(member.name).message});
  }
  std::set<BlobKey> damaged_blobs;
  for (const BlobDefect& defect : reachability.defects) {
    if (defect.error.code == ErrorCode::corrupt) damaged_blobs.insert(defect.blob);
  }
  // A check needs only the right to read the bucket.
  const Status recorded = co_await record_damaged_blobs(shared, std::move(damaged_blobs));
  if (!has_error(recorded, ErrorCode::access_denied)) CO_RETURN_IF_ERROR(recorded);
  co_return report;
}

}  // namespace blobpool::gc
