#include "clickhouse/disk/statements/part_steps.h"

#include <ranges>

#include "clickhouse/disk/ref_names.h"
#include "clickhouse/disk/statements/staging_name.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {

PartKind classify_part(const Node& directory, std::string_view staging_name) {
  const StagingName staging = StagingName::parse(staging_name);
  if (staging.origin == PartOrigin::insert) return PartKind::insert;
  if (staging.origin == PartOrigin::merge) return PartKind::merge;
  if (staging.origin == PartOrigin::mutation)
    return staging_name.starts_with("tmp_clone_") ? PartKind::clone : PartKind::mutation;
  // A mutation that deletes every row stages an empty part too, but keeps its source's level.
  const bool is_emptied =
      staging.origin == PartOrigin::covering &&
      find_mutation_source(directory, PartName::parse(staging.part_name).value()) != nullptr;
  return is_emptied ? PartKind::mutation : PartKind::statement;
}

bool is_covering_part(const Node& directory, std::string_view staging_name) {
  return StagingName::parse(staging_name).origin == PartOrigin::covering &&
         classify_part(directory, staging_name) == PartKind::statement;
}

PartStep get_stored_step(const Node& part) {
  return part.ref ? parse_tag_step(part.ref->get_attributes().tag) : PartStep();
}

void PartSteps::add_step(const Node& part, PartKind kind) {
  if (new_steps_.size() + sequences_.size() > 2 * retained_count_) remove_stored_steps();
  const auto [sequence, is_new] = sequences_.try_emplace(part.parent->inode);
  if (is_new) {
    for (const NodePointer& entry : std::views::values(part.parent->children))
      sequence->second = std::max(sequence->second, get_step(*entry).sequence);
  }
  new_steps_[part.inode] = {kind, ++sequence->second};
}

PartStep PartSteps::get_step(const Node& part) const {
  if (part.role == DirectoryRole::staging) {
    // Recovery publishes the staged result of a mutation only if it has this step.
    const bool is_mutated =
        part.is_committed_early && classify_part(*part.parent, part.name) == PartKind::mutation;
    return is_mutated ? PartStep{PartKind::mutation} : PartStep();
  }
  if (part.role != DirectoryRole::part) return {};
  if (const auto step = new_steps_.find(part.inode); step != new_steps_.end()) return step->second;
  return part.ref && part.ref->get_part_name() == part.name ? get_stored_step(part) : PartStep();
}

void PartSteps::remove_stored_steps() {
  new_steps_.erase_if([this](const auto& entry) {
    const NodePointer part = tree_.find_node(entry.first).value_or(nullptr);
    return !part || !part->is_linked() || part->has_state<ObsoleteState>() ||
           get_stored_step(*part) == entry.second;
  });
  sequences_.erase_if([this](const auto& entry) { return !tree_.find_node(entry.first); });
  retained_count_ = new_steps_.size() + sequences_.size();
}

}  // namespace blobpool::clickhouse
