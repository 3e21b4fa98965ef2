#pragma once

#include <string>

#include "format/collector.pb.h"
#include "format/keys.h"

// An object can name only blobs that existed when it was written. So an unreadable one makes the
// index inexact only below a key generation, and the blobs of later generations are still freed.

namespace blobpool::gc {

/// The report is part of pool/state, which every member polls.
inline constexpr int kMaxDamageMessageCount = 3;

/// Records an unreadable object that may name the blobs below generation `bound`.
void add_unreadable_object(proto::IndexDamage& damage, Generation bound,
                           const std::string& message);
/// Records that the index has missed drops of blobs below generation `bound`.
void add_overcount(proto::IndexDamage& damage, Generation bound);
/// True if a full round that can read everything would build a different index.
bool is_inexact(const proto::IndexDamage& damage);
/// Empty if no object is unreadable.
std::string format_damage(const proto::IndexDamage& damage);

/// Retains the blobs below generation `bound` until evidence from the index's generation expires.
void add_quarantine(proto::PublishedIndex& index, Generation bound);
/// The index's round deletes no blob whose key generation is less than the result.
Generation get_retained_bound(const proto::PublishedIndex& index);

}  // namespace blobpool::gc
