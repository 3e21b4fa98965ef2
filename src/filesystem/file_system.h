#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "filesystem/commit/tree_committer.h"
#include "filesystem/snapshot_directory.h"
#include "filesystem/statistics.h"
#include "filesystem/view_host.h"

namespace blobpool::filesystem {

struct FileSystemOptions {
  /// Gets unlinked files with the bytes that are not committed yet and do not fit in memory.
  std::filesystem::path spool_directory;
  /// For those bytes, read-ahead, and the nodes inside parts.
  std::uint64_t memory_limit = 512 * kMiB;
  /// For the spool. Close it when the runtime stops.
  std::shared_ptr<DiskQueue> disk = std::make_shared<DiskQueue>();
  ProcessFinder find_process = [](ThreadId /*thread*/) { return ProcessId(); };
  std::vector<PolicyRegistration> policies;
  TableIdParser parse_table_id = [](const PartHandle& /*part*/) { return std::string(); };
};

struct NodeStatus {
  Inode inode = 0;
  Metadata metadata;
  std::uint64_t size = 0;
  /// Only calls of this file system change the node and its name, because it is inside a part.
  bool is_stable = false;
  /// See Node::retries_failed_reads. Valid once the node has been opened.
  bool retries_failed_reads = false;
};

struct DirectoryEntry {
  std::string name;
  NodeStatus status;
};

struct EntryName {
  Inode directory = 0;
  std::string name;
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

/// A member's tables as a tree of files. docs/mount.md states its behaviour.
///
/// Not thread-safe: use it on the runtime's executor. Before destroying it, stop the runtime and
/// let its tasks end. A call changes the tree without a suspension, and then may wait for a commit.
class FileSystem {
 public:
  /// Waits until the member is live, builds the tree, and commits what recovery changes. `result`
  /// is set first, because the object must outlive the runtime's tasks even if this fails.
  static Task<Status> open(Runtime& runtime, Member& member, FileSystemOptions options,
                           std::unique_ptr<FileSystem>& result);
  FileSystem(Runtime& runtime, Member& member, std::string_view member_name,
             const std::shared_ptr<PartFeed>& feed, const FileSystemOptions& options);

  Task<FileResult<NodeStatus>> find_entry(EntryName entry);
  [[nodiscard]] bool has_entry(const EntryName& entry, Inode inode) const;
  /// Includes "." and "..".
  Task<FileResult<std::vector<DirectoryEntry>>> list_directory(Inode inode);
  /// `target` is that of a symlink. A new file is open for writing.
  Task<FileResult<NodeStatus>> create_entry(EntryName entry, NodeType type, std::uint16_t mode,
                                            ThreadId thread, std::string target = {});
  /// The link is a copy that shares the bytes.
  Task<FileResult<NodeStatus>> link_entry(Inode source, EntryName entry);
  Task<FileStatus> remove_entry(EntryName entry, bool is_directory, ThreadId thread = 0);
  Task<FileStatus> rename_entry(EntryName source, EntryName target, RenameMode mode,
                                ThreadId thread);

  FileResult<NodeStatus> get_node_status(Inode inode);
  Task<FileResult<NodeStatus>> set_attributes(Inode inode, AttributeChange change);
  /// Fails with EROFS unless the node, or a directory's entries, can be changed.
  Task<FileStatus> check_write_access(Inode inode);
  /// An open node stays readable after its removal.
  Task<FileResult<NodeStatus>> open_node(Inode inode, OpenMode mode, ThreadId thread = 0);
  void close_node(Inode inode, OpenMode mode);
  Task<FileResult<ByteChain>> read_file(Inode inode, ByteRange range);
  /// Returns all of a small committed file that is open once, if that needs no wait.
  std::optional<ByteChain> take_prefetched_file(Inode inode);
  Task<FileStatus> write_file(Inode inode, std::uint64_t offset, Bytes bytes);
  Task<FileStatus> sync_node(Inode inode);

  Status set_view_entries(const std::vector<ViewEntry>& entries);
  /// Commits all that can be committed of `tables`, or of every table if that is nullopt. The
  /// caller has made them read-only, or has stopped making calls.
  Task<Status> drain_tables(std::optional<std::vector<std::string>> tables);
  /// Applies what the member has committed so far. Then commits every deferred change, and the
  /// recovery of the tables that were promoted or restored.
  Task<Status> recover_tables();
  /// Call it when the TableAccess of any table may have changed.
  void refresh_access() { state_.access.invalidate_tables(); }

  /// When another interface last dropped or replaced an own ref.
  [[nodiscard]] TimePoint get_own_removal_time() const { return feed_.get_own_removal_time(); }
  /// The error for which the file system has stopped. All changes then fail with EIO.
  [[nodiscard]] const Status& get_status() const { return log_.get_status(); }
  [[nodiscard]] FileSystemStatistics get_statistics() const;

 private:
  /// An entry, present or not, that a call changes. `node` is what it has or will have.
  struct ChangedEntry {
    NodePointer directory;
    std::string name;
    NodePointer node;
  };

  static NodeStatus describe_node(Node& node);
  Task<> follow_feed();
  Task<bool> is_in_outage();

  Task<FileResult<NodePointer>> load_directory(Inode inode);
  /// On success the entries stay writable until the caller suspends.
  Task<FileStatus> check_writable(std::vector<ChangedEntry> entries);
  Task<FileStatus> check_node_writable(NodePointer node);
  Policy& get_policy(const Node& node) { return *state_.policies.find_policy(node); }
  Task<FileResult<NodeStatus>> add_entry(EntryName entry, Metadata metadata, ThreadId thread,
                                         std::function<Durability(Node&)> initialize);
  /// Records that the content of the unit of `node` has changed.
  Durability invalidate_version(Node& node);
  Durability record_entry_change(Node& directory);
  void convert_to_part(Node& directory);
  void flush_writes(Node& file);
  /// Reads the stored bytes that a commit must copy after a change at `offset`, up to `end`. Damage
  /// then fails the change, and not the commit.
  Task<FileStatus> verify_stored_bytes(Node& file, std::uint64_t offset, std::uint64_t end);
  Task<FileStatus> try_write(NodePointer file, std::uint64_t offset, Bytes bytes);
  std::shared_ptr<PartUpload> get_upload(Node& unit);
  Task<FileStatus> finish_call(Durability durability);

  /// `move` is where its node goes. Adds the entries that this changes to `entries`.
  Task<FileStatus> prepare_move(ChangedEntry move, std::vector<ChangedEntry>& entries,
                                ThreadId thread);
  DirectoryRole get_role_at(const ChangedEntry& entry);
  /// Whether the units in the node's subtree become one, or part of another.
  bool is_merged_by_move(const ChangedEntry& move);
  Durability finish_move(Node& node, std::string_view old_name, ThreadId thread);
  Task<FileStatus> commit_staging(NodePointer staging);

  Runtime& runtime_;
  ContentStore contents_;
  UploadContext uploads_;
  TreeState state_;
  Tree& tree_ = state_.tree;
  FeedApplier feed_;
  CommitLog log_;
  TreeCommitter committer_;
  SnapshotDirectory snapshots_{uploads_, tree_};
  /// By inode.
  std::map<Inode, NodePointer> open_nodes_;
  std::uint64_t refused_call_count_ = 0;
};

/// Fails with ENAMETOOLONG, EILSEQ or EPERM if `directory` cannot have an entry `name`, with paths
/// of up to `suffix_size` bytes under it.
FileStatus check_entry_name(const PolicySet& policies, const Node& directory, std::string_view name,
                            std::size_t suffix_size);

}  // namespace blobpool::filesystem
