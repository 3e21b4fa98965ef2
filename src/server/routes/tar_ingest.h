#pragma once

#include "blobpool/part.h"

namespace blobpool::server {

/// Streams the files of the tar in `body` to `writer`. Succeeds only if the whole archive is valid.
Task<Status> write_tar_to_part(ByteSource& body, PartWriter& writer);

}  // namespace blobpool::server
