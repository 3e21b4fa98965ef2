#include "member/part_listing.h"

#include <ranges>

#include "blobpool/names.h"
#include "member/catalog.h"
#include "member/conflicts.h"
#include "member/runtime_pointer.h"

namespace blobpool {
namespace {

class TableListing final : public PartListing {
 public:
  TableListing(const Follower& follower, std::shared_ptr<NodeCache> cache, RecordSum records,
               std::string table, ListOptions options)
      : runtime_(cache->get_pool().get_runtime()),
        follower_(follower),
        cache_(std::move(cache)),
        records_(std::move(records)),
        table_(std::move(table)),
        options_(std::move(options)),
        scanner_(cache_, records_, std::max(options_.prefix, options_.start_after + '\0')) {}

  Task<Result<std::vector<PartInfo>>> read_parts() override { return runtime_.call(read_page()); }

  Task<Result<std::vector<PartInfo>>> read_all_pages() {
    std::vector<PartInfo> parts;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::vector<PartInfo> page, co_await read_page());
      if (page.empty()) co_return parts;
      parts.append_range(page | std::views::as_rvalue);
    }
  }

  [[nodiscard]] Task<Result<std::vector<PartInfo>>> list_range(ListOptions options) const override {
    const auto read_range = [&]() -> Task<Result<std::vector<PartInfo>>> {
      TableListing range(follower_, cache_, records_, table_, std::move(options));
      co_return co_await range.read_all_pages();
    };
    co_return co_await runtime_.call(read_range());
  }

 private:
  Task<Result<std::vector<PartInfo>>> read_page() {
    std::vector<PartInfo> parts;
    while (parts.empty() && options_.limit > 0 && scanner_.has_next_page()) {
      auto records = co_await scanner_.read_page(make_lookup_options(runtime_), page_record_count_);
      if (!records) co_return std::unexpected(make_node_error_transient(records.error()));
      page_record_count_ = std::min(4 * page_record_count_, RecordScanner::kPageRecordCount);
      parts = describe_parts(*std::move(records));
    }
    co_return parts;
  }

  std::vector<PartInfo> describe_parts(std::vector<RefRecord> records) {
    const TableWriters writers = follower_.get_table_writers();
    const auto is_same_part = [](const RefRecord& left, const RefRecord& right) {
      return left.named.part == right.named.part;
    };
    std::erase_if(records, [](const RefRecord& record) { return record.weight < 0; });
    std::vector<PartInfo> parts;
    for (const auto group : records | std::views::chunk_by(is_same_part)) {
      const std::string& part = group.front().named.part;
      if (!part.starts_with(options_.prefix)) options_.limit = 0;
      if (options_.limit == 0) break;
      --options_.limit;
      RefList refs;
      for (RefRecord& record : group) refs.push_back(std::move(record.named.ref));
      parts.push_back(describe_part(writers, part, refs));
    }
    return parts;
  }

  Runtime& runtime_;
  const Follower& follower_;
  std::shared_ptr<NodeCache> cache_;
  RecordSum records_;
  std::string table_;
  /// Its `limit` counts down.
  ListOptions options_;
  RecordScanner scanner_;
  /// Grows, because a listing with a prefix or a limit usually ends after a few parts.
  std::size_t page_record_count_ = 16;
};

Task<Result<std::shared_ptr<TableListing>>> make_listing(const CatalogServices& services,
                                                         std::string table, ListOptions options) {
  CO_RETURN_IF_ERROR(check_name("table", table));
  CO_ASSIGN_OR_RETURN(
      const std::string stored_table,
      co_await wait_for_table(services, table, options.min_position, options.snapshot));
  if (options.snapshot.empty())
    CO_RETURN_IF_ERROR(services.follower.get_table_availability(table, TableUse::list_parts));
  CO_ASSIGN_OR_RETURN(const NamespaceState* state, services.own_namespace.get_live_state());
  co_return make_shared_on<TableListing>(services.runtime, services.follower,
                                         state->refs.get_cache(),
                                         RecordSum::from_table(state->refs.get_table(stored_table)),
                                         std::move(table), std::move(options));
}

}  // namespace

Task<Result<std::shared_ptr<PartListing>>> open_listing(const CatalogServices& services,
                                                        std::string table, ListOptions options) {
  co_return co_await make_listing(services, std::move(table), std::move(options));
}

Task<Result<std::vector<PartInfo>>> list_parts(const CatalogServices& services, std::string table,
                                               ListOptions options) {
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await make_listing(services, std::move(table), std::move(options)));
  co_return co_await listing->read_all_pages();
}

}  // namespace blobpool
