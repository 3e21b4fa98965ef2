// Measures the emulator's throughput without latency, in a closed loop over loopback. The client is
// the pool's own, in the same process. Prints one line per workload. With the arguments
// URL CONNECTIONS SECONDS, it uploads to the bucket "bucket" of a running emulator instead.

#include <absl/crc/crc32c.h>
#include <unistd.h>

#include <boost/asio/use_future.hpp>
#include <fstream>
#include <iostream>

#include "base/hashing.h"
#include "base/runtime.h"
#include "emulator/server/emulator_server.h"
#include "store/s3/s3_store.h"

namespace blobpool::emulator {
namespace {

constexpr Duration kRunTime = 3s;
constexpr std::size_t kThreadCount = 16;
constexpr std::size_t kSmallConnectionCount = 256;
constexpr std::size_t kLargeConnectionCount = 64;
constexpr std::size_t kDirectoryCount = 64;
constexpr std::size_t kPlaceholderCount = 20'000'000;
constexpr std::uint64_t kLargeSize = 16 * kMiB;

/// Makes one request on behalf of a connection, and returns the number of units that it moved.
using Step = std::function<Task<std::uint64_t>(std::size_t connection)>;

void measure_rate(IoThreads& threads, std::string_view name, std::size_t connection_count,
                  const Step& step, Duration run_time = kRunTime) {
  const TimePoint start = get_boot_time();
  std::atomic<std::uint64_t> total = 0;
  const auto repeat_step = [&](std::size_t connection) -> Task<> {
    while (get_boot_time() < start + run_time) total += co_await step(connection);
  };
  std::vector<std::future<void>> loops;
  loops.reserve(connection_count);
  for (std::size_t connection = 0; connection < connection_count; ++connection) {
    loops.push_back(
        asio::co_spawn(threads.get_next_executor(), repeat_step(connection), asio::use_future));
  }
  for (std::future<void>& loop : loops) loop.get();
  fmt::println("{}_per_second={:.3g}", name,
               static_cast<double>(total) / to_seconds(get_boot_time() - start));
}

class Benchmark {
 public:
  explicit Benchmark(s3::EtagMode etag_mode)
      : server_(EmulatorServer::start({.secret_key = "secret",
                                       .buckets = {"bucket"},
                                       .etag_mode = etag_mode,
                                       .sampling = {"pool/sampled/"},
                                       .thread_count = kThreadCount})
                    .value()),
        store_(S3Store::create(
                   threads_, {.pool_url = "s3://bucket/pool",
                              .endpoint = fmt::format("http://127.0.0.1:{}", server_->get_port())})
                   .value()) {}
  Benchmark(const Benchmark&) = delete;
  Benchmark& operator=(const Benchmark&) = delete;
  ~Benchmark() { store_->close(); }

  /// `prototype` has the body and its checksum. Each connection overwrites one key under its key.
  void measure_puts(std::string_view name, std::size_t connection_count,
                    const PutRequest& prototype, std::uint64_t unit_count) {
    measure_rate(
        threads_, name, connection_count, [&](std::size_t connection) -> Task<std::uint64_t> {
          PutRequest request = prototype;
          request.key += std::to_string(connection);
          BLOBPOOL_ASSERT((co_await store_->put_object(std::move(request), {})).has_value());
          co_return unit_count;
        });
  }

  void measure_gets(std::string_view name, std::size_t connection_count, const PutRequest& written,
                    std::uint64_t unit_count) {
    measure_rate(threads_, name, connection_count,
                 [&](std::size_t connection) -> Task<std::uint64_t> {
                   const auto reply =
                       co_await store_->get_object({written.key + std::to_string(connection)}, {});
                   BLOBPOOL_ASSERT(reply.value().body == written.body.get_segments().front());
                   co_return unit_count;
                 });
  }

  void measure_placeholders() {
    const std::uint64_t initial_size = get_resident_size();
    SeededRandomGenerator random(1);
    for (std::size_t index = 0; index < kDirectoryCount; ++index) {
      std::vector<Placeholder> placeholders(kPlaceholderCount / kDirectoryCount);
      for (Placeholder& placeholder : placeholders)
        placeholder.hash = compute_hash(std::to_string(random()));
      BLOBPOOL_ASSERT(
          server_->get_state()
              .storage.find_bucket("bucket")
              .value()
              ->add_placeholders("pool/" + get_directory(index), std::move(placeholders))
              .has_value());
    }
    fmt::println("placeholder_bytes_per_key={}",
                 (get_resident_size() - initial_size) / kPlaceholderCount);

    std::vector<std::string> tokens(kDirectoryCount);
    measure_rate(
        threads_, "listed_keys", kDirectoryCount, [&](std::size_t index) -> Task<std::uint64_t> {
          const ListReply page =
              (co_await store_->list_objects({get_directory(index), "", tokens[index]}, {}))
                  .value();
          tokens[index] = page.continuation_token;
          co_return page.objects.size();
        });
    measure_rate(threads_, "listed_and_deleted_keys", kDirectoryCount,
                 std::bind_front(&Benchmark::delete_first_page, this));
  }

