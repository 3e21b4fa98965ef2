#pragma once

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <expected>
#include <optional>
#include <string>

namespace blobpool::filesystem {

/// Never reused. A call with the number of a node that is gone fails with ESTALE.
using Inode = std::uint64_t;
inline constexpr Inode kRootInode = 1;

struct EntryName {
  Inode directory = 0;
  std::string name;

  friend bool operator==(const EntryName&, const EntryName&) = default;
};

using CommitGroupId = std::uint64_t;
inline constexpr CommitGroupId kNoCommitGroup = 0;

/// The calling thread.
using ThreadId = std::int32_t;
/// As on Linux, it is also the ID of the first thread of the process.
using ProcessId = std::int32_t;
/// Of a thread that has exited, or is being killed.
inline constexpr ProcessId kExitedProcess = -1;
/// Returns 0 if the process is unknown.
using ProcessFinder = ProcessId (*)(ThreadId);
/// Returns the ID that a thread has in its own PID namespace.
using ThreadTranslator = ThreadId (*)(ThreadId);
/// Tells whether a signal or a debugger has stopped the process.
using StopDetector = bool (*)(ProcessId);

using FileTime = std::chrono::sys_time<std::chrono::nanoseconds>;

enum class NodeType : std::uint8_t { file, directory, symlink };

inline constexpr std::uint16_t kDefaultFileMode = 0644;
inline constexpr std::uint16_t kDefaultDirectoryMode = 0755;

struct Metadata {
  NodeType type = NodeType::file;
  /// The permission bits. They are stored, but not enforced.
  std::uint16_t mode = kDefaultFileMode;
  FileTime modified_at;

  [[nodiscard]] bool is_directory() const { return type == NodeType::directory; }
  /// The type and the permission bits, as in `st_mode`.
  [[nodiscard]] std::uint32_t get_posix_mode() const;

  friend bool operator==(const Metadata&, const Metadata&) = default;
};

/// Returns "MODE NANOSECONDS TEXT".
std::string encode_metadata(const Metadata& metadata, std::string_view text);
std::optional<std::pair<Metadata, std::string_view>> decode_metadata(std::string_view encoded);

/// The error is an errno value.
template <typename T>
using FileResult = std::expected<T, int>;
using FileStatus = FileResult<void>;

inline std::unexpected<int> make_errno(int error_number) { return std::unexpected(error_number); }

}  // namespace blobpool::filesystem
