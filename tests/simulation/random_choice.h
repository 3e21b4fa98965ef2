#pragma once

#include <cmath>
#include <initializer_list>
#include <iterator>
#include <ranges>

#include "base/random.h"

namespace blobpool::simulation {

inline bool draw_boolean(RandomGenerator& random, double probability = 0.5) {
  return random.generate_fraction() < probability;
}

/// Uniform in [min, max].
inline std::uint64_t draw_integer(RandomGenerator& random, std::uint64_t min, std::uint64_t max) {
  return min + random.generate_below(max - min + 1);
}

/// Log-uniform in [min, max), so that every order of magnitude is equally likely.
inline double draw_magnitude(RandomGenerator& random, double min, double max) {
  return min * std::pow(max / min, random.generate_fraction());
}

inline Duration draw_duration(RandomGenerator& random, Duration min, Duration max) {
  return from_seconds(draw_magnitude(random, to_seconds(min), to_seconds(max)));
}

/// `range` is not empty.
template <std::ranges::sized_range Range>
auto& draw_element(RandomGenerator& random, Range& range) {
  const auto index = static_cast<std::ptrdiff_t>(random.generate_below(std::ranges::size(range)));
  return *std::next(std::ranges::begin(range), index);
}

template <typename T>
T draw_value(RandomGenerator& random, std::initializer_list<T> values) {
  return draw_element(random, values);
}

/// Returns each action's index repeated as often as its weight, but omits each action with
/// probability `omit_probability` and varies the other weights. Runs that lack some actions reach
/// states that a run with all of them rarely does (swarm testing).
template <typename Actions>
std::vector<std::size_t> draw_action_mix(RandomGenerator& random, const Actions& actions,
                                         double omit_probability) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < actions.size(); ++index) {
    if (draw_boolean(random, omit_probability)) continue;
    indexes.insert(indexes.end(), actions[index].weight * draw_integer(random, 1, 3), index);
  }
  if (indexes.empty()) indexes.push_back(0);
  return indexes;
}

}  // namespace blobpool::simulation
