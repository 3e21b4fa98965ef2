#pragma once

#include <boost/describe/class.hpp>
#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/random.h"
#include "blobpool/bytes.h"
#include "blobpool/time.h"

namespace blobpool::bench {

struct PartShape {
  /// The mean; each part's size is within 10% of it.
  std::uint64_t size = 0;
  std::uint32_t file_count = 1;
  /// The shape's number of parts in each cycle of the workload.
  std::uint32_t weight = 1;
};
BOOST_DESCRIBE_STRUCT(PartShape, (), (size, file_count, weight))

/// Rates are per second, for the whole fleet.
struct Workload {
  std::string description;
  std::vector<PartShape> shapes;
  double part_rate = 0;
  double read_rate = 0;
  double drop_rate = 0;
  /// The share of parts that replace the oldest parts of their table, if it has enough.
  double merge_share = 0;
  /// The share of parts that go to one table of the first writer.
  double hot_table_share = 0;
  /// For each writer. Their popularity follows Zipf's law.
  std::uint32_t table_count = 1000;
};
BOOST_DESCRIBE_STRUCT(Workload, (),
                      (shapes, part_rate, read_rate, drop_rate, merge_share, hot_table_share,
                       table_count))

const std::map<std::string, Workload>& get_workloads();

/// A table, and the shape and size of a new part in it.
struct PlannedPart {
  std::size_t writer_index = 0;
  std::size_t table_index = 0;
  std::size_t shape_index = 0;
  std::uint64_t size = 0;
  bool is_merge = false;
  bool is_hot = false;
};

/// Draws the parts of a workload from a seed.
class PartPlanner {
 public:
  PartPlanner(Workload workload, std::size_t writer_count, std::uint64_t seed);

  PlannedPart plan_next_part();

 private:
  Workload workload_;
  std::size_t writer_count_;
  SeededRandomGenerator random_;
  std::discrete_distribution<std::size_t> table_distribution_;
  // Shapes are drawn without replacement, so that the byte rate of a short run is the nominal one
  // despite the heavy tail.
  std::vector<std::size_t> remaining_shape_indices_;
};

}  // namespace blobpool::bench
