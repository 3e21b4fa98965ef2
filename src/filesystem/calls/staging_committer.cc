#include "filesystem/calls/staging_committer.h"

#include "filesystem/tree/part_layout.h"

namespace blobpool::filesystem {
namespace {

// The rest of an upload delays the rename, whose wait can end in an outage.
constexpr Duration kMaxQueuedUploadWait = 1s;

}  // namespace

Task<FileStatus> StagingCommitter::sync_staging(NodePointer staging, ThreadId thread) {
  const Policy& policy = editor_.get_policy(*staging);
  const StagingPlan plan = policy.plan_staging(*staging);
  const bool is_queued = plan.trigger == CommitTrigger::queued_rename;
  if ((plan.trigger != CommitTrigger::sync && !is_queued) || !policy.locate_ref(*staging))
    co_return FileStatus();
  if (is_queued) {
    // An error would come too late: the engine ignores it, and records the part before its rename.
    const PartVersion::Staging upload = get_current_version(uploads_, *staging)->prepare_commit();
    co_await upload.get_condition().wait_until([&] { return upload.is_ready(); },
                                               editor_.get_time() + kMaxQueuedUploadWait);
    if (staging->is_linked())
      co_await editor_.get_commit_gate().get_rename_queue().wait_for_admission(staging, thread);
    co_return FileStatus();
  }
  const FileStatus status = co_await commit_staging(staging, plan, thread);
  // The engine may ignore the error of a directory's fsync.
  if (!status) staging->write_error = status.error();
  staging->mark_changed();
  co_return status;
}

Task<FileStatus> StagingCommitter::observe_time_change(NodePointer staging, ThreadId thread) {
  const Policy& policy = editor_.get_policy(*staging);
  const StagingPlan plan = policy.plan_staging(*staging);
  if (plan.trigger != CommitTrigger::time_change || !policy.locate_ref(*staging) ||
      staging->write_error != 0)
    co_return FileStatus();
  const FileStatus status = co_await commit_staging(staging, plan, thread);
  if (!status) editor_.remove_failed_staging(*staging);
  co_return status;
}

// The upload comes before the transaction, so a large part delays no other.
Task<FileStatus> StagingCommitter::commit_staging(NodePointer staging, StagingPlan plan,
                                                  ThreadId thread) {
  // The close of each remaining part of a failed INSERT would otherwise wait for an upload.
  CO_RETURN_IF_ERROR(editor_.get_policy(*staging).check_not_in_doubt(*staging));
  // Recovery would publish it, so the checks of that rename apply.
  if (plan.upload_stall_kind == StallKind::background_result) {
    CO_RETURN_IF_ERROR(co_await editor_.check_store(
        {staging->parent->shared_from_this(), staging->name, staging}, thread));
  }
  if (const auto durable = durable_successors_.extract(staging->inode);
      durable && staging->is_committed_early && durable.mapped().lock() == staging->version) {
    co_return FileStatus();
  }
  struct StagedDirectory {
    NodePointer node;
    TimePoint progress_time;
    std::shared_ptr<PartVersion> version;
    PartVersion::Staging upload;
  };
  std::vector<StagedDirectory> directories;
  std::vector nodes{staging};
  nodes.append_range(editor_.get_policy(*staging).list_staged_successors(*staging, thread));
  for (const NodePointer& node : nodes) {
    const TimePoint progress_time =
        node->upload ? node->upload->get_progress_time() : uploads_.runtime.get_time();
    const std::shared_ptr<PartVersion> version = get_current_version(uploads_, *node);
    directories.emplace_back(node, progress_time, version, version->prepare_commit());
  }
  Caller caller = editor_.make_caller(staging, plan.upload_stall_kind, thread);
  caller.list_dependent_threads = [&policy = editor_.get_policy(*staging), staging] {
    return policy.list_dependent_threads(*staging);
  };
  for (const StagedDirectory& directory : directories) {
    CO_RETURN_IF_ERROR(co_await uploads_.outages.wait_for_future(caller, directory.progress_time,
                                                                 directory.upload));
    if (!directory.upload.get_value()) co_return make_errno(EIO);
  }
  CO_RETURN_IF_ERROR(co_await editor_.check_node_writable(staging));
  const auto has_changed = [](const StagedDirectory& directory) {
    return directory.node->version != directory.version ||
           directory.node->role != DirectoryRole::staging;
  };
  directories.erase(std::ranges::find_if(directories, has_changed), directories.end());
  if (directories.empty()) co_return FileStatus();
  for (const StagedDirectory& directory : directories) {
    last_early_commit_time_.get_mutable() =
        std::max(*last_early_commit_time_ + 1ns, tree_.get_time());
    directory.node->metadata.modified_at = *last_early_commit_time_;
    directory.node->is_committed_early = true;
    tree_.mark_dirty(*directory.node);
  }
  CommitGate& gate = editor_.get_commit_gate();
  Task<FileStatus> commit = plan.trigger == CommitTrigger::time_change
                                ? gate.join_next_commit(caller)
                                : gate.commit_changes(caller);
  // No reader shows a directory before its rename, so this commit can be reverted.
  const FileStatus status = co_await std::move(commit);
  std::erase_if(durable_successors_, [](const auto& entry) { return entry.second.expired(); });
  for (const StagedDirectory& directory : directories) {
    Node& node = *directory.node;
    if (!status && std::exchange(node.is_committed_early, false)) tree_.mark_dirty(node);
    if (status && &node != staging.get() && node.is_committed_early)
      durable_successors_[node.inode] = directory.version;
  }
  co_return status;
}

}  // namespace blobpool::filesystem
