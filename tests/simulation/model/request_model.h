#pragma once

#include <optional>
#include <set>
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
  /// For a mutation: the part whose files it keeps, and the content that the part had then.
  std::optional<std::pair<RefName, Hash>> base;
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

/// How a member regards the refs of another origin in a conflict of names.
enum class OriginRole : std::uint8_t {
  inherited,  ///< The member writes the table in the origin's place.
  followed,   ///< Another member writes the table. Has no origin, and affects only a restore.
};
/// Each with an origin and a table.
using OriginRoles = std::set<std::tuple<OriginRole, NamespaceId, std::string>>;

/// Returns the parts after the steps, or the error of the request. `source_refs` is what the
/// source of a RelinkStep has under its name.
std::expected<Parts, ErrorCode> apply_steps(Parts parts, const std::vector<Step>& steps,
                                            const PartRefs& source_refs, const OriginRoles& roles);

std::string describe_steps(const std::vector<Step>& steps);

}  // namespace blobpool::simulation
