#pragma once

#include <functional>

#include "api/client.h"

namespace blobpool::cli {

/// Passes `range` of a file to `consume` in order. If the connection breaks, the download resumes
/// at the next byte, provided that the part still has `request.content_hash`.
Task<Status> download_file(const api::Client& client, api::FileRequest request, ByteRange range,
                           std::function<void(std::string_view)> consume);

}  // namespace blobpool::cli
