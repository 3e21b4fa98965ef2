#pragma once

#include <optional>

#include "format/head.h"
#include "gc/job.h"
#include "maintenance/member_client.h"

// A *holder record* names the process that last mounted a namespace. It is stored apart from the
// head, so that the process can be found when the head is damaged.

namespace blobpool::gc {

/// Records the namespace, epoch and holder of `head`.
Task<Status> write_holder_record(Pool& pool, const Head& head);
/// Returns a head with only those fields, or nullopt if the record is absent or damaged.
Task<Result<std::optional<Head>>> read_holder_record(Job& job, NamespaceId id);

/// Fails with a transient error if the recorded process answers, or accepts the request as a paused
/// one does.
Task<Status> check_holder_ended(Job& job, MemberClient& members, const MemberHead& member);

}  // namespace blobpool::gc
