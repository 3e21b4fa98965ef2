#pragma once

#include "member/services.h"

namespace blobpool {

/// After each collector round that finds too much dead space, copies this member's own parts out of
/// the sparsest blobs and relocates their refs. Runs until the runtime stops.
///
/// A failure or a crash only leaves garbage, and the next round's pass starts over.
Task<> run_repacker(Services& services);

}  // namespace blobpool
