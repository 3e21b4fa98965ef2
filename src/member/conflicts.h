#pragma once

#include "blobpool/member.h"
#include "refs/commit/transaction_builder.h"
#include "refs/state/layered_refs.h"
#include "replication/follow/table_writers.h"

// A name is conflicted if live origins have given it different content. The ref of an origin that
// has been dropped from the pool counts only while no live origin has the name.

namespace blobpool {

/// Returns the refs of a name in `table` that count.
RefList select_live_refs(const TableWriters& writers, const std::string& table, RefList refs);
/// Also selects among refs that differ only in their attributes, which identify an engine's table.
/// Only snapshots use this, because compute_selection_checksum() does not cover such names.
RefList select_snapshot_refs(const TableWriters& writers, const std::string& table, RefList refs);

/// Returns the ref that a read of the name gets. See ReadOptions::origin. Fails with `not_found` or
/// `conflict`.
Result<Ref> select_ref(const TableWriters& writers, const RefName& name, RefList refs,
                       const std::string& origin = {});

/// Returns the name's entry in a listing. `refs` must not be empty.
PartInfo describe_part(const TableWriters& writers, const std::string& table, std::string part,
                       RefList refs);

/// Fails with `conflict` if `builder` removes a replica of a table whose writer follows this member
/// because of a handover, as after a failback: that writer would lose the part too.
Status check_replica_drops(const TableWriters& writers, const TransactionBuilder& builder);
/// Fails likewise for a relink into such a table. It would make this member a writer, whose drop of
/// the part is replicated.
Status check_replica_relink(const TableWriters& writers, const RefName& name);

std::vector<std::string> list_conflicted_parts(const TableWriters& writers, const std::string& name,
                                               const StoredTable& table);

/// Identifies what select_live_refs() returns for the names of which it omits a ref. Zero if there
/// is none. It can change without a transaction.
std::uint64_t compute_selection_checksum(const TableWriters& writers, const LayeredRefs& refs);

/// Fills in the fields of `status` about conflicted parts.
void describe_conflicts(const TableWriters& writers, const LayeredRefs& refs, MemberStatus& status);

}  // namespace blobpool
