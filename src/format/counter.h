#pragma once

#include <concepts>
#include <cstdint>
#include <utility>

namespace blobpool {

/// A 64-bit counter that converts to and from plain integers, as the stored formats need, but
/// cannot be passed as, or compared with, a counter of another `Tag`.
template <typename Tag>
class Counter {
 public:
  constexpr Counter() = default;
  constexpr Counter(std::uint64_t value) : value_(value) {}
  constexpr operator std::uint64_t() const { return value_; }

  constexpr Counter& operator++() { return *this += 1; }
  constexpr Counter operator++(int) { return value_++; }
  constexpr Counter& operator+=(std::uint64_t count) { return *this = value_ + count; }
  friend constexpr Counter operator+(std::same_as<Counter> auto counter, std::integral auto count) {
    return counter.value_ + count;
  }
  friend constexpr Counter operator-(std::same_as<Counter> auto counter, std::integral auto count) {
    return counter.value_ - count;
  }

  friend constexpr std::uint64_t format_as(Counter counter) { return counter.value_; }
  template <typename State>
  friend State AbslHashValue(State state, Counter counter) {
    return State::combine(std::move(state), counter.value_);
  }

 private:
  std::uint64_t value_ = 0;
};

template <typename Left, typename Right>
  requires(!std::same_as<Left, Right>)
bool operator==(Counter<Left>, Counter<Right>) = delete;
template <typename Left, typename Right>
  requires(!std::same_as<Left, Right>)
auto operator<=>(Counter<Left>, Counter<Right>) = delete;

}  // namespace blobpool
