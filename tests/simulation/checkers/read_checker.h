#pragma once

#include <optional>

#include "blobpool/transaction.h"
#include "simulation/checkers/lease_checker.h"

namespace blobpool::simulation {

/// Absent for a part that is conflicted.
using ShownValue = std::optional<PartValue>;

ShownValue get_shown_value(const PartInfo& part);

/// What one call has shown of a table.
struct Observation {
  std::string table;
  /// Absent if the call has listed the whole table.
  std::optional<std::string> part;
  std::map<std::string, ShownValue> parts;
  /// What the call's `min_position` stands for.
  RefState required;
};

/// Checks that an observation equals a state that the namespace has committed, merged with a state
/// that each of its sources has committed, and that this includes all that was observed before the
/// call began. So a read shows no void write, no half of a transaction and no step backwards.
void check_observation(Recorder& recorder, PoolHistory& history, const ProcessHistory& process,
                       const CallStart& start, Observation observation);

/// Checks that a change feed replays to the parts of the committed state at each of its positions.
void check_changes(Recorder& recorder, const PoolHistory& history, std::string_view after_position,
                   const ChangeList& changes);

}  // namespace blobpool::simulation
