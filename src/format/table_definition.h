#pragma once

#include <string_view>

namespace blobpool {

/// The ref in which a mount keeps the `.sql` file of a ClickHouse table.
inline constexpr std::string_view kTableDefinitionRef = "table.sql";

/// Such a table is named DATABASE.TABLE.
inline bool can_have_definition(std::string_view table) { return table.contains('.'); }

}  // namespace blobpool
