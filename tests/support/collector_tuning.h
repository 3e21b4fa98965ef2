#pragma once

#include "gc/tuning.h"

namespace blobpool::testing {

/// Tiny sizes, and a full round in every sixth generation. With `is_verified`, each incremental
/// round is followed by a full build from the same heads, and records the probe "gc_rounds_agree"
/// or "gc_rounds_disagree".
CollectorTuning make_minimal_collector_tuning(bool is_verified);

}  // namespace blobpool::testing
