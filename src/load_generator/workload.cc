#include "load_generator/workload.h"

#include <algorithm>

namespace blobpool::bench {
namespace {

constexpr std::uint64_t kKB = 1000;
constexpr std::uint64_t kMB = 1000 * kKB;

// 120,000 parts an hour.
constexpr double kTargetPartRate = 33.4;
constexpr double kSizeSpread = 0.1;

/// The sizes and file counts of ClickHouse parts of 10 and 100 columns, from 1,000 to 1M rows.
std::vector<PartShape> make_shapes(std::array<std::uint32_t, 6> weights) {
  std::vector<PartShape> shapes = {{44 * kKB, 10},  {350 * kKB, 10}, {3700 * kKB, 10},
                                   {33 * kMB, 264}, {60 * kMB, 32},  {326 * kMB, 265}};
  for (auto [shape, weight] : std::views::zip(shapes, weights)) shape.weight = weight;
  std::erase_if(shapes, [](const PartShape& shape) { return shape.weight == 0; });
  return shapes;
}

std::discrete_distribution<std::size_t> make_zipf_distribution(std::size_t count) {
  std::vector<double> weights;
  for (std::size_t rank = 1; rank <= count; ++rank)
    weights.push_back(1 / static_cast<double>(rank));
  return {weights.begin(), weights.end()};
}

}  // namespace

const std::map<std::string, Workload>& get_workloads() {
  static const std::map<std::string, Workload> kWorkloads = {
      {"mixed",
       {.description = "33 parts/s of 44 KB to 60 MB (63 MB/s), with merges, drops and reads",
        .shapes = make_shapes({60, 22, 15, 2, 1, 0}),
        .part_rate = kTargetPartRate,
        .read_rate = 100,
        .drop_rate = 1,
        .merge_share = 0.25}},
      {"ingest",
       {.description = "33 parts/s of 44 KB to 326 MB (2 GB/s), with merges, drops and reads",
        .shapes = make_shapes({29, 10, 15, 10, 23, 13}),
        .part_rate = kTargetPartRate,
        .read_rate = 100,
        .drop_rate = 1,
        .merge_share = 0.25}},
      {"small",
       {.description = "33 parts/s of 44 KB, with merges and reads",
        .shapes = make_shapes({1}),
        .part_rate = kTargetPartRate,
        .read_rate = 100,
        .merge_share = 0.25}},
      {"burst",
       {.description =
            "3,000 parts/s of 44 KB, a third of them in one table, with merges and reads",
        .shapes = make_shapes({1}),
        .part_rate = 3000,
        .read_rate = 100,
        .merge_share = 0.25,
        .hot_table_share = 1.0 / 3}},
      {"read",
       {.description = "2,000 range reads/s of 3.7 MB parts that arrive at 5 parts/s",
        .shapes = make_shapes({0, 0, 1}),
        .part_rate = 5,
        .read_rate = 2000}},
  };
  return kWorkloads;
}

PartPlanner::PartPlanner(Workload workload, std::size_t writer_count, std::uint64_t seed)
    : workload_(std::move(workload)),
      writer_count_(writer_count),
      random_(seed),
      table_distribution_(make_zipf_distribution(workload_.table_count)) {}

PlannedPart PartPlanner::plan_next_part() {
  if (remaining_shape_indices_.empty()) {
    for (const auto [index, shape] : std::views::enumerate(workload_.shapes)) {
      remaining_shape_indices_.insert(remaining_shape_indices_.end(), shape.weight, index);
    }
    std::ranges::shuffle(remaining_shape_indices_, random_);
  }
  PlannedPart part{.shape_index = remaining_shape_indices_.back()};
  remaining_shape_indices_.pop_back();
  const double size_factor = 1 + (kSizeSpread * ((2 * random_.generate_fraction()) - 1));
  const auto mean_size = static_cast<double>(workload_.shapes[part.shape_index].size);
  part.size = static_cast<std::uint64_t>(mean_size * size_factor);
  part.is_merge = random_.generate_fraction() < workload_.merge_share;
  part.is_hot = random_.generate_fraction() < workload_.hot_table_share;
  if (!part.is_hot) {
    part.writer_index = random_.generate_below(writer_count_);
    part.table_index = table_distribution_(random_);
    // The hot table gets exactly its share.
    if (workload_.hot_table_share > 0 && part.writer_index == 0) ++part.table_index;
  }
  return part;
}

}  // namespace blobpool::bench
