#pragma once

#include "base/runtime.h"
#include "format/manifest.h"
#include "store/object_store.h"

// Reads that bypass every cache. An absent blob is `not_found`; a damaged or truncated one is
// `corrupt`.

namespace blobpool {

/// Returns verified input for decode_manifest().
Task<Result<Bytes>> fetch_encoded_manifest(ObjectStore& store, ManifestId id,
                                           RequestOptions options);

/// Reads a chunk, and verifies its SHA-256 and its block checksums on a worker thread.
Task<Result<Bytes>> fetch_chunk(Runtime& runtime, ObjectStore& store, Chunk chunk,
                                RequestOptions options);

}  // namespace blobpool
