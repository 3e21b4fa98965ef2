#include "filesystem/calls/commit_gate.h"

namespace blobpool::filesystem {

Task<FileStatus> CommitGate::check_store(StoreCheck check, Caller caller) {
  if (check.is_refused_in_outage) {
    CO_RETURN_IF_ERROR(co_await outages_.check_store(runtime_.get_time() - log_.get_lag()));
    // The engine would acknowledge the retry of a released insert as a duplicate.
    if (log_.get_committed_count() < released_->transaction_count) co_return outages_.refuse_call();
  }
  if (!check.needs_probe || admitted_threads_.contains(caller.thread)) co_return FileStatus();
  committer_.append_probe();
  CO_RETURN_IF_ERROR(co_await wait_until_durable(caller));
  admitted_threads_.insert(caller.thread);
  co_return FileStatus();
}

Task<FileStatus> CommitGate::commit_changes(Caller caller, Inode changed_node) {
  committer_.seal_transaction();
  const std::uint64_t count = log_.get_committed_count() + log_.get_pending_count();
  CO_RETURN_IF_ERROR(co_await wait_until_durable(caller));
  if (log_.get_committed_count() >= count) {
    admitted_threads_.erase(caller.thread);
  } else {
    admitted_threads_.insert(caller.thread);
    if (log_.get_committed_count() >= released_->transaction_count)
      released_.get_mutable().nodes.clear();
    released_.get_mutable().nodes.insert(changed_node);
    released_.get_mutable().transaction_count = std::max(released_->transaction_count, count);
  }
  co_return FileStatus();
}

Task<FileStatus> CommitGate::wait_until_durable(const Caller& caller) {
  CO_RETURN_IF_ERROR(co_await outages_.wait_until(caller, runtime_.get_time() - log_.get_lag(),
                                                  log_.get_commit_condition(), log_.add_waiter()));
  co_return log_.get_status() ? FileStatus() : make_errno(EIO);
}

}  // namespace blobpool::filesystem
