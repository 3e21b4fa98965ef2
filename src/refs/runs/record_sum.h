#pragma once

#include "refs/runs/node_reader.h"
#include "refs/state/layered_refs.h"

namespace blobpool {

/// Runs and in-memory changes, each with a weight of 1 or -1. A table is such a sum, and so is the
/// difference of two tables, in which the runs that they share cancel without being read.
struct RecordSum {
  std::vector<std::pair<RefRun, int>> runs;
  std::vector<std::pair<std::shared_ptr<const TableChanges>, int>> changes;

  /// The sum does not reflect later changes of the tables.
  static RecordSum from_table(const LayeredTable& table) { return from_difference(table, {}); }
  static RecordSum from_difference(const LayeredTable& minuend, const LayeredTable& subtrahend);

  /// An upper bound.
  [[nodiscard]] std::uint64_t get_record_count() const;
};

/// Sorts by part and version, adds the weights of equal refs, and omits those that cancel.
std::vector<RefRecord> consolidate_records(std::vector<RefRecord> records);

/// The inputs of a sum for a range of parts.
class RecordPage {
 public:
  /// Takes about `record_count` records of each term, from `first_part` on. The page is invalid if
  /// `reader` is incomplete afterwards.
  RecordPage(NodeReader& reader, const RecordSum& sum, std::string first_part,
             std::size_t record_count);

  /// The start of the next page, if there is one.
  [[nodiscard]] std::optional<std::string> get_next_part() const;
  /// The bytes of the inputs.
  [[nodiscard]] std::size_t get_size() const;
  /// Returns the consolidated records. Any thread may call it, once.
  Result<std::vector<RefRecord>> merge_records();

 private:
  void limit_range(std::string_view last_part);
  [[nodiscard]] bool is_in_range(std::string_view part) const;
  void select_range(NodeReader& reader, const RecordSum& sum, std::size_t record_count);
  void add_parts(const PartSet& parts, int weight);

  std::string first_part_;
  std::optional<std::string> last_part_;
  std::vector<std::pair<Bytes, int>> leaves_;
  std::vector<RefRecord> records_;
};

}  // namespace blobpool
