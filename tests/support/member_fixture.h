#pragma once

#include <list>
#include <map>
#include <set>
#include <string>

#include "member/create_member.h"
#include "support/store_fixture.h"

namespace blobpool::testing {

/// Paths and contents.
using Files = std::map<std::string, std::string>;

/// A pool in an in-process bucket, with members that reach each other, all in virtual time. A test
/// that uses it links blobpool_member.
class MemberFixture : public StoreFixture {
 public:
  /// One member process.
  class Process final : public PeerTransport {
   public:
    Process(MemberFixture& fixture, const std::string& name);
    Task<Result<Bytes>> exchange_message(std::string address, Bytes message,
                                         TimePoint deadline) override;
    /// Ends the process without releasing its lease.
    void kill() { runtime.stop(); }

    Runtime& runtime;
    emulator::SimulatedStore& store;
    std::shared_ptr<RegisterMemory> registers = std::make_shared<RegisterMemory>();
    std::unique_ptr<Member> member;
    /// While it is set, the process answers no peer.
    bool is_unreachable = false;

   private:
    MemberFixture& fixture_;
  };

  static constexpr std::string_view kLocation = "s3://bucket/pool";

  explicit MemberFixture(const PoolSettings& settings = {}, std::uint64_t seed = 1,
                         const emulator::SimulatedBucketOptions& bucket_options = {});
  ~MemberFixture() { time.stop(); }

  /// Processes with the same non-empty `disk` have the same lock identity. An empty `access_key` is
  /// the member's name.
  Process& start_process(MemberOptions options, std::string disk = {},
                         const std::string& access_key = {});
  /// Starts a process that runs no collector, and waits until it is live.
  Process& start_live_member(std::string name, std::vector<FollowRule> follow_rules = {},
                             std::string disk = {});

  MemberStatus get_status(const Process& process) { return time.run(process.member->get_status()); }
  Result<CommitResult> commit(const Process& process, std::vector<Operation> operations,
                              std::string idempotency_key = {});
  Result<CommitResult> insert_part(const Process& process, std::string table, std::string part,
                                   Files files);
  Result<Files> read_part(const Process& process, std::string table, std::string part);
  /// Aborts if the member is not live.
  std::set<std::string> list_part_names(const Process& process, std::string table);

  /// Applies to the processes that are started afterwards.
  MemberTuning tuning;
  /// The shared memory of each machine. Erase an entry to reboot it.
  std::map<std::string, std::shared_ptr<RegisterMemory>> registers_by_disk;

 private:
  std::list<Process> processes_;
  std::map<std::string, Process*> processes_by_address_;
};

Task<Result<std::shared_ptr<const StagedPart>>> stage_part(Member& member, Files files);
Task<Result<CommitResult>> insert_part(Member& member, std::string table, std::string part,
                                       Files files);
Task<Result<Files>> read_part(Member& member, std::string table, std::string part,
                              ReadOptions options = {});

}  // namespace blobpool::testing
