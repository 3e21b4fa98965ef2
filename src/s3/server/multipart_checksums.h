#pragma once

#include <span>

#include "s3/server/multipart_uploads.h"
#include "s3/server/payload.h"
#include "s3/server/xml_reply.h"

// The checksums of a multipart upload's parts, and of the object that they form.

namespace blobpool::s3 {

/// Reads x-amz-checksum-algorithm and x-amz-checksum-type of a CreateMultipartUpload.
Reply<ChecksumScheme> parse_checksum_scheme(const http::Headers& headers);

/// Makes `payload` compute every checksum that the upload's completion can ask to verify.
void enable_part_checksums(const ChecksumScheme& scheme, Payload& payload);

/// False if a Checksum* child of a completion's Part `element` differs from that of `part`.
bool matches_part_checksums(pugi::xml_node element, const ObjectInfo& part);

/// Verifies the checksum and size in a completion's `headers`. Returns the fields to store.
Reply<Metadata> verify_object_checksum(const http::Headers& headers, ChecksumScheme scheme,
                                       std::span<const OpenObject> parts);

/// Adds a Checksum* child for each checksum in `metadata`.
void add_checksum_elements(XmlElement parent, const Metadata& metadata);

}  // namespace blobpool::s3
