#pragma once

#include "emulator/server/state.h"

namespace blobpool::emulator {

/// Answers one S3 request, with its latency and faults, and counts it.
Task<http::ServerResponse> serve_s3_request(EmulatorState& state,
                                            const http::ServerRequest& request);

}  // namespace blobpool::emulator
