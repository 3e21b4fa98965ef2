#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "simulation/model/ref_model.h"

// What each write of the public API does to a namespace, as its header documents it.

namespace blobpool::simulation {

struct InsertStep {
  RefName name;
  PartValue value;
  bool is_overwrite = false;
};

struct DropStep {
  RefName name;
};

struct RenameStep {
  RefName name;
  RefName target;
};

/// A request has at most one.
struct RelinkStep {
  std::string source;
  RefName name;
};

/// A request has no other step.
struct SnapshotStep {
  enum class Kind : std::uint8_t { create, restore, remove };

  Kind kind = Kind::create;
  std::string snapshot;
  /// Empty for all tables.
  std::string table;
};

using Step = std::variant<InsertStep, DropStep, RenameStep, RelinkStep, SnapshotStep>;

/// Returns the parts after the steps, or the error of the request. `source_part` is what the
/// source of a RelinkStep has under its name.
std::expected<Parts, ErrorCode> apply_steps(Parts parts, const std::vector<Step>& steps,
                                            const std::optional<PartValue>& source_part);

std::string describe_steps(const std::vector<Step>& steps);

}  // namespace blobpool::simulation
