#include "filesystem/clickhouse/part_names.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/log.h"
#include "http/fields.h"

namespace blobpool::filesystem {
namespace {

struct PartName {
  std::string partition;
  std::uint64_t max_block = 0;
  std::uint64_t level = 0;
  std::optional<std::uint64_t> mutation;
};

/// A partition id has no underscore.
std::optional<PartName> parse_part_name(std::string_view name) {
  const std::vector<std::string_view> fields = absl::StrSplit(name, '_');
  if (fields.size() != 4 && fields.size() != 5) return std::nullopt;
  const auto max_block = http::parse_decimal(fields[2]);
  const auto level = http::parse_decimal(fields[3]);
  if (!http::parse_decimal(fields[1]) || !max_block || !level) return std::nullopt;
  return PartName{std::string(fields[0]), *max_block, *level,
                  fields.size() == 5 ? http::parse_decimal(fields[4]) : std::nullopt};
}

std::uint64_t get_max_block(std::string_view name) {
  if (absl::ConsumePrefix(&name, "mutation_") && absl::ConsumeSuffix(&name, ".txt")) {
    return http::parse_decimal(name).value_or(0);
  }
  const std::optional<PartName> part = parse_part_name(name);
  return part ? std::max(part->max_block, part->mutation.value_or(0)) : 0;
}

std::optional<PartName> parse_insert_name(const Node& insert) {
  return parse_part_name(absl::StripPrefix(insert.name, kInsertPrefix));
}

}  // namespace

bool is_part_name(std::string_view name) {
  const std::vector<std::string_view> fields = absl::StrSplit(name, '_');
  const auto is_number = [](std::string_view field) {
    return http::parse_decimal(field).has_value();
  };
  return !std::ranges::search_n(std::span(fields).subspan(1), 3, true, {}, is_number).empty();
}

std::optional<std::uint64_t> parse_mutation_version(std::string_view part_name) {
  return parse_part_name(part_name).and_then([](const PartName& part) { return part.mutation; });
}

void publish_committed_inserts(Tree& tree, Node& directory, std::vector<NodePointer> inserts) {
  std::uint64_t block = 0;
  for (const auto& [name, child] : directory.children) block = std::max(block, get_max_block(name));
  std::erase_if(inserts, [](const NodePointer& insert) { return !parse_insert_name(*insert); });
  std::ranges::sort(
      inserts, {}, [](const NodePointer& insert) { return parse_insert_name(*insert)->max_block; });
  for (const NodePointer& insert : inserts) {
    const PartName part = parse_insert_name(*insert).value();
    const std::string name = fmt::format("{0}_{1}_{1}_{2}", part.partition, ++block, part.level);
    log_event(LogLevel::info, "mount_insert_recovered", "table={} part={} new_part={}",
              insert->ref->name.first, insert->name, name);
    Tree::link_node(directory, name, Tree::unlink_node(*insert));
    tree.mark_dirty(*insert);
  }
}

}  // namespace blobpool::filesystem
