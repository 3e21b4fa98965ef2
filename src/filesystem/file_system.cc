// The life cycle of a FileSystem, and what its calls share.

#include "filesystem/file_system.h"

#include <set>

#include "filesystem/content/retry.h"
#include "filesystem/tree/part_layout.h"
#include "format/object_part.h"

namespace blobpool::filesystem {
namespace {

// Of FileSystemOptions::memory_limit.
constexpr double kSpoolMemoryShare = 0.375;
constexpr double kReadMemoryShare = 0.5;
constexpr double kNodeMemoryShare = 0.125;
// An idle stream holds up to 48 MiB of the member's upload memory, which is about as large as the
// file system's limit. This leaves half of that to the others.
constexpr std::uint64_t kMemoryPerIdleStream = 96 * kMiB;
// Half of the member's least limit of uploads.
constexpr std::uint64_t kMaxStagingCount = 256;
// A program that only happens to use a staging name loses nothing, if it stops for this long.
constexpr Duration kStagingTimeout = 60s;
// A store that has failed for this long, or has delayed a commit for that long, is in an outage. A
// shorter failure only delays a write.
constexpr Duration kOutageStoreAge = 2s;
constexpr Duration kOutageCommitLag = 3s;
// Bounds the wait for the runtime's tasks, if it stops before the member does.
constexpr Duration kFeedTimeout = 1s;

std::uint64_t get_memory_share(const FileSystemOptions& options, double share) {
  return static_cast<std::uint64_t>(static_cast<double>(options.memory_limit) * share);
}

}  // namespace

Task<Status> FileSystem::open(Runtime& runtime, Member& member, FileSystemOptions options,
                              std::unique_ptr<FileSystem>& result) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<PartFeed> feed,
                      co_await retry_while_transient(runtime, "mount_waits_for_member", [&] {
                        return member.open_part_feed(options.parse_table_id);
                      }));
  const MemberStatus status = co_await member.get_status();
  result = std::make_unique<FileSystem>(runtime, member, status.name, feed, options);
  runtime.spawn(result->contents_.cache.serve_eviction_requests(feed));
  CO_RETURN_IF_ERROR(co_await result->recover_tables());
  runtime.spawn(result->follow_feed());
  co_return Status();
}

FileSystem::FileSystem(Runtime& runtime, Member& member, std::string_view member_name,
                       const std::shared_ptr<PartFeed>& feed, const FileSystemOptions& options)
    : runtime_(runtime),
      contents_{{runtime, options.disk, options.spool_directory,
                 get_memory_share(options, kSpoolMemoryShare)},
                {runtime, get_memory_share(options, kReadMemoryShare)}},
      uploads_{runtime,
               member,
               contents_,
               Semaphore(runtime, options.memory_limit / kMemoryPerIdleStream),
               Semaphore(runtime, kMaxStagingCount),
               Semaphore(runtime, get_memory_share(options, kSpoolMemoryShare))},
      state_(uploads_, member_name, get_memory_share(options, kNodeMemoryShare),
             options.find_process, options.policies),
      feed_(uploads_, state_, feed),
      log_(runtime, member, *feed,
           [this](CommitLog::Commit commit) { return feed_.confirm_commit(std::move(commit)); }),
      committer_(uploads_, state_, feed_, log_) {
  for (std::size_t shard = 0; shard < kViewShardCount; ++shard) {
    tree_.add_directories(tree_.get_root(), Path{kViewDirectory, std::to_string(shard)},
                          tree_.get_time());
  }
}

Task<> FileSystem::follow_feed() {
  Status status;
  while (status && !runtime_.is_stopped()) status = co_await feed_.apply_transactions(kFeedTimeout);
  // The error is transient only if the member is stopping.
  if (!status && !status.error().is_transient()) log_.set_failure(status.error());
}

Task<Status> FileSystem::recover_tables() {
  CO_RETURN_IF_ERROR(co_await feed_.apply_transactions(0s));
  co_await feed_.wait_for_recoveries();
  std::ignore = co_await committer_.commit_changes();
  co_return get_status();
}

Task<Status> FileSystem::drain_tables(std::optional<std::vector<std::string>> tables) {
  state_.access.invalidate_tables();
  for (const auto& [inode, node] : open_nodes_) flush_writes(*node);
  const auto table_set =
      tables.transform([](auto& names) { return std::set(std::from_range, names); });
  tree_.get_root().visit_subtree([&](Node& node) {
    const bool is_held = node.held_until != TimePoint::min() && node.held_until != kNoDeadline;
    if ((is_held || node.is_committed_early) &&
        (!table_set ||
         table_set->contains(
             get_policy(node).find_table(*node.parent, node.name, "").value_or("")))) {
      // The rename of an early commit will now fail, so its caller expects no effect.
      node.is_committed_early = false;
      node.held_until = TimePoint::min();
      tree_.mark_dirty(node);
    }
    return node.is_plain_directory();
  });
  std::ignore = co_await committer_.commit_changes();
  co_return get_status();
}

