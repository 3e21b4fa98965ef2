#include "support/collector_fixture.h"

#include "base/log.h"
#include "replication/peer/batch_status.h"
#include "store/scheduler/request_scheduler.h"
#include "support/collector_tuning.h"
#include "support/log_limits.h"

namespace blobpool {

CollectorFixture::CollectorFixture(std::uint64_t seed, Duration grace)
    : MemberFixture({.lease_ttl = 5s, .gc_grace = grace}, seed) {
  set_log_level(LogLevel::off);
  tuning = {.chunk_size = 64 * kKiB,
            .pack_size = 128 * kKiB,
            .log_limits = make_small_log_limits(64),
            .collector = testing::make_minimal_collector_tuning(true)};
  tuning.collector.full_round_interval = 1000;
  writer = &start_live_member("writer");
  other = &start_live_member("other");
  collector = start_collector("collector").collector.get();
}

CollectorFixture::~CollectorFixture() {
  time.stop();
  EXPECT_FALSE(probe_counts.contains("gc_rounds_disagree"));
}

CollectorFixture::CollectorProcess& CollectorFixture::start_collector(const std::string& name,
                                                                      bool is_enabled) {
  Process& transport = transports_.emplace_back(*this, name);
  CollectorProcess& process = collectors_.emplace_back(&transport.runtime);
  Runtime& own_runtime = *process.runtime;
  own_runtime.set_probe_observer(
      [this](std::string_view probe) { ++probe_counts[std::string(probe)]; });
  process.scheduler = RequestScheduler::create(own_runtime, transport.store);
  process.pool =
      time.run(Pool::open(own_runtime, *process.scheduler, std::string(kLocation), kNoDeadline))
          .value();
  process.channel = std::make_unique<PeerChannel>(*process.pool, transport);
  process.pool->set_batch_status_client(
      make_batch_status_client(own_runtime, *process.channel, nullptr));
  process.members = std::make_unique<MemberClient>(own_runtime, *process.channel, 0);
  process.collector =
      Collector::create(*process.pool, *process.members, {name, is_enabled, tuning.collector});
  return process;
}

Result<CollectionResult> CollectorFixture::collect(CollectionOptions options) {
  return time.run(collector->collect_garbage(std::move(options)));
}

std::uint64_t CollectorFixture::collect_repeatedly(int count) {
  std::uint64_t deleted_blob_count = 0;
  for (int index = 0; index < count; ++index) {
    const Result<CollectionResult> result = collect();
    EXPECT_TRUE(result) << format_as(result.error());
    deleted_blob_count += result.value_or({}).deleted_blob_count;
  }
  return deleted_blob_count;
}

CheckReport CollectorFixture::check_pool(bool is_deep) {
  return time.run(collector->check_pool({.is_deep = is_deep})).value();
}

CollectorStatus CollectorFixture::get_collector_status() {
  return time.run(collector->get_collector_status()).value();
}

Files CollectorFixture::make_files(std::uint64_t seed) {
  SeededRandomGenerator random(seed);
  const auto make_content = [&](std::size_t size) {
    std::string content(size, static_cast<char>(seed));
    for (std::size_t index = 0; index < size; index += 512)
      content[index] = static_cast<char>(random());
    return content;
  };
  return {{"a.bin", make_content(256 * kKiB)},
          {"b.bin", make_content(128 * kKiB)},
          {"count.txt", std::to_string(seed)}};
}

void CollectorFixture::insert(const Process& process, const std::string& part, std::uint64_t seed) {
  const Result<CommitResult> result = insert_part(process, "t", part, make_files(seed));
  EXPECT_TRUE(result) << format_as(result.error());
}

std::vector<std::string> CollectorFixture::insert_and_list_blobs(const Process& process,
                                                                 const std::string& part,
                                                                 const Files& files) {
  time.run_for(1s);
  const std::vector<std::string> old_keys = list_blobs();
  EXPECT_TRUE(insert_part(process, "t", part, files));
  time.run_for(1s);
  std::vector<std::string> new_keys;
  std::ranges::set_difference(list_blobs(), old_keys, std::back_inserter(new_keys));
  return new_keys;
}

Bytes CollectorFixture::replace_object(const std::string& key, const Bytes& content) {
  Bytes original = bucket.find_body(key).value_or({});
  bucket.put_body(key, content);
  return original;
}

std::string CollectorFixture::get_namespace_id(const std::string& member_name) {
  const std::vector<MemberInfo> members = time.run(collector->list_members()).value();
  return std::ranges::find(members, member_name, &MemberInfo::name)->namespace_id;
}

std::string CollectorFixture::find_manifest_blob(const std::vector<std::string>& keys) const {
  return *std::ranges::find_if(keys, [&](const std::string& key) {
    return bucket.find_body(key).value_or({}).get_view().contains("count.txt");
  });
}

void CollectorFixture::drop(const Process& process, const std::string& part) {
  EXPECT_TRUE(commit(process, {DropOperation{"t", part}}));
}

void CollectorFixture::expect_part(const Process& process, const std::string& part,
                                   std::uint64_t seed) {
  const Result<Files> files = read_part(process, "t", part);
  ASSERT_TRUE(files) << format_as(files.error());
  EXPECT_TRUE(*files == make_files(seed)) << "part=" << part;
}

void CollectorFixture::expect_pool_is_exact() {
  collect_repeatedly(2 * kCollectionsUntilDeletion);
  const CheckReport report = check_pool();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.unreferenced_blob_count, 0);
}

void CollectorFixture::expect_nothing_remains() {
  // Log objects leave the window after the blobs, and the last checkpoint after those.
  constexpr int kMaxCollectionCount = 12;
  const auto list_remaining_keys = [&] {
    std::vector<std::string> keys = bucket.list_keys();
    std::erase_if(keys, [](const auto& key) {
      return key.starts_with("pool/") || key.starts_with("heads/");
    });
    return keys;
  };
  for (int count = 0; count < kMaxCollectionCount && !list_remaining_keys().empty(); ++count) {
    collect_repeatedly(1);
  }
  EXPECT_THAT(list_remaining_keys(), IsEmpty());
}

}  // namespace blobpool
