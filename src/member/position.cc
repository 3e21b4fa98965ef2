#include "member/position.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "replication/follow/position_tracker.h"

namespace blobpool {

std::string format_position(const CatalogServices& services, Sequence sequence) {
  return fmt::format("{}-{}", services.own_namespace.get_id().value(), sequence);
}

Result<Version> parse_position(std::string_view position) {
  const std::pair<std::string_view, std::string_view> fields =
      absl::StrSplit(position.substr(0, position.find('.')), absl::MaxSplits('-', 1));
  const std::optional<NamespaceId> id = parse_namespace_id(fields.first);
  Sequence sequence = 0;
  if (id && absl::SimpleAtoi(fields.second, &sequence)) return Version{*id, sequence};
  return make_error(ErrorCode::invalid_argument, "position={:?} is malformed", position);
}

Task<Result<const NamespaceState*>> wait_for_position(const CatalogServices& services,
                                                      std::string min_position, std::string table) {
  if (!min_position.empty()) {
    CO_ASSIGN_OR_RETURN(const Version position, parse_position(min_position));
    CO_RETURN_IF_ERROR(co_await services.position_tracker.wait_for_position(position, table));
  }
  if (!table.empty())
    CO_RETURN_IF_ERROR(services.follower.get_table_availability(table, TableUse::read_part));
  co_return services.own_namespace.get_live_state();
}

}  // namespace blobpool