Status FileSystem::set_view_entries(const std::vector<ViewEntry>& entries) {
  Node& views = *tree_.get_root().find_child(kViewDirectory);
  for (const ViewEntry& entry : entries) {
    const Path path = split_path(entry.path);
    Node* parent = tree_.add_parent_directories(views, path, tree_.get_time());
    if (parent == nullptr) {
      return make_error(ErrorCode::invalid_argument, "path={:?} is not valid for a view entry",
                        entry.path);
    }
    Node* node = parent->find_child(path.back());
    if (node != nullptr &&
        (!node->version || node->version->get_stored_part()->handle != entry.part)) {
      tree_.remove_node(*std::exchange(node, nullptr));
    }
    if (!entry.part) continue;
    if (node == nullptr) {
      node = &add_stored_node(tree_, *parent, path.back(),
                              {decode_attributes(entry.part->get_info()),
                               std::make_shared<PartVersion>(uploads_, entry.part)});
    }
    node->is_listed = entry.is_listed;
  }
  return {};
}

Task<Result<Bytes>> read_file_ref(std::shared_ptr<PartHandle> part) {
  const PartInfo& info = part->get_info();
  if (auto content = decode_attributes(info).inline_content) co_return Bytes(*std::move(content));
  co_return (co_await part->read_file(std::string(kObjectPath), {0, info.byte_count}))
      .transform(&ByteChain::flatten);
}

FileSystemStatistics FileSystem::get_statistics() const {
  return {.node_count = tree_.get_node_count(),
          .open_node_count = open_nodes_.size(),
          .hidden_ref_count = feed_.get_hidden_ref_count(),
          .staged_memory_bytes = contents_.spool.get_memory_size(),
          .staged_disk_bytes = contents_.spool.get_disk_size(),
          .committed_transaction_count = log_.get_committed_count(),
          .pending_transaction_count = log_.get_pending_count(),
          .commit_lag = log_.get_lag(),
          .refused_call_count = refused_call_count_};
}

Task<bool> FileSystem::is_in_outage() {
  const MemberStatus status = co_await uploads_.member.get_status();
  const StoreHealthStatus& store = status.statistics.store.health;
  const bool is_store_down =
      store.state == StoreState::unavailable || store.state == StoreState::stalled;
  co_return status.state != MemberState::live ||
      (is_store_down && store.state_age >= kOutageStoreAge) ||
      (store.state != StoreState::healthy && log_.get_lag() >= kOutageCommitLag);
}

NodeStatus FileSystem::describe_node(Node& node) {
  return {node.inode, node.metadata, node.content ? node.content->get_size() : 0,
          &node.get_unit() != &node, node.retries_failed_reads};
}

Task<FileStatus> FileSystem::check_writable(std::vector<ChangedEntry> entries) {
  for (auto entry = entries.begin(); entry != entries.end();) {
    if (!get_status()) co_return make_errno(EIO);
    const auto& [directory, name, node] = *entry;
    if (!directory->is_linked() || !directory->is_loaded) co_return make_errno(ESTALE);
    const Policy* policy = state_.policies.find_policy(*directory);
    if (policy == nullptr || (node && node->is_followed) ||
        (!directory->get_unit().is_plain_directory() && directory->get_unit().is_followed)) {
      co_return make_errno(EROFS);
    }
    const bool is_table = directory->inode == kRootInode && node && node->is_plain_directory();
    const std::array tables{policy->find_table(*directory, name, node ? node->label : ""),
                            is_table ? std::optional(get_table_name(name)) : std::nullopt};
    ++entry;
    for (const std::optional<std::string>& table : tables) {
      if (!table || state_.access.find_writability(*table) == true) continue;
      if (!co_await state_.access.fetch_writability(*table)) co_return make_errno(EROFS);
      entry = entries.begin();
    }
  }
  co_return FileStatus();
}

Task<FileStatus> FileSystem::check_node_writable(NodePointer node) {
  if (node->parent == nullptr) co_return FileStatus();
  co_return co_await check_writable({{node->parent->shared_from_this(), node->name, node}});
}

Durability FileSystem::invalidate_version(Node& node) {
  Node& unit = node.get_unit();
  BLOBPOOL_ASSERT(unit.is_loaded);
  if (!unit.is_plain_directory()) unit.version.reset();
  if (unit.role == DirectoryRole::staging && get_policy(unit).keeps_abandoned_staging()) {
    unit.held_until = runtime_.get_time() + kStagingTimeout;
  }
  if (!std::exchange(unit.is_committed_early, false)) return Durability::deferred;
  tree_.mark_dirty(unit);
  return Durability::immediate;
}

Task<FileStatus> FileSystem::finish_call(Durability durability) {
  if (durability == Durability::deferred) co_return FileStatus();
  co_return co_await committer_.commit_changes();
}

}  // namespace blobpool::filesystem
