#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace blobpool::clickhouse {

/// The work whose result a part is. The values are stored.
enum class PartKind : char {
  /// A partition statement, whose parts appear together, or unknown work.
  statement = 's',
  // ClickHouse shows a part of each of these kinds by itself.
  insert = 'i',
  merge = 'm',
  mutation = 'u',
  /// A mutation that has changed no row of the part.
  clone = 'c',
};

/// How a part has entered its table. The tag of its ref has it, so that a follower repeats the
/// steps of a transaction in the writer's order.
struct PartStep {
  PartKind kind = PartKind::statement;
  /// Counts the table's published parts, and continues after the highest one that a restarted mount
  /// finds. It is 0 for a staged part, and if it is unknown.
  std::uint64_t sequence = 0;

  /// Returns the default for any other text.
  static PartStep parse(std::string_view text);
  [[nodiscard]] std::string format() const;

  friend bool operator==(const PartStep&, const PartStep&) = default;
};

}  // namespace blobpool::clickhouse
