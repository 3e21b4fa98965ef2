#pragma once

#include "emulator/request_plan.h"

namespace blobpool::emulator {

/// Returns `source` no faster than the connection's rate and the bandwidth rules allow.
std::shared_ptr<ByteSource> make_paced_body(Timer& timer, RequestPlan plan,
                                            std::shared_ptr<ByteSource> source);

}  // namespace blobpool::emulator
