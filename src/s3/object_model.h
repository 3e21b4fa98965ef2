#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "blobpool/time.h"

namespace blobpool::s3 {

/// The header fields that are stored with an object, such as Content-Type and x-amz-meta-*. Names
/// are lowercase.
using Metadata = std::vector<std::pair<std::string, std::string>>;

inline std::optional<std::string_view> find_field(const Metadata& metadata, std::string_view name) {
  const auto field = std::ranges::find(metadata, name, &Metadata::value_type::first);
  return field == metadata.end() ? std::nullopt : std::optional<std::string_view>(field->second);
}

struct ObjectInfo {
  std::uint64_t size = 0;
  /// With its quotation marks.
  std::string etag;
  WallTime last_modified;
  Metadata metadata;
};

/// Compares entity tags, each with or without quotation marks.
inline bool are_etags_equal(std::string_view left, std::string_view right) {
  const auto unquote = [](std::string_view etag) {
    const bool is_quoted = etag.size() >= 2 && etag.starts_with('"') && etag.ends_with('"');
    return is_quoted ? etag.substr(1, etag.size() - 2) : etag;
  };
  return unquote(left) == unquote(right);
}

struct WriteCondition {
  /// If-Match: an ETag, or "*" for any object.
  std::optional<std::string> if_match;
  /// If-None-Match: *.
  bool if_absent = false;

  [[nodiscard]] bool is_present() const { return if_absent || if_match.has_value(); }

  /// `current` is null for an absent key. As on Amazon S3, If-Match then fails with `not_found`.
  [[nodiscard]] Status evaluate_condition(const ObjectInfo* current) const {
    if (if_absent && current != nullptr) {
      return make_error(ErrorCode::precondition_failed, "If-None-Match: the key exists");
    }
    if (!if_match) return {};
    if (current == nullptr) return make_error(ErrorCode::not_found, "If-Match: the key is absent");
    if (*if_match == "*" || are_etags_equal(*if_match, current->etag)) return {};
    return make_error(ErrorCode::precondition_failed, "If-Match: expected_etag={}, actual_etag={}",
                      *if_match, current->etag);
  }
};

}  // namespace blobpool::s3
