#include "clickhouse/disk/statements/part_step.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <utility>

namespace blobpool::clickhouse {

PartStep PartStep::parse(std::string_view text) {
  using enum PartKind;
  for (const PartKind kind : {statement, insert, merge, mutation, clone}) {
    PartStep step{kind};
    if (text.starts_with(std::to_underlying(kind)) &&
        absl::SimpleAtoi(text.substr(1), &step.sequence))
      return step;
  }
  return {};
}

std::string PartStep::format() const {
  return fmt::format("{}{}", std::to_underlying(kind), sequence);
}

}  // namespace blobpool::clickhouse
