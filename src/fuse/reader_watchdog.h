#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string_view>

#include "filesystem/types.h"

namespace blobpool::fuse {

/// The subcommand of this program that calls run_reader_watchdog().
inline constexpr std::string_view kWatchdogCommand = "mount-watchdog";

/// Ensures that no process sees a read fail in a file for which it would then compute a wrong
/// result.
///
/// The kernel fails every read once the FUSE connection is closed. A second process therefore
/// shares the connection. When this process exits or dies, that one kills the processes that have
/// such a file open, and only then closes the connection. It starts at the first add_reader().
class ReaderWatchdog {
 public:
  ReaderWatchdog() = default;
  ReaderWatchdog(const ReaderWatchdog&) = delete;
  ReaderWatchdog& operator=(const ReaderWatchdog&) = delete;
  ~ReaderWatchdog() { kill_readers(); }

  /// Call it before the reply to `thread`'s open. Returns the argument for remove_reader(), which
  /// is 0 if this process cannot signal the thread.
  filesystem::FileResult<pid_t> add_reader(int device, pid_t thread);
  void remove_reader(pid_t process);

  /// Returns once each reader has been sent SIGKILL.
  void kill_readers();

 private:
  pid_t find_process(pid_t thread);
  [[nodiscard]] bool is_watchdog_running() const;
  filesystem::FileStatus start_watchdog(int device);
  /// `message` is a reader's process ID, negated if it has closed its last file.
  [[nodiscard]] bool send_message(pid_t message) const;

  absl::flat_hash_map<pid_t, std::size_t> open_counts_;
  pid_t last_process_ = 0;
  pid_t watchdog_ = 0;
  int socket_ = -1;
  bool has_reported_unprotected_reader_ = false;
};

/// The second process.
void run_reader_watchdog();

}  // namespace blobpool::fuse
