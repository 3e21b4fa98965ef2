#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "s3/list_page.h"

// A reference model of S3 listings, for property-based tests.

namespace blobpool::testing {

/// The alphabet has characters on both sides of "/", where the order of names and keys differs.
inline std::string generate_name(RandomGenerator& random, std::size_t max_size) {
  constexpr std::string_view kAlphabet = "aa0-/";
  std::string name(random.generate_below(max_size + 1), ' ');
  for (char& character : name) character = kAlphabet[random.generate_below(kAlphabet.size())];
  return name;
}

inline s3::ListQuery generate_list_query(RandomGenerator& random) {
  return {generate_name(random, 2), generate_name(random, 1), generate_name(random, 4),
          1 + random.generate_below(5)};
}

/// Returns the keys and common prefixes of all pages, sorted.
inline std::vector<std::string> list_expected_names(const std::set<std::string>& keys,
                                                    const s3::ListQuery& query) {
  std::set<std::string> names;
  for (const std::string& key : keys) {
    if (!key.starts_with(query.prefix) || key <= query.start_after) continue;
    const std::size_t offset = query.delimiter.empty()
                                   ? std::string::npos
                                   : key.find(query.delimiter, query.prefix.size());
    names.insert(offset == std::string::npos ? key : key.substr(0, offset + 1));
  }
  return {names.upper_bound(query.start_after), names.end()};
}

/// Returns the keys and common prefixes of all pages, sorted within each page only.
inline std::vector<std::string> list_actual_names(
    const std::function<s3::ListPage(const s3::ListQuery&)>& list_page, s3::ListQuery query) {
  std::vector<std::string> names;
  while (true) {
    s3::ListPage page = list_page(query);
    for (const s3::ListEntry& entry : page.objects) page.common_prefixes.push_back(entry.key);
    std::ranges::sort(page.common_prefixes);
    names.append_range(page.common_prefixes);
    if (!page.is_truncated) return names;
    query.start_after = page.next_start_after;
  }
}

}  // namespace blobpool::testing
