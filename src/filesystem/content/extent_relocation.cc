#include "filesystem/content/extent_relocation.h"

#include "filesystem/content/spool.h"

namespace blobpool::filesystem {
namespace {

/// Returns a non-sequential content with the size and the spool cursor of `content`, and no extent.
FileContent make_hole(const FileContent& content) {
  FileContent hole;
  hole.set_size(content.get_size());
  hole.spool_cursor = content.spool_cursor;
  return hole;
}

}  // namespace

std::optional<FileContent> take_local_extents(FileContent& content) {
  if (std::ranges::none_of(content.get_extent_map() | std::views::values,
                           &Extent::get_source<SpoolFile>)) {
    return std::nullopt;
  }
  const bool has_stored_prefix = content.find_stored_prefix() != nullptr;
  FileContent taken;
  FileContent remainder = make_hole(content);
  for (const auto& [offset, extent] : content.get_extent_map()) {
    const bool is_local = extent.get_source<const StoredFile>() == nullptr;
    if (is_local || (offset == 0 && has_stored_prefix))
      taken.write_extent(taken.get_size(), extent);
    if (auto* file = extent.get_source<SpoolFile>()) file->seal_file();
    remainder.write_extent(offset, extent);
  }
  if (taken.get_size() == content.get_size()) taken.streamed = content.streamed;
  content = std::move(remainder);
  return taken;
}

bool relocate_extents(FileContent& content, const FileContent& original, StoredFile copy) {
  // The ranges of `original`, by their source and their end in it.
  std::map<std::pair<decltype(Extent::source), std::uint64_t>, ByteRange> ranges;
  for (const auto& [offset, extent] : original.get_extent_map())
    ranges.try_emplace({extent.source, extent.range.get_end()}, offset, extent.range.length);
  const auto copy_source = std::make_shared<const StoredFile>(std::move(copy));
  FileContent relocated = make_hole(content);
  bool has_changed = false;
  for (const auto& [offset, extent] : content.get_extent_map()) {
    std::uint64_t position = extent.range.offset;
    const auto append_extent = [&](Extent piece) {
      const std::uint64_t start = std::exchange(position, position + piece.range.length);
      relocated.write_extent(offset + start - extent.range.offset, std::move(piece));
    };
    for (auto entry = ranges.upper_bound({extent.source, position});
         entry != ranges.end() && entry->first.first == extent.source; ++entry) {
      const std::uint64_t original_start = entry->first.second - entry->second.length;
      const std::uint64_t start = std::max(original_start, position);
      const std::uint64_t end = std::min(entry->first.second, extent.range.get_end());
      if (start >= end) break;
      append_extent({extent.source, {position, start - position}});
      append_extent({copy_source, {entry->second.offset + start - original_start, end - start}});
      has_changed = true;
    }
    append_extent({extent.source, {position, extent.range.get_end() - position}});
  }
  if (has_changed) content = std::move(relocated);
  return has_changed;
}

}  // namespace blobpool::filesystem
