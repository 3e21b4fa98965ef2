#include "clickhouse/disk/table_directory.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/log.h"
#include "http/fields.h"

namespace blobpool::clickhouse {
namespace {

std::uint64_t get_max_block(std::string_view name) {
  const std::optional<PartName> part = PartName::parse(name);
  return part ? std::max(part->max_block, part->mutation) : parse_mutation_number(name).value_or(0);
}

using NamedPart = std::pair<PartName, const Node*>;

/// The least data version of the parts that ClickHouse will certainly mutate. It may have outdated
/// an empty one, although no other covers it.
std::uint64_t get_min_data_version(std::vector<NamedPart> parts) {
  // A part then directly precedes those that it covers.
  const auto is_before = [](const PartName& left, const PartName& right) {
    return std::tie(left.partition, left.min_block, right.max_block, right.level, right.mutation) <
           std::tie(right.partition, right.min_block, left.max_block, left.level, left.mutation);
  };
  std::ranges::sort(parts, is_before, &NamedPart::first);
  std::uint64_t version = std::numeric_limits<std::uint64_t>::max();
  const PartName* active = nullptr;
  for (const auto& [name, node] : parts) {
    if (active != nullptr && active->covers(name)) continue;
    active = &name;
    if (has_rows(*node)) version = std::min(version, name.get_data_version());
  }
  return version;
}

std::optional<PartName> parse_insert_name(const Node& insert) {
  return PartName::parse(absl::StripPrefix(insert.name, kInsertPrefix));
}

}  // namespace

bool is_part_name(std::string_view name) {
  const std::vector<std::string_view> fields = absl::StrSplit(name, '_');
  const auto is_number = [](std::string_view field) {
    return http::parse_decimal(field).has_value();
  };
  return !std::ranges::search_n(std::span(fields).subspan(1), 3, true, {}, is_number).empty();
}

bool has_rows(const Node& part) {
  const Node* count = part.find_child("count.txt");
  return count != nullptr && count->content && count->content->get_size() > 1;
}

bool completes_mutation(const Node& part) {
  const std::optional<PartName> result = PartName::parse(part.name);
  if (!result) return true;
  std::vector<NamedPart> parts;
  std::vector<std::uint64_t> mutations;
  std::uint64_t old_version = 0;
  for (const auto& [name, child] : part.parent->children) {
    if (const auto mutation = parse_mutation_number(name)) mutations.push_back(*mutation);
    const std::optional<PartName> other = PartName::parse(name);
    if (!other || name.starts_with("patch-")) continue;
    parts.emplace_back(*other, child.get());
    if (other != result && result->covers(*other) && other->level == result->level) {
      old_version = std::max(old_version, other->get_data_version());
    }
  }
  const std::uint64_t new_version = get_min_data_version(std::move(parts));
  return std::ranges::any_of(mutations, [&](std::uint64_t mutation) {
    return old_version < mutation && mutation <= new_version;
  });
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
              insert->ref->get_table(), insert->name, name);
    Tree::link_node(directory, name, Tree::unlink_node(*insert));
    tree.mark_dirty(*insert);
  }
}

}  // namespace blobpool::clickhouse
