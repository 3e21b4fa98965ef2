#pragma once

#include "fuse/transport/supervisor.h"

namespace blobpool::fuse {

/// The life cycle of the mount at one directory, across the processes that serve it.
class SupervisedMount {
 public:
  /// `blocked_names` are those of prepare_mount_point().
  SupervisedMount(const std::filesystem::path& directory, std::vector<std::string> blocked_names)
      : directory_((directory / "").parent_path()), blocked_names_(std::move(blocked_names)) {}

  /// Call it when the process starts. Fails if the directory can be neither resumed nor mounted. A
  /// previous process's mount still times out until a Session serves it.
  Status prepare();
  /// Takes the connection of a previous process, and returns false if there is none.
  Result<bool> attach();
  /// Returns the connection to its supervisor.
  void detach();
  /// Creates a connection. `mount_options` are those of libfuse.
  Status mount_directory(const std::string& mount_options, int journal_file);

  /// Null unless this process has the connection.
  [[nodiscard]] KernelConnection* find_connection() const { return connection_.get(); }
  /// Starts another supervisor if the previous one was killed.
  void ensure_supervisor();
  /// Unmounts the directory, and fails every call. Does nothing without a connection.
  void unmount_directory();

 private:
  std::filesystem::path directory_;
  std::vector<std::string> blocked_names_;
  SupervisorLink link_;
  std::unique_ptr<KernelConnection> connection_;
};

}  // namespace blobpool::fuse
