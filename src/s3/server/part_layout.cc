#include "s3/server/part_layout.h"

#include <absl/strings/str_split.h>

#include "http/fields.h"

namespace blobpool::s3 {
namespace {

// The gateway has 4 KiB for all fields. Clients use one part size, or a few growing ones.
constexpr std::size_t kMaxLayoutSize = kKiB;

}  // namespace

void add_part_layout(std::span<const OpenObject> parts, Metadata& metadata) {
  const auto have_equal_size = [](const OpenObject& left, const OpenObject& right) {
    return left.info.size == right.info.size;
  };
  std::string layout;
  for (const auto run : parts | std::views::chunk_by(have_equal_size)) {
    layout += fmt::format("{}{}x{}", layout.empty() ? "" : ",", run.front().info.size, run.size());
  }
  if (layout.size() <= kMaxLayoutSize) metadata.emplace_back(kPartSizesField, std::move(layout));
}

std::vector<ByteRange> get_part_ranges(const Metadata& metadata) {
  std::vector<ByteRange> ranges;
  std::uint64_t offset = 0;
  const std::string_view layout = find_field(metadata, kPartSizesField).value_or("");
  for (const std::string_view run : absl::StrSplit(layout, ',', absl::SkipEmpty())) {
    const std::pair<std::string_view, std::string_view> fields = absl::StrSplit(run, 'x');
    const std::uint64_t size = http::parse_decimal(fields.first).value_or(0);
    for (auto count = http::parse_decimal(fields.second).value_or(0); count > 0; --count) {
      ranges.push_back({offset, size});
      offset += size;
    }
  }
  return ranges;
}

}  // namespace blobpool::s3
