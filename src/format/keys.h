#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "blobpool/hash.h"
#include "blobpool/time.h"
#include "format/counter.h"

namespace blobpool {

/// The pool-wide counter that the collector advances.
using Generation = Counter<struct GenerationTag>;

/// A head at generation g accepts evidence of generation g - kEvidenceWindow or later, and round G
/// frees only what was last seen before G - kEvidenceWindow.
inline constexpr Generation kEvidenceWindow = 2;

constexpr bool is_in_window(Generation evidence, Generation generation) {
  return evidence + kEvidenceWindow >= generation;
}

/// Orders the transactions of one namespace. Numbers between two batches may be unused.
using Sequence = Counter<struct SequenceTag>;

/// The time in microseconds. No namespace commits a million transactions a second, so this exceeds
/// every sequence that was used earlier, even one that a restored head has forgotten.
constexpr Sequence get_sequence_at(WallTime time) {
  return std::chrono::microseconds(time.time_since_epoch()).count();
}

/// Random, and never reused.
enum class NamespaceId : std::uint64_t {};

/// 16 hexadecimal digits.
std::string format_as(NamespaceId id);
std::optional<NamespaceId> parse_namespace_id(std::string_view text);

/// Identifies an immutable object: the generation of its upload and the hash of its bytes.
struct ContentKey {
  Generation generation = 0;
  Hash hash;

  friend auto operator<=>(const ContentKey&, const ContentKey&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const ContentKey& key) {
    return State::combine(std::move(state), key.generation, key.hash);
  }
};

using BlobKey = ContentKey;

inline constexpr std::string_view kPoolConfigKey = "pool/config";
inline constexpr std::string_view kPoolStateKey = "pool/state";
inline constexpr std::string_view kPoolCatalogKey = "pool/catalog";
inline constexpr std::string_view kNodePackPrefix = "logs/shared/";

/// heads/<namespace id>
std::string make_head_key(NamespaceId id);
/// blobs/<first hexadecimal digit of the hash>/<generation>/<hash>
std::string make_blob_key(const BlobKey& key);
/// logs/<namespace id>/<generation>/<hash>
std::string make_log_key(NamespaceId id, const ContentKey& key);
/// logs/shared/<generation>/<hash>
std::string make_node_pack_key(const ContentKey& key);
/// index/<generation>/<hash>
std::string make_index_key(const ContentKey& key);

/// Ten decimal digits, so that keys sort by generation.
std::string format_generation(Generation generation);
/// <generation>/<hash>
std::string format_content_key(const ContentKey& key);
/// Parses the last two components of a blob, log or index key.
std::optional<ContentKey> parse_content_key(std::string_view object_key);

}  // namespace blobpool
