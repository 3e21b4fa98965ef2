#pragma once

#include "filesystem/calls/staging_committer.h"
#include "filesystem/commit/part_spiller.h"

namespace blobpool::filesystem {

/// The calls that change or synchronize one node.
class FileWriter {
 public:
  FileWriter(UploadContext& uploads, TreeState& state, TreeEditor& editor, PartSpiller& spiller)
      : uploads_(uploads), state_(state), editor_(editor), spiller_(spiller) {}

  Task<FileResult<NodeStatus>> set_attributes(Inode inode, AttributeChange change, ThreadId thread);
  Task<FileStatus> write_file(Inode inode, std::uint64_t offset, Bytes bytes, ThreadId thread,
                              CallId call, WriteOrigin origin);
  Task<FileStatus> sync_node(Inode inode, ThreadId thread);
  void close_node(Inode inode, OpenMode mode);
  /// Makes the next transaction include the writes so far.
  void flush_writes(Node& file);
  /// The same for a file that its writer has not finished. A rewritten one keeps its committed
  /// content, and its bytes so far become a file of the root. The next flush_writes() removes that,
  /// unless `is_handover`, which may reject the flushed writes.
  void save_unfinished_writes(Node& file, bool is_handover);
  /// Whether flush_writes() would change a ref that another interface is writing.
  [[nodiscard]] bool has_locked_writes(const Node& file) const {
    return file.has_unflushed_writes && editor_.get_ref_locks().is_locked(file);
  }
  /// Returns false if that is still so at `deadline`.
  Task<bool> wait_for_locked_writes(NodePointer file, TimePoint deadline);
  /// The same while another interface may be writing the name of the staging directory of `node`.
  Task<bool> wait_for_locked_staging(NodePointer node, TimePoint deadline);

  /// Reads the stored bytes that a commit must copy after a change at `offset`, up to `end`. Damage
  /// then fails the change, and not the commit.
  Task<FileStatus> verify_stored_bytes(Node& file, std::uint64_t offset, std::uint64_t end,
                                       ThreadId thread);
  Task<FileResult<std::shared_ptr<FileContent>>> copy_to_spool(NodePointer file, ThreadId thread);
  bool is_cached_on_write(Node& file);

 private:
  Task<FileStatus> wait_for_locked_files();
  void remove_saved_rewrite(const Node& file);
  /// Makes the next transaction include the open, new files of `directory`.
  void flush_new_entries(const Node& directory);
  Task<FileStatus> try_write(NodePointer file, std::uint64_t offset, Bytes bytes, ThreadId thread,
                             CallId call, WriteOrigin origin);
  Durability apply_attributes(Node& node, const AttributeChange& change);
  /// Call it before each change of the content, from `offset` on, through a descriptor.
  Durability begin_write(Node& file, std::uint64_t offset);
  void update_modification_time(Node& file);
  std::shared_ptr<PartUpload> get_upload(Node& ref_root);
  Caller make_upload_caller(NodePointer ref_root, ThreadId thread);

  UploadContext& uploads_;
  TreeState& state_;
  Tree& tree_ = state_.tree;
  TreeEditor& editor_;
  PartSpiller& spiller_;
  StagingCommitter staging_{uploads_, tree_, editor_};
  /// By the rewritten file, the name of its copy in the root.
  JournaledMap<Inode, std::string> saved_rewrites_{uploads_.journal, "saved_rewrites"};
  /// Those of the files that a handover has saved.
  Journaled<std::set<Inode>> handover_rewrites_{uploads_.journal, "handover_rewrites"};
};

}  // namespace blobpool::filesystem
