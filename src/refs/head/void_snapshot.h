#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "format/log.h"

// A batch that is void only because of a witness's register may have been acknowledged, if that
// machine's memory was restored. So may one of an earlier release that is void because of its
// Last-Modified, if the head was copied onto itself. A snapshot keeps its changes until an operator
// restores or deletes it. A repair uses one for the parts that a damaged namespace may or may not
// have dropped.

namespace blobpool {

class TransactionBuilder;

/// Starts the name of every such snapshot, and of no other.
inline constexpr std::string_view kVoidSnapshotPrefix = ".void-";

/// Returns the transaction, of `version`, that stores the net puts and drops of the member's own
/// transactions in `batch`. Relinks are omitted, because the member repeats them.
Transaction make_void_snapshot(const Batch& batch, Version version);

/// Applies the changes that are stored in `snapshot_table`, whose name within its snapshot is
/// `table`. Other parts stay. Fails with `conflict` if a part has since got other content.
Status restore_void_changes(TransactionBuilder& builder, const std::string& snapshot_table,
                            const std::string& table);

/// Returns the name of the void snapshot to which `stored_table` belongs, if it does.
std::optional<std::string> find_void_snapshot(std::string_view stored_table);

}  // namespace blobpool
