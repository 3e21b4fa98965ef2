#pragma once

#include <string>

#include "blobpool/part.h"
#include "s3/object_model.h"

// An *object part* has the one file kObjectPath, and keeps its ETag, time and metadata in its
// attributes.

namespace blobpool::s3 {

[[nodiscard]] bool is_object_part(const PartInfo& part);
std::string encode_attributes(const ObjectInfo& info);
/// Fails with `unsupported` for a newer format.
Result<ObjectInfo> describe_object(const PartInfo& part);
/// An ETag that clients do not take for an MD5.
std::string make_opaque_etag(const Hash& hash);

}  // namespace blobpool::s3
