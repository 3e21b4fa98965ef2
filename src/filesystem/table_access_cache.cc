#include "filesystem/table_access_cache.h"

#include "filesystem/store_retry.h"

namespace blobpool::filesystem {

std::optional<bool> TableAccessCache::find_writability(const std::string& table) const {
  const auto entry = access_by_table_.find(table);
  return entry == access_by_table_.end() ? std::nullopt : std::optional(entry->second.is_writable);
}

bool TableAccessCache::may_become_writable(const std::string& table) const {
  const auto entry = access_by_table_.find(table);
  return entry == access_by_table_.end() || entry->second.is_writable ||
         entry->second.is_awaiting_handover;
}

Task<bool> TableAccessCache::fetch_writability(std::string table, bool has_own_ref) {
  while (!access_by_table_.contains(table)) {
    const std::uint64_t invalidation_count = invalidation_count_;
    const Result<TableAccess> access = co_await retry_through_outages(
        runtime_, "mount_waits_for_member", [&]() -> Task<Result<TableAccess>> {
          Result<TableAccess> result = co_await member_.get_table_access(table);
          if (has_own_ref && has_error(result, ErrorCode::not_mounted))
            co_return TableAccess{.is_writable = true};
          co_return result;
        });
    if (invalidation_count != invalidation_count_) continue;
    access_by_table_[table] = {access && access->is_writable,
                               access && !access->is_writable && access->writer.empty()};
  }
  co_return access_by_table_.at(table).is_writable;
}

void TableAccessCache::invalidate_table(const std::string& table) { access_by_table_.erase(table); }

void TableAccessCache::invalidate_tables() {
  access_by_table_.clear();
  ++invalidation_count_;
}

}  // namespace blobpool::filesystem
