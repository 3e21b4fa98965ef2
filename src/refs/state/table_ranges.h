#pragma once

#include <ranges>

#include "refs/state/layered_refs.h"

// Scheduled snapshots can outnumber the visible tables a hundredfold, so frequent scans skip them.

namespace blobpool {

inline auto get_visible_tables(const LayeredRefs& refs) {
  const LayeredRefs::Tables& tables = refs.get_tables();
  return std::ranges::subrange(tables.lower_bound(std::string(1, kHiddenTablePrefix + 1)),
                               tables.end());
}

/// The rest of each name must not start with the byte 0xFF, which UTF-8 never has.
inline auto get_tables_with_prefix(const LayeredRefs& refs, const std::string& prefix) {
  const LayeredRefs::Tables& tables = refs.get_tables();
  return std::ranges::subrange(tables.lower_bound(prefix), tables.lower_bound(prefix + '\xff'));
}

}  // namespace blobpool
