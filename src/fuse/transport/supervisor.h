#pragma once

#include <filesystem>

#include "fuse/transport/kernel_connection.h"

// A supervisor is a process that keeps a mount's connection open while no member serves it, for up
// to ConnectionHeader::resume_timeout. It hands the connection to one process at a time.

namespace blobpool::fuse {

/// The program's first argument, with which it must call run_supervisor() with the second.
inline constexpr std::string_view kSupervisorCommand = "supervise-mount";
/// The name of the connection in systemd's file descriptor store.
inline constexpr std::string_view kStoredDescriptorName = "mount";

/// Returns the exit status.
int run_supervisor(std::string_view directory);

/// A process's exclusive use of a supervised connection.
class SupervisorLink {
 public:
  /// Starts a supervisor of `connection`. Fails if `directory` has one.
  static Result<SupervisorLink> start(const std::filesystem::path& directory,
                                      const KernelConnection& connection);
  /// Sets `connection` if `directory` has a supervisor. Fails with `conflict` if another process
  /// uses that.
  static Result<SupervisorLink> attach(const std::filesystem::path& directory,
                                       std::unique_ptr<KernelConnection>& connection);

  [[nodiscard]] bool is_supervisor_running() const { return !wait_for_exit(0s); }
  /// Makes the supervisor and systemd close `connection`, and waits for the supervisor's exit.
  void stop_supervisor(const KernelConnection& connection) const;

 private:
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;

  FileDescriptor socket_;
  /// Zero unless this process has started the supervisor.
  pid_t child_ = 0;
};

}  // namespace blobpool::fuse
