#include "clickhouse/disk/part_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <vector>

namespace blobpool::clickhouse {

std::optional<PartName> PartName::parse(std::string_view name) {
  constexpr std::size_t kFieldCount = 5;
  std::vector<std::string_view> fields = absl::StrSplit(name, '_');
  if (fields.size() == kFieldCount - 1) fields.emplace_back("0");
  if (fields.size() != kFieldCount || name.contains('/')) return std::nullopt;
  PartName part{.partition = std::string(fields[0])};
  const bool is_valid = absl::SimpleAtoi(fields[1], &part.min_block) &&
                        absl::SimpleAtoi(fields[2], &part.max_block) &&
                        absl::SimpleAtoi(fields[3], &part.level) &&
                        absl::SimpleAtoi(fields[4], &part.mutation);
  // The deprecated DATE_DATE_MINBLOCK_MAXBLOCK_LEVEL has a date in place of the first block.
  return is_valid && part.min_block <= part.max_block ? std::optional(part) : std::nullopt;
}

bool PartName::covers(const PartName& other) const {
  return partition == other.partition && min_block <= other.min_block &&
         max_block >= other.max_block && level >= other.level && mutation >= other.mutation;
}

std::uint64_t PartName::get_data_version() const {
  // The rows of a patch part can be older than its name says.
  if (partition.starts_with("patch-")) return 0;
  return mutation > 0 ? mutation : min_block;
}

std::optional<std::uint64_t> parse_mutation_number(std::string_view file_name) {
  std::uint64_t number = 0;
  const bool is_valid = absl::ConsumePrefix(&file_name, "mutation_") &&
                        absl::ConsumeSuffix(&file_name, ".txt") &&
                        absl::SimpleAtoi(file_name, &number);
  return is_valid ? std::optional(number) : std::nullopt;
}

}  // namespace blobpool::clickhouse
