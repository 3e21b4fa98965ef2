#pragma once

#include "blobpool/member.h"
#include "refs/commit/transaction_builder.h"
#include "refs/state/layered_refs.h"
#include "replication/follow/table_writers.h"

// A name is conflicted if its origins have given it different content.

namespace blobpool {

/// Returns the ref that a read of the name gets. See ReadOptions::origin. Fails with `not_found` or
/// `conflict`.
Result<Ref> select_ref(const TableWriters& writers, const RefName& name, RefList refs,
                       const std::string& origin = {});

/// Returns the name's entry in a listing. `refs` must not be empty.
PartInfo describe_part(const TableWriters& writers, std::string part, const RefList& refs);

/// Fills in the fields of `status` about conflicted parts.
void describe_conflicts(const LayeredRefs& refs, MemberStatus& status);

}  // namespace blobpool
