#pragma once

#include <optional>

#include "simulation/checkers/read_checker.h"
#include "simulation/simulated_cluster.h"

namespace blobpool::simulation {

/// How to produce the content of an InsertStep.
struct PartPlan {
  PartContent files;
  /// A part whose other files are kept, as by a mutation.
  std::optional<RefName> base;
  std::vector<std::string> removed_paths;
  /// The writer idles this long after the first file, and again before the commit.
  Duration delay{};
  /// Is staged as a part of its own first, and then appended, as by a multipart upload.
  std::optional<FileContent> appended_file;
  /// A retry goes on to the commit if its base is absent, as the first attempt may have dropped it.
  bool is_retry = false;
};

/// A write that a client can attempt several times, on any process of one member.
struct Write {
  /// At most one is an InsertStep. Its hash is filled in once the part is staged.
  std::vector<Step> steps;
  PartPlan plan;
  std::string idempotency_key;
  /// Set by the first attempt that reaches the commit.
  TrackedWrite* tracked = nullptr;
};

struct Acknowledgement {
  NamespaceId namespace_id{};
  std::string position;
  RefState state;
};

/// Calls one server's public API, and passes every answer to the checkers. An error that it returns
/// is a permitted one. Its tasks run on the server's runtime.
class Client {
 public:
  Client(SimulatedCluster& cluster, Server& server)
      : cluster_(cluster), server_(server), member_(*server.member) {}

  Task<Result<Acknowledgement>> attempt_write(Write& write);
  Task<Result<std::shared_ptr<const StagedPart>>> stage_part(PartPlan plan);
  Task<Result<std::vector<PartInfo>>> list_parts(std::string table,
                                                 std::optional<Acknowledgement> after = {});
  /// Opens the part, waits for `delay`, and compares a range of each file, or all of it.
  Task<Status> read_part(RefName name, bool is_whole, Duration delay = {});
  /// Reads the transactions after `position`, and returns the next position.
  Task<Result<std::string>> read_changes(std::string position);
  /// Reads every part of every table.
  Task<Status> read_all_parts();
  /// Runs fsck, which must find no problem.
  Task<Status> check_pool(bool is_deep);
  Task<Status> set_follow_rules(std::vector<FollowRule> rules);
  Task<Status> promote(std::string old_writer, std::string table_pattern, bool is_failback = false);
  /// Makes the member the only writer of `table`, until it is empty and another member needs it.
  Task<Status> claim_table(std::string table);

 private:
  /// Adds the files that it writes to `content`.
  Task<Status> write_files(PartWriter& writer, const PartPlan& plan, PartContent& content);
  Task<Result<PartContent>> keep_files(PartWriter& writer, const PartPlan& plan);
  Task<Result<CommitResult>> send_write(const Write& write,
                                        std::shared_ptr<const StagedPart> content);
  Task<Status> compare_files(const PartReader& reader, bool is_whole);
  void check_part(const CallStart& start, const RefName& name, const Result<PartInfo>& info);
  /// Reports an error that no injected fault explains.
  void check_error(const CallStart& start, std::string_view operation, const Error& error);

  SimulatedCluster& cluster_;
  Server& server_;
  Member& member_;
  /// The content that the last call of keep_files() has kept.
  Hash base_hash_;
};

}  // namespace blobpool::simulation