 private:
  static std::string get_directory(std::size_t index) { return fmt::format("blobs/{}/", index); }

  static std::uint64_t get_resident_size() {
    std::uint64_t total_page_count = 0;
    std::uint64_t resident_page_count = 0;
    std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
    return resident_page_count * getpagesize();
  }

  Task<std::uint64_t> delete_first_page(std::size_t index) {
    ListReply page = (co_await store_->list_objects({get_directory(index)}, {})).value();
    std::vector<std::string> keys;
    for (ListedObject& object : page.objects) keys.push_back(std::move(object.key));
    BLOBPOOL_ASSERT(
        (co_await store_->delete_objects(std::move(keys), {})).value().failed_keys.empty());
    co_return page.objects.size();
  }

  IoThreads threads_{kThreadCount, "client"};
  std::unique_ptr<EmulatorServer> server_;
  std::unique_ptr<S3Store> store_;
};

void run_workloads() {
  const Bytes large(std::string(kLargeSize, 'x'));
  const auto crc = static_cast<std::uint32_t>(absl::ComputeCrc32c(large.get_view()));
  const PutRequest small{.key = "small/", .body = large.get_slice(0, kKiB)};
  const PutRequest kept{.key = "kept/", .body = large, .body_crc32c = crc};
  {
    Benchmark md5(s3::EtagMode::md5);
    md5.measure_puts("small_puts", kSmallConnectionCount, small, 1);
    md5.measure_gets("small_gets", kSmallConnectionCount, small, 1);
    md5.measure_puts("md5_put_bytes", kLargeConnectionCount, kept, kLargeSize);
    md5.measure_gets("get_bytes", kLargeConnectionCount, kept, kLargeSize);
  }
  Benchmark random(s3::EtagMode::random);
  random.measure_puts("sampled_put_bytes", kLargeConnectionCount,
                      {.key = "sampled/", .body = large, .body_crc32c = crc}, kLargeSize);
  random.measure_placeholders();
}

/// Each connection overwrites four keys with incompressible bodies of 4 to 128 MiB.
void measure_remote_puts(const std::string& endpoint, std::size_t connection_count,
                         Duration run_time) {
  constexpr std::size_t kKeyCount = 4;
  std::string content(128 * kMiB, 0);
  SeededRandomGenerator random(1);
  std::ranges::generate(content, [&] { return static_cast<char>(random()); });
  const Bytes largest(std::move(content));
  std::vector<PutRequest> requests;
  for (std::uint64_t size = 4 * kMiB; size <= largest.size(); size *= 2) {
    const Bytes body = largest.get_slice(0, size);
    requests.push_back(
        {.body = body,
         .body_crc32c = static_cast<std::uint32_t>(absl::ComputeCrc32c(body.get_view()))});
  }
  IoThreads threads(kThreadCount, "client");
  const auto store =
      S3Store::create(threads, {.pool_url = "s3://bucket/load", .endpoint = endpoint}).value();
  const std::uint64_t run_id = SystemRandomGenerator().generate_bits();
  std::vector<std::size_t> put_counts(connection_count);
  const Step put_object = [&](std::size_t connection) -> Task<std::uint64_t> {
    const std::size_t index = connection + put_counts[connection]++;
    PutRequest request = requests[index % requests.size()];
    request.key = fmt::format("{:x}/{}-{}", run_id, connection, index % kKeyCount);
    const auto reply = co_await store->put_object(request, {});
    if (!reply) fmt::println(stderr, "PUT failed: {}", reply.error().message);
    co_return reply ? request.body.size() : 0;
  };
  measure_rate(threads, "put_bytes", connection_count, put_object, run_time);
  store->close();
}

}  // namespace
}  // namespace blobpool::emulator

int main(int argument_count, char** argument_values) try {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  setenv("AWS_ACCESS_KEY_ID", "load", 1);
  setenv("AWS_SECRET_ACCESS_KEY", "secret", arguments.empty() ? 1 : 0);
  // NOLINTEND(concurrency-mt-unsafe)
  if (arguments.empty()) {
    blobpool::emulator::run_workloads();
  } else if (arguments.size() == 3) {
    blobpool::emulator::measure_remote_puts(arguments[0], std::stoul(arguments[1]),
                                            std::chrono::seconds(std::stoi(arguments[2])));
  } else {
    throw std::invalid_argument("usage: emulator-load [URL CONNECTIONS SECONDS]");
  }
} catch (const std::exception& exception) {
  std::cerr << "emulator-load: " << exception.what() << '\n';
  return EXIT_FAILURE;
}
