#pragma once

#include "member/request_services.h"

// The implementation of Member::commit() and Member::find_commit().

namespace blobpool {

Task<Result<CommitResult>> commit_request(const CommitServices& services, CommitRequest request);
Result<CommitResult> find_commit(const CommitServices& services, std::string_view idempotency_key);

}  // namespace blobpool
