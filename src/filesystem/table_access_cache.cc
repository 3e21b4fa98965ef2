#include "filesystem/table_access_cache.h"

#include "filesystem/store_retry.h"

namespace blobpool::filesystem {

std::optional<bool> TableAccessCache::find_writability(const std::string& table) const {
  const auto entry = is_writable_.find(table);
  return entry == is_writable_.end() ? std::nullopt : std::optional(entry->second);
}

Task<bool> TableAccessCache::fetch_writability(std::string table, bool has_own_ref) {
  while (!is_writable_.contains(table)) {
    const std::uint64_t invalidation_count = invalidation_count_;
    const Result<TableAccess> access = co_await retry_through_outages(
        runtime_, "mount_waits_for_member", [&]() -> Task<Result<TableAccess>> {
          Result<TableAccess> result = co_await member_.get_table_access(table);
          if (has_own_ref && has_error(result, ErrorCode::not_mounted))
            co_return TableAccess{.is_writable = true};
          co_return result;
        });
    if (invalidation_count == invalidation_count_)
      is_writable_[table] = access && access->is_writable;
  }
  co_return is_writable_.at(table);
}

void TableAccessCache::invalidate_table(const std::string& table) { is_writable_.erase(table); }

void TableAccessCache::invalidate_tables() {
  is_writable_.clear();
  ++invalidation_count_;
}

}  // namespace blobpool::filesystem
