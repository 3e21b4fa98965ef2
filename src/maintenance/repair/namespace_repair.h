#pragma once

#include <optional>

#include "gc/leader/shared_state.h"
#include "maintenance/member_client.h"
#include "refs/head/fence.h"

namespace blobpool::gc {

/// The collector deletes no blob for this many generations after a repair begins to read replicas.
inline constexpr Generation kQuarantineGenerationCount = 6;

/// Makes a round in progress, and those of the next `generation_count` generations, retain every
/// blob. Returns the last of these.
Task<Result<Generation>> request_quarantine(SharedState& shared, Generation generation_count);

/// Gives a namespace whose head, log or checkpoint is unreadable a new checkpoint, and an empty
/// log. Unless it is intact, adds it to `reports`, also after an error.
Task<Status> repair_namespace(Job& job, SharedState& shared, MemberClient& members,
                              Registration registration, bool is_dry_run,
                              std::vector<RepairedNamespace>& reports);

/// Calls `call_holder` if the member is running. Otherwise appends a transaction with a fence.
Task<Status> change_namespace(
    Job& job, Registration registration,
    std::function<Task<Result<proto::EmptyReply>>(const MemberHead&)> call_holder,
    FenceTransactionMaker make_transaction);

/// Relocates or drops the member's refs to the manifests of `replacements`, whether it runs or not.
Task<Status> replace_manifests(Job& job, MemberClient& members, Registration registration,
                               const ManifestReplacements& replacements);

}  // namespace blobpool::gc
