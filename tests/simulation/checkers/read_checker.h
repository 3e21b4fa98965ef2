#pragma once

#include <optional>

#include "blobpool/transaction.h"
#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// What one call has shown of a table.
struct Observation {
  std::string table;
  /// Absent if the call has listed the whole table.
  std::optional<std::string> part;
  std::map<std::string, PartValue> parts;
  /// What the call's `min_position` stands for.
  RefState required;
};

/// Checks that the process held its lease at some moment since `start`, as it must for every call
/// that does not fail with a transient error. Returns false if it did not, also if a clock fault
/// excuses that.
bool check_lease(Recorder& recorder, const PoolHistory& history, const ProcessHistory& process,
                 const CallStart& start);

/// Checks that an observation equals a state that the namespace has committed, merged with a state
/// that each of its sources has committed, and that this includes all that was observed before the
/// call began. So a read shows no void write, no half of a transaction and no step backwards.
void check_observation(Recorder& recorder, PoolHistory& history, const ProcessHistory& process,
                       const CallStart& start, const Observation& observation);

/// Checks that a change feed has exactly the committed transactions between its positions.
void check_changes(Recorder& recorder, const PoolHistory& history, std::string_view after_position,
                   const ChangeList& changes);

}  // namespace blobpool::simulation
