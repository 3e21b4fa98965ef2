#pragma once

#include <optional>
#include <string>

#include "filesystem/types.h"

namespace blobpool::filesystem {

struct NodeStatus {
  Inode inode = 0;
  Metadata metadata;
  std::uint64_t size = 0;
  /// Only calls of this file system change the node and its name, as inside an engine's part.
  bool is_stable = false;
  /// See Node::retries_failed_reads. Valid once the node has been opened.
  bool retries_failed_reads = false;
  std::uint32_t link_count = 1;
  bool is_engine_file = false;
  /// The kernel must not cache the name. A handover replaces such a file, and ClickHouse stores the
  /// size that stat() returns as an offset.
  bool needs_lookup = false;
};

inline FileStatus to_status(const FileResult<NodeStatus>& result) {
  return result.transform([](const NodeStatus& /*status*/) {});
}

/// Identifies a call that the next process may repeat. It then has no second effect.
struct CallId {
  /// No two unanswered calls share one.
  std::uint32_t slot = 0;
  /// Never reused. Zero for a call that is never repeated.
  std::uint64_t number = 0;

  friend bool operator==(const CallId&, const CallId&) = default;
};

struct DirectoryEntry {
  std::string name;
  NodeStatus status;
};

struct AttributeChange {
  std::optional<std::uint16_t> mode;
  std::optional<std::uint64_t> size;
  std::optional<FileTime> modified_at;
  /// The change comes through a descriptor that will be closed with OpenMode::write.
  bool is_open_for_writing = false;
};

enum class RenameMode : std::uint8_t { replace, no_replace, exchange };
enum class OpenMode : bool { read, write };
/// A `writeback` of mapped pages comes from the kernel, which never repeats it.
enum class WriteOrigin : bool { caller, writeback };

}  // namespace blobpool::filesystem
