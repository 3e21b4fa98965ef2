#pragma once

#include "simulation/model/pool_history.h"
#include "simulation/model/request_model.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// A call of promote() on `own` that has failed with `conflict` or `not_found`.
struct RefusedPromotion {
  const NamespaceHistory& own;
  const CallStart& start;
  const std::string& old_writer;
  const std::string& table_pattern;
  const Error& error;
  bool is_failback = false;
};

/// Checks that the states during the call have the cause that the error names.
void check_promotion_refusal(Recorder& recorder, const PoolHistory& history,
                             const RefusedPromotion& call);

/// True if `error` refuses a new table of `own` because of a replica that another member has
/// retained, and that member did have it during the call.
bool is_refused_for_retained_replica(const PoolHistory& history, const NamespaceHistory& own,
                                     const CallStart& start, const Error& error);

/// True if `error` names a part that `steps` remove, of which `own` had a replica during the call,
/// and whose writer is the other member that the error names.
bool is_protected_replica(const PoolHistory& history, const NamespaceHistory& own,
                          const CallStart& start, const std::vector<Step>& steps,
                          const Error& error);

}  // namespace blobpool::simulation
