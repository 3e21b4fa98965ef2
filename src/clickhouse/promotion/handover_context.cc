#include "clickhouse/promotion/handover_context.h"

#include "clickhouse/disk/clickhouse_policy.h"
#include "clickhouse/sql/view_links.h"

namespace blobpool::clickhouse {

Task<Status> HandoverContext::update_disk(std::function<void(TableSwaps&)> function) const {
  co_return co_await host.call_policy(
      std::string(kClickHouseDisk), [&](filesystem::Policy& policy) {
        function(dynamic_cast<ClickHousePolicy&>(policy).get_table_swaps());
      });
}

Task<Status> HandoverContext::add_stub(TableName name, std::string text) const {
  Status status;
  CO_RETURN_IF_ERROR(co_await update_disk(
      [&](TableSwaps& swaps) { status = swaps.add_stub(name, std::move(text)); }));
  co_return status;
}

Task<Status> HandoverContext::remove_stub(TableName name) const {
  co_return co_await update_disk([&](TableSwaps& swaps) { swaps.remove_stub(name); });
}

TableName HandoverContext::make_swap_name(const TableName& name, std::string_view text) const {
  // A materialized view cannot leave the database of its inner table. Its name resembles that
  // table's, so that a Merge pattern such as "_[0-9]" matches neither.
  const std::optional<ViewLinks> links = parse_view_links(text, name.database);
  return {links && links->has_inner_table ? name.database : std::string(kScratchDatabase),
          fmt::format("{}id.{:016x}", kSwapPrefix, runtime.get_random().generate_bits())};
}

}  // namespace blobpool::clickhouse
