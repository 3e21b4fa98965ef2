#include "clickhouse/disk/statements/staging_name.h"

#include <absl/strings/strip.h>

#include <array>

namespace blobpool::clickhouse {
namespace {

bool has_pending_marker(std::string_view name) {
  const std::string_view last_number = name.substr(name.rfind('_') + 1);
  return last_number.size() > 1 && last_number.starts_with('0');
}

}  // namespace

StagingName StagingName::parse(std::string_view name) {
  using enum PartOrigin;
  static constexpr auto kPrefixes = std::to_array<std::pair<std::string_view, PartOrigin>>(
      {{"tmp_insert_", insert},
       {"tmp_merge_", merge},
       {"tmp_mut_", mutation},
       {"tmp_clone_", mutation},
       {"tmp_empty_", covering},
       {"tmp_replace_from_", replacement},
       {"tmp_move_from_", move},
       {"attaching_", attachment},
       // These are no longer written, but a pool or a snapshot can have them.
       {"tmp_pending_add_", pending_addition},
       {"tmp_pending_cover_", pending_cover}});
  for (const auto& [prefix, origin] : kPrefixes) {
    if (name.starts_with(prefix) && PartName::parse(name.substr(prefix.size()))) {
      const std::string_view part_name = name.substr(prefix.size());
      if (origin == insert && has_pending_marker(name)) return {pending_addition, part_name};
      if (origin == merge && has_pending_marker(name)) return {pending_cover, part_name};
      return {origin, part_name};
    }
  }
  return {};
}

std::string add_pending_marker(std::string_view part_name) {
  return std::string(part_name).insert(part_name.rfind('_') + 1, "0");
}

std::string remove_pending_marker(std::string_view part_name) {
  std::string name(part_name);
  if (has_pending_marker(name)) name.erase(name.rfind('_') + 1, 1);
  return name;
}

bool is_staged_mutation_name(std::string_view name) {
  return absl::ConsumePrefix(&name, "tmp_") && parse_mutation_number(name);
}

}  // namespace blobpool::clickhouse
