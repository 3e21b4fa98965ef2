#pragma once

#include <map>

#include "filesystem/file_system.h"
#include "fuse/libfuse.h"
#include "fuse/mount.h"
#include "fuse/pending_calls.h"
#include "fuse/reader_guard.h"
#include "fuse/reply_writer.h"

namespace blobpool::fuse {

/// How long the kernel may use a name and its attributes without asking. Only `stat` can be stale:
/// an open or a listing of a node that has been replaced gets ESTALE, and is then repeated.
inline constexpr Duration kKernelCacheTime = 1s;

/// An open file or directory.
struct FileHandle {
  filesystem::Inode inode = 0;
  filesystem::OpenMode mode = filesystem::OpenMode::read;
  /// The result of ReaderGuard::add_reader(), or 0.
  pid_t reader = 0;
};

/// The user data of a session. Everything runs on the runtime's thread.
struct RequestContext {
  Runtime& runtime;
  filesystem::FileSystem& file_system;
  const MountOptions& options;
  KernelConnection& connection;
  fuse_session* session = nullptr;
  /// If it is set, the kernel admits every user, and start_call() checks them.
  std::optional<uid_t> other_user;
  /// The one that is being dispatched.
  RequestPointer request;
  std::map<std::string_view, CallStatistics> calls;
  PendingCalls pending_calls;
  ReaderGuard reader_guard{connection, file_system};
  /// Set while the directory is mounted.
  std::unique_ptr<ReplyWriter> reply_writer;
  /// Both are by the ID of the request that has opened the node, which is its handle in the kernel.
  filesystem::JournaledMap<std::uint64_t, FileHandle> handles{file_system.get_journal(), "handles"};
  filesystem::JournaledMap<std::uint64_t, std::vector<filesystem::DirectoryEntry>> listings{
      file_system.get_journal(), "listings"};
};

/// Each handler starts the corresponding call of FileSystem, and replies when that returns.
fuse_lowlevel_ops make_request_handlers();

}  // namespace blobpool::fuse
