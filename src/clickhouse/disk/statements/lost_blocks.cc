#include "clickhouse/disk/statements/lost_blocks.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <ranges>

#include "base/log.h"
#include "clickhouse/disk/statements/deduplication_logs.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kTombstoneDirectory = "removed_parts";
constexpr std::string_view kTombstoneSuffix = ".txt";
// The logs are read whenever the number of tombstones reaches a multiple of this.
constexpr std::size_t kTombstoneBatchSize = 64;

/// By partition.
using PartRanges = std::multimap<std::string, PartName>;

/// Returns the part of each record that adds a block, by the record's offset in `log`.
std::map<std::size_t, PartName> list_added_blocks(std::string_view log) {
  std::map<std::size_t, PartName> parts;
  for (const std::string_view line : absl::StrSplit(log, '\n')) {
    const std::optional<DeduplicationRecord> record = DeduplicationRecord::parse(line);
    if (record && record->is_addition) parts.emplace(line.data() - log.data(), record->part);
  }
  return parts;
}

std::vector<NodePointer> list_tombstones(const Node& directory) {
  const Node* tombstones = directory.find_child(kTombstoneDirectory);
  if (tombstones == nullptr) return {};
  return {std::from_range, tombstones->children | std::views::values};
}

PartName parse_tombstone(const Node& tombstone) {
  return PartName::parse(absl::StripSuffix(tombstone.name, kTombstoneSuffix)).value_or(PartName());
}

bool has_block(const PartName& part, const PartName& block) {
  return part.partition == block.partition && part.min_block <= block.min_block &&
         block.max_block <= part.max_block;
}

/// The parts and the tombstones of `directory`.
PartRanges list_known_ranges(const Node& directory) {
  PartRanges ranges;
  for (const NamedPart& part : list_parts(directory))
    ranges.emplace(part.name.partition, part.name);
  for (const NodePointer& tombstone : list_tombstones(directory)) {
    const PartName name = parse_tombstone(*tombstone);
    ranges.emplace(name.partition, name);
  }
  return ranges;
}

/// Turns each record of `log` that adds a block outside `ranges` into one that removes it, and
/// returns their number. Both have the same size.
std::size_t cancel_unknown_blocks(std::string& log, const PartRanges& ranges) {
  std::size_t block_count = 0;
  for (const auto& [offset, block] : list_added_blocks(log)) {
    const auto [first, last] = ranges.equal_range(block.partition);
    if (std::any_of(first, last, [&](const auto& range) { return has_block(range.second, block); }))
      continue;
    log[offset] = DeduplicationRecord::kRemovalType;
    ++block_count;
  }
  return block_count;
}

}  // namespace

void LostBlocks::observe_table_load(const Node& directory) {
  if (directory.find_child(kDeduplicationLogDirectory) != nullptr)
    unchecked_tables_.try_emplace(directory.inode);
}

void LostBlocks::observe_part_removal(Node& directory, std::string_view name) {
  const PartName removed = PartName::parse(name).value();
  const auto is_successor = [&](const NamedPart& part) { return has_block(part.name, removed); };
  if (directory.find_child(kDeduplicationLogDirectory) == nullptr ||
      std::ranges::any_of(list_parts(directory, removed.partition), is_successor)) {
    return;
  }
  Node* tombstones = tree_.add_directories(directory, {&kTombstoneDirectory, 1}, tree_.get_time());
  const std::string file_name = fmt::format("{}{}", name, kTombstoneSuffix);
  if (tombstones == nullptr || tombstones->find_child(file_name) != nullptr) return;
  tree_.mark_dirty(tree_.add_node(*tombstones, file_name, {.modified_at = tree_.get_time()}));
  if (tombstones->children.size() % kTombstoneBatchSize == 0)
    runtime_.spawn(remove_unused_tombstones(directory.shared_from_this()));
}

Task<std::optional<LostBlocks::Logs>> LostBlocks::read_logs(NodePointer directory) {
  Logs logs;
  if (const Node* log_directory = directory->find_child(kDeduplicationLogDirectory)) {
    for (const NodePointer& file : log_directory->children | std::views::values) {
      if (file->content) logs.emplace_back(file, "");
    }
  }
  // The names differ only in a number without leading zeros.
  std::ranges::sort(logs, {}, [](const auto& log) {
    return std::pair(log.first->name.size(), std::string_view(log.first->name));
  });
  for (auto& [file, text] : logs) {
    const FileContent content = *file->content;
    auto result = co_await contents_.read_text(content, content.get_size());
    if (!result) co_return std::nullopt;
    text = *std::move(result);
  }
  co_return logs;
}

Task<std::vector<std::string>> LostBlocks::cancel_lost_blocks(NodePointer directory) {
  if (!unchecked_tables_.contains(directory->inode)) co_return std::vector<std::string>();
  std::optional<Logs> logs = co_await read_logs(directory);
  if (!unchecked_tables_.extract(directory->inode) || !logs) co_return std::vector<std::string>();
  const PartRanges ranges = list_known_ranges(*directory);
  for (auto& [file, text] : *logs) {
    if (!file->is_linked() || !file->ref || file->is_followed) continue;
    const std::size_t block_count = cancel_unknown_blocks(text, ranges);
    if (block_count == 0) continue;
    log_event(LogLevel::info, "clickhouse_blocks_cancelled",
              "table={} no longer deduplicates block_count={}, whose parts were dropped",
              file->ref->get_table(), block_count);
    // The kernel can have the pages of the previous inode.
    Node& parent = *file->parent;
    const std::string name = file->name;
    tree_.remove_node(*file);
    Node& replacement = tree_.add_node(parent, name, {.modified_at = tree_.get_time()});
    *replacement.content = FileContent(std::string(text));
    tree_.mark_dirty(replacement);
  }
  co_return *logs | std::views::values | std::views::as_rvalue | std::ranges::to<std::vector>();
}

Task<> LostBlocks::remove_unused_tombstones(NodePointer directory) {
  const std::vector<NodePointer> tombstones = list_tombstones(*directory);
  const std::optional<Logs> logs = co_await read_logs(directory);
  if (!logs) co_return;
  std::vector<PartName> blocks;
  for (const std::string& text : *logs | std::views::values)
    blocks.append_range(list_added_blocks(text) | std::views::values);
  for (const NodePointer& tombstone : tombstones) {
    if (tombstone->is_linked() && !tombstone->is_followed &&
        std::ranges::none_of(blocks, std::bind_front(has_block, parse_tombstone(*tombstone)))) {
      tree_.remove_node(*tombstone);
    }
  }
}

}  // namespace blobpool::clickhouse
