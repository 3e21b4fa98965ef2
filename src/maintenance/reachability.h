#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "gc/index/index_store.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// One table of one member.
struct Owner {
  /// Into ReachabilityReport::members.
  std::size_t member_index = 0;
  /// As stored.
  std::string table;
  std::uint64_t part_count = 0;
  std::uint64_t logical_bytes = 0;
};

/// The blobs that exactly these owners reach.
struct OwnerSet {
  /// Sorted indices into ReachabilityReport::owners.
  std::vector<std::uint32_t> owner_indices;
  std::uint64_t blob_count = 0;
  std::uint64_t byte_count = 0;
};

/// A blob that a live ref reached during the scan, and that is absent or damaged.
struct BlobDefect {
  BlobKey blob;
  /// Of the damaged chunk or manifest. Absent if the whole blob is affected.
  std::optional<std::uint32_t> offset;
  Error error;
  std::size_t owner_set_index = 0;
};

struct ReachabilityReport {
  /// Those that were scanned, and whose namespaces are readable.
  HeadSet members;
  std::vector<Owner> owners;
  std::vector<OwnerSet> owner_sets;
  std::uint64_t manifest_count = 0;
  std::uint64_t unreferenced_blob_count = 0;
  std::uint64_t unreferenced_bytes = 0;
  std::vector<Problem> namespace_problems;
  std::vector<BlobDefect> defects;
  /// There were more defects.
  bool is_truncated = false;
};

/// Walks from every live ref to its blobs, in bounded memory, and compares them with a listing.
/// It does not use the pool index. With `is_deep` it reads and verifies every chunk.
Task<Result<ReachabilityReport>> scan_reachability(IndexStore& store, bool is_deep);

/// Fails unless the log and the checkpoint of `member` are readable.
Task<Status> read_whole_namespace(Job& job, const MemberHead& member);

/// Calls `scan` with a current version of a namespace, unless it is retired. The
/// collector deletes the objects of older versions, so after `not_found` it calls `scan` again with
/// a newer one, unless that still names every object of the scanned one.
Task<Status> scan_current_head(Job& job, Registration registration,
                               std::function<Task<Status>(const MemberHead&)> scan);

}  // namespace blobpool::gc
