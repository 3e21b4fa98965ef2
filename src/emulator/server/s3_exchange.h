#pragma once

#include "emulator/peers/body_piece.h"
#include "emulator/server/state.h"

namespace blobpool::emulator {

/// Answers one S3 request, with its latency and faults, and counts it.
Task<http::ServerResponse> serve_s3_request(EmulatorState& state,
                                            const http::ServerRequest& request,
                                            RemoteBodies& remote_bodies);

}  // namespace blobpool::emulator
