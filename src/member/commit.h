#pragma once

#include "member/services.h"

// The implementation of Member::commit() and Member::find_commit().

namespace blobpool {

Task<Result<CommitResult>> commit_request(Services& services, CommitRequest request);
Result<CommitResult> find_commit(Services& services, std::string_view idempotency_key);

/// Offers committed parts for deduplication, once their blobs are in the bucket.
Task<> publish_parts(Services& services, std::vector<UploadedPart> parts, CommitOutcome outcome);

}  // namespace blobpool
