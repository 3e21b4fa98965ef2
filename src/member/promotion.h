#pragma once

#include "blobpool/failover.h"
#include "member/services.h"
#include "replication/handover/failover.h"

namespace blobpool {

/// The implementation of Member::promote(). Fails with `conflict` if both members write a selected
/// table under different table IDs, because one table's parts would then replace the other's.
Task<Result<Promotion>> promote_member(Services& services, std::string old_writer,
                                       PromotionOptions options);
/// Selects all tables of `old_writer` but those for which promote_member() would fail, and those
/// that `engine`, which may be null, excludes. Defers those whose check needs an unreadable member.
Task<Result<FailoverPlan>> plan_failover(Services& services, Member& member, FailoverEngine* engine,
                                         std::string old_writer);
Task<Result<std::vector<WriterPart>>> list_writer_parts(const PartServices& services,
                                                        std::string writer,
                                                        std::vector<PartSelector> selectors);

}  // namespace blobpool
