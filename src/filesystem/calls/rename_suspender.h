#pragma once

#include "filesystem/calls/tree_editor.h"

namespace blobpool::filesystem {

/// Makes a long rename wait outside the kernel's locks.
///
/// Linux holds one mutex of the whole mount during each rename between two directories. Other such
/// renames would wait for it in the kernel, where no timeout reaches them, and keep their engine's
/// locks. So an engine's rename of a file is *suspended* if it waits for a commit that cannot be
/// abandoned, or for the RenameGate: it continues, but its call gets ESTALE. The kernel then
/// releases its locks, and repeats the system call once:
///
/// 1. It looks up each directory of both paths again. The first lookup waits for the rename's end.
/// 2. It takes its locks, and looks up both names. This thread finds their previous entries.
/// 3. It sends the rename again, which gets the result.
class RenameSuspender {
 public:
  struct Rename {
    EntryName source;
    EntryName target;
    RenameMode mode = RenameMode::replace;

    friend bool operator==(const Rename&, const Rename&) = default;
  };
  using RenameFunction = std::function<Task<FileStatus>(Rename, ThreadId, CallId)>;
  using LookupFunction = std::function<Task<FileResult<NodeStatus>>(EntryName, ThreadId)>;

  RenameSuspender(UploadContext& uploads, TreeState& state, TreeEditor& editor,
                  RenameFunction run_rename, LookupFunction run_lookup);

  /// The kernel's calls go through these.
  Task<FileStatus> rename_entry(Rename rename, ThreadId thread, CallId call);
  Task<FileResult<NodeStatus>> find_entry(EntryName entry, ThreadId thread);

 private:
  struct Record {
    Rename rename;
    /// Its slot is the thread's own, because the kernel's is reused after a suspension.
    CallId call;
    ProcessId process = 0;
    /// Before the rename.
    NodeStatus source_status;
    std::optional<NodeStatus> target_status;
    bool is_suspended = false;
  };

  /// Returns nullopt unless the rename may be suspended.
  std::optional<Record> make_record(const Rename& rename, ThreadId thread, CallId call);
  [[nodiscard]] bool has_long_wait(const Rename& rename, ThreadId thread) const;
  /// Starts the rename of the thread's record, unless this process has done so.
  Future<FileStatus> start_rename(ThreadId thread);
  void remove_record(ThreadId thread);
  void record_stale_reply(ThreadId thread);

  Runtime& runtime_;
  OutageMonitor& outages_;
  TreeState& state_;
  TreeEditor& editor_;
  RenameFunction run_rename_;
  LookupFunction run_lookup_;
  JournaledMap<ThreadId, Record> records_;
  std::map<ThreadId, Future<FileStatus>> results_;
  /// The threads that have got ESTALE since their last rename. The kernel may not repeat the next.
  JournaledMap<ThreadId, std::monostate> repeating_threads_;
};

}  // namespace blobpool::filesystem
