#pragma once

#include <set>

#include "blobs/blob_store.h"

namespace blobpool {

/// Writes the files of `manifest` to `uploader` and finishes it. The chunks in `copied_blobs` are
/// read from `store`, and the others carried over. Every argument must outlive the call.
Task<Result<UploadedPart>> rewrite_part(BlobStore& store, PartUploader& uploader,
                                        const Manifest& manifest, Generation evidence,
                                        const std::set<BlobKey>& copied_blobs);

}  // namespace blobpool
