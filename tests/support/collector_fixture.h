#pragma once

#include <gmock/gmock.h>

#include <map>
#include <string>

#include "base/concurrency.h"
#include "maintenance/collector.h"
#include "maintenance/member_client.h"
#include "support/member_fixture.h"

namespace blobpool {

using emulator::FaultKind;
using emulator::FaultOperation;
using ::testing::Contains;
using ::testing::ElementsAre;
using testing::Files;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::IsSupersetOf;
using ::testing::Not;

/// A writer and a second member, with tiny chunks and index shards, and no background collector.
class CollectorFixture : public testing::MemberFixture {
 public:
  static constexpr Duration kGrace = 2s;
  /// A blob is deleted at the latest by the third collection after its last drop.
  static constexpr int kCollectionsUntilDeletion = 3;

  /// A process that only collects. Its access key is its name.
  struct CollectorProcess {
    Runtime* runtime = nullptr;
    std::unique_ptr<ObjectStore> scheduler;
    std::unique_ptr<Pool> pool;
    std::unique_ptr<PeerChannel> channel;
    std::unique_ptr<MemberClient> members;
    std::unique_ptr<Collector> collector;
  };

  explicit CollectorFixture(std::uint64_t seed = 1, Duration grace = kGrace);
  ~CollectorFixture();

  CollectorProcess& start_collector(const std::string& name, bool is_enabled = false);
  /// Starts `task` on the main runtime.
  template <typename T>
  Future<T> start_task(Task<T> task) {
    Future<T> result(runtime);
    runtime.spawn([](Future<T> output, Task<T> input) -> Task<> {
      output.set_value(co_await std::move(input));
    }(result, std::move(task)));
    return result;
  }

  Result<CollectionResult> collect(CollectionOptions options = {});
  /// Runs `count` collections, which must succeed, and returns the number of deleted blobs.
  std::uint64_t collect_repeatedly(int count);
  CheckReport check_pool(bool is_deep = true);
  CollectorStatus get_collector_status();

  /// Three files of several chunks, which differ for each `seed`.
  static Files make_files(std::uint64_t seed);
  void insert(const Process& process, const std::string& part, std::uint64_t seed);
  /// Inserts a part, and returns the keys of the blobs that this adds.
  std::vector<std::string> insert_and_list_blobs(const Process& process, const std::string& part,
                                                 const Files& files);
  void drop(const Process& process, const std::string& part);
  void expect_part(const Process& process, const std::string& part, std::uint64_t seed);
  /// Expects that the collector frees all garbage, and no more, once a quarantine has ended.
  void expect_pool_is_exact();
  /// Collects until only the pool's own objects and the heads may remain, and expects that.
  void expect_nothing_remains();

  [[nodiscard]] std::vector<std::string> list_blobs() const { return bucket.list_keys("blobs/"); }
  /// Returns the previous content.
  Bytes replace_object(const std::string& key, const Bytes& content = Bytes("damage"));
  std::string get_namespace_id(const std::string& member_name);
  /// Returns the one of `keys` that holds a manifest.
  [[nodiscard]] std::string find_manifest_blob(const std::vector<std::string>& keys) const;

  std::map<std::string, int, std::less<>> probe_counts;
  Process* writer = nullptr;
  Process* other = nullptr;
  Collector* collector = nullptr;

 private:
  std::list<Process> transports_;
  std::list<CollectorProcess> collectors_;
};

}  // namespace blobpool
