#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "clickhouse/agent/catalog.h"
#include "clickhouse/agent/followed_table.h"
#include "filesystem/view_host.h"

namespace blobpool::clickhouse {

/// The read-only directories of the tables that the agent attaches, by the tables' local UUIDs.
///
/// Whatever ClickHouse has loaded from a view stays there, and so stays pinned, until every query
/// that could have seen it has ended.
class Views {
 public:
  Views(Runtime& runtime, filesystem::ViewHost& host, Catalog& catalog);

  /// Returns the UUID of a new view with `entries`.
  Task<Result<std::string>> create_view(TableKind kind,
                                        std::vector<std::shared_ptr<PartHandle>> entries);
  [[nodiscard]] std::size_t get_shard(const std::string& uuid) const {
    return views_.at(uuid).shard;
  }
  /// Adds the step's parts to the view, and has ClickHouse load them.
  Task<Status> apply_step(std::string uuid, RefreshStep step);

  /// Lets collect_views() remove the view once ClickHouse has stopped using it. An unknown `uuid`
  /// is ignored.
  void retire_view(const std::string& uuid);
  /// Undoes retire_view().
  void retain_view(const std::string& uuid) { retirement_times_.erase(uuid); }
  [[nodiscard]] bool has_retired_view(TimePoint horizon) const;

  /// Both release what was retired before `horizon`, at which no running query had started.
  /// `tables` is a listing that was begun after `horizon`.
  Task<Status> collect_views(TimePoint horizon,
                             const std::map<std::string, Catalog::LocalTable>& tables);
  Task<Status> collect_parts(TimePoint horizon);

 private:
  struct View {
    TableKind kind;
    std::size_t shard;
    std::string path;
  };
  struct CoveredPart {
    TimePoint retirement_time;
    std::string path;
  };

  Task<Status> prefetch_entries(const std::vector<std::shared_ptr<PartHandle>>& entries);
  Task<Status> set_entries(const View& view,
                           const std::vector<std::shared_ptr<PartHandle>>& entries, bool is_listed);

  Runtime& runtime_;
  filesystem::ViewHost& host_;
  Catalog& catalog_;
  std::map<std::string, View> views_;
  std::map<std::string, TimePoint> retirement_times_;
  std::deque<CoveredPart> covered_parts_;
  /// A refresh lists every view of its shard, so none of them may change meanwhile.
  std::deque<Semaphore> shard_mutexes_;
  std::size_t next_shard_ = 0;
  Semaphore prefetch_slots_;
};

}  // namespace blobpool::clickhouse
