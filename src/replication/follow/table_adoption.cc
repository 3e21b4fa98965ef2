#include "replication/follow/table_adoption.h"

#include <ranges>

#include "base/when_all.h"
#include "refs/log/checkpoint_writer.h"

namespace blobpool {

Task<Result<std::vector<std::string>>> adopt_tables(CommitQueue& commit_queue,
                                                    const NamespaceState& own, const Head& head,
                                                    const NamespaceState& source,
                                                    std::vector<std::string> tables,
                                                    FollowCursor cursor,
                                                    std::shared_ptr<const bool> is_stopped) {
  BLOBPOOL_ASSERT(cursor.is_partial && cursor.get_log_cursor() == head.get_cursor());
  Pool& pool = own.refs.get_cache()->get_pool();
  LayeredRefs refs(own.refs.get_cache());
  Transaction change{.cursor = cursor};
  for (const std::string& name : tables) {
    const LayeredTable& table = source.refs.get_table(name);
    if (table.ref_count == 0 || own.summary.get_version_vectors().contains(name)) continue;
    refs.add_table(name, table);
    change.skipped_versions.append_range(source.summary.list_versions(name));
  }
  const Lease& lease = commit_queue.get_lease();
  // The source keeps its packs named only until the end of its head's generation.
  const Generation generation = lease.get_head().generation;
  if (refs.count_refs() < commit_queue.get_limits().min_shared_ref_count ||
      head.generation < generation) {
    co_return tables;
  }

  const auto store_directory = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(change.attached_tables,
                        co_await store_tables(lease, std::move(refs), commit_queue.get_limits()));
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await when_all(
      pool.get_runtime(), store_directory(),
      upload_carried_blobs(pool, head.carried_blobs, pool.make_request_options())));
  const auto is_attached = std::make_shared<bool>();
  const auto build = [=, &own](TransactionBuilder& builder) {
    const auto is_used = [&](const std::string& name) {
      return own.summary.get_version_vectors().contains(name) || builder.is_table_in_batch(name);
    };
    *is_attached =
        !*is_stopped && builder.get_generation() == generation &&
        std::ranges::none_of(change.attached_tables->directory->tables | std::views::keys, is_used);
    if (*is_attached) builder.set_table_change(change);
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await commit_queue.commit({.build = build}));
  if (!*is_attached) co_return tables;
  pool.get_runtime().record_probe("source_tables_attached");
  std::erase_if(tables, [&](const std::string& name) {
    return change.attached_tables->directory->tables.contains(name);
  });
  co_return tables;
}

}  // namespace blobpool
