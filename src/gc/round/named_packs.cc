#include "gc/round/named_packs.h"

#include "refs/log/log_reader.h"

namespace blobpool::gc {

Task<Result<std::optional<PackKeys>>> list_named_packs(Job& job, const HeadSet& heads) {
  PackKeys keys;
  bool is_complete = true;
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      job.get_runtime(), heads.size(), kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        const Head& head = heads[index].head;
        is_complete = is_complete && !heads[index].damage;
        for (const ContentKey& key : head.get_directory_keys()) {
          const auto directory =
              co_await read_directory(job.get_pool(), head.namespace_id, key, Job::kBulkOptions);
          if (!directory && !is_damage_error(directory.error())) {
            co_return std::unexpected(directory.error());
          }
          is_complete = is_complete && directory;
          if (directory) {
            directory->visit_ranges([&](const NodeRange& range) { keys.insert(range.pack); });
          }
        }
        co_return Status();
      }));
  co_return is_complete ? std::optional(std::move(keys)) : std::nullopt;
}

}  // namespace blobpool::gc
