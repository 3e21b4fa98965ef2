#include "fuse/page_writeback.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/statvfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <ranges>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/log.h"
#include "filesystem/content/outage_monitor.h"

namespace blobpool::fuse {
namespace {

using filesystem::FileResult;
using filesystem::FileStatus;
using filesystem::Inode;
using filesystem::make_errno;

constexpr Duration kPollInterval = 1ms;
// Keeps the arguments of one process below ARG_MAX.
constexpr std::size_t kMaxPathCount = 100;
// Of child processes whose paths have changed. The removal of a path is progress instead.
constexpr int kMaxRetryCount = 100;

FileResult<pid_t> spawn_writeback(const std::map<Inode, std::string>& paths) {
  std::vector<std::string> arguments{"blobpool", std::string(kPageWritebackCommand)};
  arguments.append_range(paths | std::views::values);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    ::posix_spawn_file_actions_addopen(&actions, descriptor, "/dev/null", O_RDWR, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  const int error =
      ::posix_spawn(&child, "/proc/self/exe", &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_errno(error);
  return child;
}

Task<> reap_child(Runtime& runtime, pid_t child) {
  while (::waitpid(child, nullptr, WNOHANG) == 0) co_await runtime.sleep_for(1s);
}

/// Gives each file its current path, or removes it. Returns whether `paths` has changed.
bool update_paths(std::map<Inode, std::string>& paths, const PathLister& list_paths) {
  auto current_paths = list_paths();
  std::erase_if(current_paths, [&](const auto& entry) { return !paths.contains(entry.first); });
  return std::exchange(paths, current_paths) != current_paths;
}

/// Fails with ESTALE after it has updated `paths`.
Task<FileStatus> write_back_batch(Runtime& runtime, const PendingCalls& pending_calls,
                                  std::map<Inode, std::string>& paths,
                                  const PathLister& list_paths) {
  const std::set<Inode> inodes(std::from_range, paths | std::views::keys);
  CO_ASSIGN_OR_RETURN(const pid_t child, spawn_writeback(paths));
  int exit_status = 0;
  TimePoint progress_time = runtime.get_time();
  while (::waitpid(child, &exit_status, WNOHANG) == 0) {
    if (!pending_calls.list_writes(inodes).empty()) progress_time = runtime.get_time();
    // The lookup of an uncached or replaced name waits for the directory lock of the calling
    // rename.
    const bool is_outdated = update_paths(paths, list_paths);
    if (is_outdated || runtime.get_time() >= progress_time + filesystem::kOutageTimeout) {
      runtime.spawn(reap_child(runtime, child));
      co_return make_errno(is_outdated ? ESTALE : ETIMEDOUT);
    }
    co_await runtime.sleep_for(kPollInterval);
  }
  if (update_paths(paths, list_paths)) co_return make_errno(ESTALE);
  if (exit_status != 0)
    co_return make_errno(WIFEXITED(exit_status) ? WEXITSTATUS(exit_status) : EINTR);
  for (const PendingCalls::CallId id : pending_calls.list_writes(inodes)) {
    while (pending_calls.find_request(id)) co_await runtime.sleep_for(kPollInterval);
  }
  co_return FileStatus();
}

}  // namespace

int run_page_writeback(std::span<char*> paths) {
  for (const char* path : paths) {
    const FileDescriptor file(::open(path, O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    // The member detects that the file has another path, or none.
    if (!file && (errno == ENOENT || errno == ENOTDIR || errno == ESTALE)) continue;
    if (!file) return errno;
    // Unlike fsync(), this publishes no staging directory. The mount records a failed write.
    ::sync_file_range(
        file.get(), 0, 0,
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    // An older kernel has only queued the writes. The mount receives them before this request.
    struct statvfs space{};
    ::fstatvfs(file.get(), &space);
  }
  return 0;
}

Task<FileStatus> write_back_pages(Runtime& runtime, const PendingCalls& pending_calls,
                                  PathLister list_paths) {
  std::map<Inode, std::string> paths = list_paths();
  int retry_count = 0;
  while (!paths.empty()) {
    std::map<Inode, std::string> batch;
    while (!paths.empty() && batch.size() < kMaxPathCount)
      batch.insert(paths.extract(paths.begin()));
    const std::size_t batch_size = batch.size();
    const FileStatus status = co_await write_back_batch(runtime, pending_calls, batch, list_paths);
    if (status) continue;
    if (status.error() == ESTALE &&
        (batch.size() < batch_size || ++retry_count <= kMaxRetryCount)) {
      paths.merge(batch);
      continue;
    }
    log_event(LogLevel::warning, "mount_writeback_failed",
              "cannot write back the mapped pages of file_count={} first_path={:?}: {}",
              batch.size(), batch.begin()->second, std::generic_category().message(status.error()));
    co_return make_errno(EAGAIN);
  }
  co_return FileStatus();
}

}  // namespace blobpool::fuse
