#pragma once

#include <cstdint>

#include "blobpool/task.h"
#include "format/head.h"

// What a process knows about a head beyond its content: from its earlier reads, and from its peers.

namespace blobpool {

/// Accumulates over all reads of one namespace's head. Only src/refs/head uses it.
struct HeadObservation {
  /// About the write that the newest reply showed.
  struct Write {
    std::uint64_t write_id = 0;
    TimePoint first_seen_at = kNoDeadline;
    bool was_seen_in_time = false;
    /// When a follower may fence the head, if it stays expired and no read fails.
    TimePoint fence_time = kNoDeadline;
  };

  Write write;
  bool is_resolving = false;
};

/// The unconfirmed batch of one head write.
struct BatchId {
  NamespaceId namespace_id{};
  std::uint64_t holder_instance_id = 0;
  std::uint64_t epoch = 0;
  std::uint64_t write_id = 0;
  /// The batch's first sequence, and its chain checksum.
  LogCursor start;

  /// True if a follower with `cursor` has applied a transaction of the batch.
  [[nodiscard]] bool is_covered_by(const FollowCursor& cursor) const {
    return cursor.source == namespace_id && cursor.sequence >= start.sequence &&
           cursor.get_log_cursor().matches_checksum(start.chain_checksum);
  }
};

/// What one process knows of a batch. Only its holder can report `pending` or `abandoned`.
enum class BatchStatus : std::uint8_t {
  unknown,
  confirmed,
  pending,
  abandoned,  ///< The holder has not confirmed it, and never will.
};

/// What a witness's register says of a batch.
enum class RegisterStatus : std::uint8_t {
  unknown,   ///< The register is lost or unreachable.
  recorded,  ///< The holder has seen the batch stored in time.
  sealed,    ///< The register has not recorded the batch, and never will.
};

class BatchStatusClient {
 public:
  virtual ~BatchStatusClient() = default;

  /// Asks `process`, which may be the caller's own. Returns `unknown` if it does not answer.
  virtual Task<BatchStatus> query_status(Holder process, BatchId batch) = 0;
  /// Seals `witness` unless it has recorded `sequence`.
  virtual Task<RegisterStatus> query_register(WitnessRegister witness, Sequence sequence) = 0;
};

}  // namespace blobpool
