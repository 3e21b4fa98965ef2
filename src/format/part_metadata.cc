#include "format/part_metadata.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

namespace blobpool {
namespace {

std::vector<std::string_view> split_records(std::string_view text) {
  return absl::StrSplit(text, '\0', absl::SkipEmpty());
}

}  // namespace

std::optional<MetadataRecord> parse_metadata_record(std::string_view text) {
  const std::vector<std::string_view> fields = absl::StrSplit(text, absl::MaxSplits(' ', 2));
  MetadataRecord record;
  if (fields.size() < 2 || !absl::SimpleAtoi(fields[0], &record.mode) ||
      !absl::SimpleAtoi(fields[1], &record.nanoseconds)) {
    return std::nullopt;
  }
  if (fields.size() > 2) record.path = fields[2];
  return record;
}

bool is_metadata_text(std::string_view text) {
  return text.ends_with('\0') &&
         std::ranges::all_of(split_records(text), [](std::string_view record) {
           return parse_metadata_record(record).has_value();
         });
}

std::string remove_metadata_records(std::string_view text,
                                    const std::function<bool(const std::string&)>& is_selected) {
  if (!is_metadata_text(text)) return std::string(text);
  std::string kept_text;
  for (const std::string_view record : split_records(text)) {
    const std::optional<MetadataRecord> parsed = parse_metadata_record(record);
    if (parsed && !is_selected(std::string(parsed->path))) kept_text.append(record).push_back('\0');
  }
  return kept_text;
}

}  // namespace blobpool
