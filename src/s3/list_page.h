#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "s3/object_model.h"

namespace blobpool::s3 {

inline constexpr std::size_t kMaxListKeyCount = 1000;

struct ListQuery {
  std::string prefix;
  std::string delimiter;
  /// Exclusive.
  std::string start_after;
  std::size_t max_key_count = kMaxListKeyCount;

  /// Empty if `key` has no delimiter after the prefix.
  [[nodiscard]] std::string_view find_common_prefix(std::string_view key) const {
    if (delimiter.empty()) return {};
    const std::size_t offset = key.find(delimiter, prefix.size());
    if (offset == std::string_view::npos) return {};
    return key.substr(0, offset + delimiter.size());
  }
};

struct ListEntry {
  std::string key;
  ObjectInfo info;
};

struct ListPage {
  std::vector<ListEntry> objects;
  std::vector<std::string> common_prefixes;
  bool is_truncated = false;
  /// The `start_after` of the next page, if this one is truncated.
  std::string next_start_after;
};

/// Builds one page of a listing from keys that are offered in ascending order.
class ListPageBuilder {
 public:
  explicit ListPageBuilder(ListQuery query) : query_(std::move(query)) {
    page_.next_start_after = query_.start_after;
    if (query_.start_after.starts_with(query_.prefix) && !query_.start_after.empty()) {
      // The common prefix of `start_after` does not sort after it, so its keys are omitted.
      const std::string group(query_.find_common_prefix(query_.start_after));
      lower_bound_ = group.empty() ? query_.start_after + '\0' : group + kGroupEnd;
    } else {
      lower_bound_ = std::max(query_.prefix, query_.start_after);
    }
  }

  /// Smaller keys are ignored, so the caller may seek to this one.
  [[nodiscard]] const std::string& get_lower_bound() const { return lower_bound_; }

  /// Returns false once no further key can change the page.
  bool add_key(std::string_view key, const ObjectInfo& info) {
    if (key < lower_bound_) return true;
    if (!key.starts_with(query_.prefix)) return false;
    if (page_.objects.size() + page_.common_prefixes.size() >= query_.max_key_count) {
      page_.is_truncated = true;
      return false;
    }
    const std::string_view group = query_.find_common_prefix(key);
    if (group.empty()) {
      page_.objects.push_back({std::string(key), {info.size, info.etag, info.last_modified}});
    } else {
      page_.common_prefixes.emplace_back(group);
    }
    page_.next_start_after = group.empty() ? key : group;
    lower_bound_ = page_.next_start_after;
    lower_bound_ += group.empty() ? '\0' : kGroupEnd;
    return true;
  }

  ListPage finish() { return std::move(page_); }

 private:
  /// Keys are UTF-8, in which this byte never occurs.
  static constexpr char kGroupEnd = '\xff';

  ListQuery query_;
  std::string lower_bound_;
  ListPage page_;
};

}  // namespace blobpool::s3
