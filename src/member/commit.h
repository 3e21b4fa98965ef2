#pragma once

#include "blobpool/handover.h"
#include "member/request_services.h"

// The implementation of Member::commit() and Member::find_commit().

namespace blobpool {

Task<Result<CommitResult>> commit_request(const CommitServices& services, CommitRequest request,
                                          RefLock lock);
/// The same, but drops and overwrites remove only the refs of which this member is the writer.
Task<Result<CommitResult>> commit_to_own_refs(const CommitServices& services,
                                              CommitRequest request);
Result<CommitResult> find_commit(const CommitServices& services, std::string_view idempotency_key);

}  // namespace blobpool
