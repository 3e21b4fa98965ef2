#pragma once

#include "emulator/server/state.h"

namespace blobpool::emulator {

inline constexpr std::string_view kAdminPathPrefix = "/_admin/";

/// Answers a control request (docs/emulator.md).
Task<http::ServerResponse> serve_admin_request(EmulatorState& state,
                                               const http::ServerRequest& request,
                                               std::size_t connection_count);

}  // namespace blobpool::emulator
