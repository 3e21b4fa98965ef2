#pragma once

#include "member/request_services.h"

// The implementation of Member::commit() and Member::find_commit().

namespace blobpool {

Task<Result<CommitResult>> commit_request(const CommitServices& services, CommitRequest request);
Result<CommitResult> find_commit(const CommitServices& services, std::string_view idempotency_key);

/// Offers committed parts for deduplication, once their blobs are in the bucket.
Task<> publish_parts(const CommitServices& services, std::vector<UploadedPart> parts,
                     CommitOutcome outcome);

}  // namespace blobpool
