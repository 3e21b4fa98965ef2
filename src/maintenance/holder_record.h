#pragma once

#include <optional>

#include "format/head.h"
#include "gc/job.h"
#include "maintenance/member_client.h"
#include "refs/head/lease.h"

// A *holder record* names the process that last mounted a namespace. It is stored apart from the
// head, so that the process can be found when the head is damaged.

namespace blobpool::gc {

/// Records the namespace, epoch and holder of `lease`, which must outlive the call. However late
/// its PUT lands, it does not replace the record of a later holder.
Task<Status> write_holder_record(Pool& pool, const Lease& lease);
/// Returns a head with only those fields, or nullopt if the record is absent or damaged.
Task<Result<std::optional<Head>>> read_holder_record(Job& job, NamespaceId id);

/// Fails with a transient error if the recorded process answers, or accepts the request as a paused
/// one does.
Task<Status> check_holder_ended(Job& job, MemberClient& members, const MemberHead& member);

}  // namespace blobpool::gc
