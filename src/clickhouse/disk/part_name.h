#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace blobpool::clickhouse {

/// PARTITION_MINBLOCK_MAXBLOCK_LEVEL[_MUTATION]. A table numbers its inserts and mutations from one
/// counter of blocks.
struct PartName {
  std::string partition;
  std::uint64_t min_block = 0;
  std::uint64_t max_block = 0;
  std::uint64_t level = 0;
  std::uint64_t mutation = 0;

  static std::optional<PartName> parse(std::string_view name);

  /// True if this part makes `other` obsolete, or is `other`.
  [[nodiscard]] bool covers(const PartName& other) const;
  /// Mutations with a higher number have not been applied to the part.
  [[nodiscard]] std::uint64_t get_data_version() const;

  friend auto operator<=>(const PartName&, const PartName&) = default;
};

/// Returns the N of "mutation_N.txt".
std::optional<std::uint64_t> parse_mutation_number(std::string_view file_name);

}  // namespace blobpool::clickhouse
