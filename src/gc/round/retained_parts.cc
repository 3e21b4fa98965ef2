#include "gc/round/retained_parts.h"

#include <ranges>

#include "gc/index/sorter.h"

namespace blobpool::gc {
namespace {

/// The refs of one stopped member to one manifest.
struct StoppedRefs {
  BlobKey blob;
  std::uint32_t offset = 0;
  std::uint32_t member_index = 0;
  std::int64_t count = 0;
  std::uint64_t logical_bytes = 0;

  [[nodiscard]] const ContentKey& get_shard_key() const { return blob; }
  [[nodiscard]] auto get_manifest() const { return std::tie(blob, offset); }
  [[nodiscard]] auto get_identity() const { return std::tie(blob, offset, member_index); }
  void add_change(const StoppedRefs& change) { count += change.count; }
};

/// Adds the manifests of which the stopped members hold every ref. Both inputs are sorted.
void add_retained_parts(std::span<const ManifestRecord> manifests,
                        std::span<const StoppedRefs> refs,
                        std::vector<proto::RetainedParts>& members) {
  for (const ManifestRecord& manifest : manifests) {
    const auto holders =
        std::ranges::equal_range(refs, manifest.get_identity(), {}, &StoppedRefs::get_manifest);
    std::int64_t stopped_count = 0;
    for (const StoppedRefs& holder : holders) stopped_count += holder.count;
    if (stopped_count < manifest.count) continue;
    for (const StoppedRefs& holder : holders) {
      proto::RetainedParts& parts = members[holder.member_index];
      parts.set_part_count(parts.part_count() + 1);
      parts.set_logical_bytes(parts.logical_bytes() + holder.logical_bytes);
    }
  }
}

Task<Status> add_member_refs(Job& job, const MemberHead& member, std::uint32_t member_index,
                             Sorter<StoppedRefs>& sorter) {
  const Result<SummaryRecords> summary =
      co_await scan_member_refs(job, member, [&](std::vector<NamedRef> refs) -> Task<Status> {
        std::vector<StoppedRefs> records;
        co_await job.offload([&] {
          for (const auto& [table, part, ref] : std::exchange(refs, {})) {
            records.push_back(
                {ref.manifest.blob, ref.manifest.offset, member_index, 1, ref.byte_count});
          }
        });
        co_return co_await sorter.add_records(std::move(records));
      });
  // The figures of a damaged namespace are lower bounds.
  if (summary || is_damage_error(summary.error())) co_return Status();
  co_return std::unexpected(summary.error());
}

}  // namespace

Task<Result<std::vector<proto::RetainedParts>>> measure_retained_parts(IndexStore& store,
                                                                       const HeadSet& heads,
                                                                       const IndexRun& manifests) {
  Job& job = store.get_job();
  std::vector<proto::RetainedParts> members;
  Sorter<StoppedRefs> sorter(store);
  for (const MemberHead& member : heads | std::views::filter(&MemberHead::is_stopped)) {
    job.begin_phase("measuring stopped members");
    CO_RETURN_IF_ERROR(co_await add_member_refs(job, member, members.size(), sorter));
    members.emplace_back().set_namespace_id(std::to_underlying(member.head.namespace_id));
  }
  CO_RETURN_IF_ERROR(co_await sorter.merge_records(
      [&](KeyRange range, std::vector<StoppedRefs>& refs) -> Task<Status> {
        if (refs.empty()) co_return Status();
        co_return co_await scan_run<ManifestRecord>(
            store, manifests, range,
            [&](KeyRange, std::vector<ManifestRecord>& window) -> Task<Status> {
              co_await job.offload([&] { add_retained_parts(window, refs, members); });
              co_return Status();
            });
      }));
  co_return members;
}

}  // namespace blobpool::gc
