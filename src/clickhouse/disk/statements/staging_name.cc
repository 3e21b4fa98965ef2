#include "clickhouse/disk/statements/staging_name.h"

#include <absl/strings/strip.h>

#include <array>

namespace blobpool::clickhouse {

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
       {kPendingAdditionPrefix, pending_addition},
       {kPendingCoverPrefix, pending_cover}});
  for (const auto& [prefix, origin] : kPrefixes) {
    if (name.starts_with(prefix) && PartName::parse(name.substr(prefix.size()))) {
      const bool is_pending = origin == insert && name.ends_with(kPendingAttachmentSuffix);
      return {is_pending ? pending_addition : origin, name.substr(prefix.size())};
    }
  }
  return {};
}

bool is_staged_mutation_name(std::string_view name) {
  return absl::ConsumePrefix(&name, "tmp_") && parse_mutation_number(name);
}

}  // namespace blobpool::clickhouse
