#include "clickhouse/disk/covering_drops.h"

namespace blobpool::clickhouse {
namespace {

// If the covered parts stay this long, ClickHouse has rolled the covering part back.
constexpr Duration kMaxHoldTime = 10min;

bool covers_any_entry(const PartName& name, const Node& directory) {
  return std::ranges::any_of(directory.children, [&](const auto& entry) {
    const std::optional<PartName> other = PartName::parse(entry.first);
    return other && name.covers(*other);
  });
}

bool intersects(const PartName& left, const PartName& right) {
  return left.partition == right.partition && left.min_block <= right.max_block &&
         right.min_block <= left.max_block;
}

}  // namespace

void CoveringDrops::observe_rename(Node& part, std::string_view old_name) {
  const Node& directory = *part.parent;
  const std::optional<PartName> removed = PartName::parse(old_name);
  if (removed && part.role == DirectoryRole::discarded && part.ref && !has_rows(part)) {
    part.held_until = kNoDeadline;
    drops_.emplace_back(part.shared_from_this(), *removed, directory.inode,
                        runtime_.get_time() + kMaxHoldTime);
  }
  const std::optional<PartName> published = PartName::parse(part.name);
  release_matching(directory, [&](const Drop& drop) {
    const bool is_rolled_back =
        runtime_.get_time() >= drop.deadline || (published && intersects(*published, drop.name));
    return is_rolled_back || !covers_any_entry(drop.name, directory);
  });
}

void CoveringDrops::complete_drops(const Node& directory) {
  for (const Drop& drop : drops_) {
    if (drop.directory != directory.inode || runtime_.get_time() >= drop.deadline) continue;
    for (const auto& [name, child] : auto(directory.children)) {
      const std::optional<PartName> part = PartName::parse(name);
      if (part && drop.name.covers(*part)) tree_.remove_node(*child);
    }
  }
  release_matching(directory, [](const Drop& /*drop*/) { return true; });
}

void CoveringDrops::release_matching(const Node& directory,
                                     const std::function<bool(const Drop&)>& predicate) {
  std::erase_if(drops_, [&](const Drop& drop) {
    if (drop.directory != directory.inode || !predicate(drop)) return false;
    drop.part->held_until = TimePoint::min();
    return true;
  });
}

}  // namespace blobpool::clickhouse
