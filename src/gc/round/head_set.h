#pragma once

#include <functional>
#include <string>
#include <vector>

#include "format/log.h"
#include "gc/job.h"
#include "refs/head/head_store.h"

namespace blobpool::gc {

struct State;

/// Each scan reads up to 48 MiB ahead.
inline constexpr std::size_t kNamespaceConcurrency = 4;
inline constexpr std::size_t kHeadConcurrency = 32;

struct HeadDamage {
  Error error;
  /// Empty if the head is missing.
  std::string etag;
};

/// One version of a registered namespace.
struct MemberHead {
  std::string name;
  Head head;
  /// If it is set, `head` has only its namespace id.
  std::optional<HeadDamage> damage;
  /// Set by read_member_head().
  bool is_running = false;

  /// True if the head is released or fenced.
  [[nodiscard]] bool is_stopped() const {
    return !damage && head.state != HeadState::mounted && !is_retired();
  }
  [[nodiscard]] bool is_retired() const { return head.state == HeadState::retired; }
  /// True if the head has replaced an unreadable one, so that its former refs are unknown.
  [[nodiscard]] bool is_lost() const { return is_retired() && head.epoch == 0; }
};

/// The roots of a round.
using HeadSet = std::vector<MemberHead>;

/// Reads each head as it is. Errors name the member, and damage is not an error.
Task<Result<MemberHead>> read_member_head(Job& job, const Registration& registration);
Task<Result<HeadSet>> read_heads(Job& job, const PoolState& state);

/// Replaces the version with `etag`, which need not be readable, or an absent head if it is empty.
Task<Status> overwrite_head(Pool& pool, Head head, std::string etag);

/// How long the barrier waits between reads of a head that is behind.
Duration get_barrier_poll_interval(const PoolConfig& config);

/// Waits until every registered head has reached the state's generation, and fences the heads that
/// have no live holder to do so. Every blob that the result names is in the bucket. A damaged
/// head passes as it is, because no member can commit to it.
Task<Result<HeadSet>> pass_barrier(Job& job, const State& shared_state);

/// Both prefix an error with the member's name.
Task<Result<SummaryRecords>> scan_member_refs(
    Job& job, const MemberHead& member, std::function<Task<Status>(std::vector<NamedRef>)> visit);
Task<Status> scan_member_log(Job& job, const MemberHead& member, Sequence after_sequence,
                             std::function<Task<Status>(Batch)> visit);

/// The sequence after which the log holds every batch of `generation` or later.
Sequence find_sequence_before(const Head& head, Generation generation);

/// Returns nullptr if no head carries the blob.
const CarriedBlob* find_carried_blob(const HeadSet& heads, const BlobKey& key);

/// A table's name as users know it.
struct TableName {
  std::string table;
  /// Empty unless the table belongs to a named snapshot.
  std::string snapshot;

  static TableName parse(std::string_view stored_name);
};

/// "member:table/part", or "member@snapshot:table/part".
std::string format_ref_name(std::string_view member, const NamedRef& ref);

}  // namespace blobpool::gc
