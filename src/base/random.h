#pragma once

#include <cstdint>
#include <random>

#include "blobpool/time.h"

namespace blobpool {

/// A source of random bits, usable with the distributions of <random>. Not thread-safe.
class RandomGenerator {
 public:
  using result_type = std::uint64_t;

  virtual ~RandomGenerator() = default;
  virtual std::uint64_t generate_bits() = 0;

  /// Uniform in [0, bound).
  std::uint64_t generate_below(std::uint64_t bound) { return generate_bits() % bound; }
  /// Uniform in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_bits() >> 11U) * 0x1p-53; }
  /// Uniform in [duration / 2, duration).
  Duration add_jitter(Duration duration) {
    return from_seconds(to_seconds(duration) * (1 + generate_fraction()) / 2);
  }

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return UINT64_MAX; }
  result_type operator()() { return generate_bits(); }
};

class SeededRandomGenerator final : public RandomGenerator {
 public:
  explicit SeededRandomGenerator(std::uint64_t seed) : engine_(seed) {}
  std::uint64_t generate_bits() override { return engine_(); }

 private:
  std::mt19937_64 engine_;
};

/// Cryptographically secure.
class SystemRandomGenerator final : public RandomGenerator {
 public:
  std::uint64_t generate_bits() override;
};

}  // namespace blobpool
