#pragma once

#include <cstdint>
#include <string_view>

#include "blobpool/bytes.h"
#include "blobpool/result.h"

namespace google::protobuf {
class MessageLite;
}

namespace blobpool {

/// The version that this build writes, and the newest that it reads.
inline constexpr std::uint8_t kFormatVersion = 3;

enum class ObjectType : std::uint8_t {
  pool_config = 1,
  pool_state = 2,
  index_root = 3,
  head = 4,
  log_segment = 5,
  ref_shard = 6,
  namespace_summary = 7,
  manifest = 8,
  index_block = 9,
  delete_list = 10,
  saved_round = 11,
  filter_page = 12,
  pool_catalog = 13,
  table_directory = 16,
  node_pack = 17,
  run_leaf = 18,
  run_index = 19,
};

enum class Compression : std::uint8_t { none, zstd };

/// Frames a payload with its type, format version and checksum (docs/formats.md).
Bytes seal_envelope(ObjectType type, std::string_view payload,
                    Compression compression = Compression::none);
Bytes seal_envelope(ObjectType type, const google::protobuf::MessageLite& message,
                    Compression compression = Compression::none);

/// Errors: `corrupt`; `unsupported` for an intact object of a newer format version.
Result<Bytes> open_envelope(ObjectType type, const Bytes& object);
Status open_envelope(ObjectType type, const Bytes& object, google::protobuf::MessageLite& message);

/// `object` must have passed open_envelope().
std::uint8_t get_format_version(const Bytes& object);

/// Returns nullopt if `object` does not start with an envelope header.
std::optional<ObjectType> get_object_type(std::string_view object);

}  // namespace blobpool
