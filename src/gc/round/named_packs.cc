#include "gc/round/named_packs.h"

#include "base/safety_rule.h"
#include "gc/index/mark_output.h"
#include "refs/log/log_reader.h"

namespace blobpool::gc {

Task<Result<NamedPacks>> list_named_packs(Job& job, const HeadSet& heads) {
  NamedPacks packs;
  if (!job.get_runtime().is_enforced(SafetyRule::retain_named_packs)) co_return packs;
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      job.get_runtime(), heads.size(), kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        const Head& head = heads[index].head;
        for (const ContentKey& key : head.get_directory_keys()) {
          const auto directory = co_await job.send_request([&](RequestOptions options) {
            return read_directory(job.get_pool(), head.namespace_id, key, options);
          });
          if (!directory && !is_damage_error(directory.error())) {
            co_return std::unexpected(directory.error());
          }
          if (directory) {
            directory->visit_ranges([&](const NodeRange& range) { packs.keys.insert(range.pack); });
          } else {
            packs.retained_bound = std::max(packs.retained_bound, get_blob_bound(key.generation));
          }
        }
        co_return Status();
      }));
  co_return packs;
}

}  // namespace blobpool::gc
