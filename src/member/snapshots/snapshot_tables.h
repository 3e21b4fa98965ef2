#pragma once

#include "member/request_services.h"

// The hidden tables that hold a snapshot's refs.

namespace blobpool {

/// A snapshot's copy of a table is named by this prefix and the table's name.
std::string make_snapshot_prefix(std::string_view snapshot);

/// Returns the prefix of an existing snapshot, or fails with `not_found`. An empty `snapshot`
/// selects the current tables, whose prefix is empty.
Result<std::string> find_snapshot_prefix(const LayeredRefs& refs, std::string_view snapshot);
std::unexpected<Error> make_snapshot_not_found(std::string_view snapshot);

/// Removes the prefix of any snapshot, and the one that marks the drops of a void snapshot.
std::string get_source_table(const std::string& stored_table);
/// Returns "table=T part=P" for an error message, with the snapshot of a hidden table.
std::string describe_ref_name(const RefName& name);

/// Fails if the member may have shown a newer state of `table` than it has. An empty `table`
/// selects all tables.
Status check_tables_recovered(const Follower& follower, const std::string& table);

/// Makes the parts of `to_table` equal to those of `from_table`. Fails for a conflicted part.
Status copy_table(TransactionBuilder& builder, const TableWriters& writers,
                  const std::string& from_table, const std::string& to_table);
/// Likewise, but `options.origin` selects among the refs of the hidden table `from_table`.
Status copy_table_of_origin(TransactionBuilder& builder, const CatalogServices& services,
                            const std::string& from_table, const std::string& to_table,
                            const RestoreOptions& options);

}  // namespace blobpool
