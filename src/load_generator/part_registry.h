#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "api/documents.h"
#include "base/random.h"
#include "load_generator/member_driver.h"

namespace blobpool::bench {

/// A part whose insert has been sent.
struct TrackedPart {
  std::size_t writer_index = 0;
  PartName name;
  PartContent content;
  /// Empty until the insert is acknowledged.
  std::string position;
  /// A merge or a drop of the part has been sent, so a member may lack it.
  bool is_removal_sent = false;
  bool is_removal_acknowledged = false;
};

using PartHandle = std::shared_ptr<TrackedPart>;

/// The model of what the members must hold.
class PartRegistry {
 public:
  void record_insert_sent(const PartHandle& part) { all_parts_.push_back(part); }
  void record_insert_acknowledged(const PartHandle& part, bool is_readable);
  [[nodiscard]] bool has_acknowledged_insert(const std::string& table) const {
    return acknowledged_by_table_.contains(table);
  }

  /// Marks the `count` oldest acknowledged parts of a table as being removed, and returns them.
  /// Returns none if the table has fewer.
  std::vector<PartHandle> take_oldest_parts(const std::string& table, std::size_t count);
  /// Returns a uniformly chosen readable part whose removal has not been sent, or null.
  PartHandle choose_readable_part(RandomGenerator& random);

  /// Describes each table of a member's listing that contradicts the acknowledged writes. The
  /// member holds the tables of `writer_index`, or of all writers if that is absent.
  [[nodiscard]] std::vector<std::string> find_contradictions(
      const std::vector<api::TableDocument>& listing,
      std::optional<std::size_t> writer_index) const;

  /// Returns the parts that may still exist.
  [[nodiscard]] std::vector<PartHandle> list_remaining_parts() const;

 private:
  std::vector<PartHandle> all_parts_;
  absl::flat_hash_map<std::string, std::deque<PartHandle>> acknowledged_by_table_;
  std::vector<PartHandle> readable_parts_;
};

}  // namespace blobpool::bench
