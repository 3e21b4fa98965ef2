#include "member/feed/column_warmer.h"

namespace blobpool {
namespace {

constexpr std::uint64_t kMaxColumnCount = 16'384;
constexpr Duration kColumnLifetime = 60s;
// In bytes per second. A reader cannot receive all that the fleet writes.
constexpr double kMaxRate = 64 * kMiB;
constexpr Duration kBurstDuration = 4s;
// The engine shows the part only afterwards, so this adds to the replica lag.
constexpr Duration kWarmingTimeout = 100ms;
constexpr std::size_t kMaxConcurrentFileCount = 8;

}  // namespace

ColumnWarmer::ColumnWarmer(Runtime& runtime, BlobStore& blobs)
    : runtime_(runtime), blobs_(blobs), read_times_(kMaxColumnCount) {}

void ColumnWarmer::record_read(const std::string& table, const std::string& path) {
  read_times_.insert_value({table, path}, runtime_.get_time(), 1);
}

Task<> ColumnWarmer::warm_part(const std::string& table, std::shared_ptr<const Manifest> manifest) {
  const TimePoint now = runtime_.get_time();
  std::vector<std::size_t> file_indexes;
  for (std::size_t index = 0; index < manifest->files.size(); ++index) {
    const ManifestFile& file = manifest->files[index];
    const TimePoint* read_time = read_times_.find_value({table, file.path});
    const TimePoint completion_time = std::max(completion_time_, now - kBurstDuration) +
                                      from_seconds(static_cast<double>(file.size) / kMaxRate);
    if (read_time == nullptr || *read_time < now - kColumnLifetime || completion_time > now)
      continue;
    completion_time_ = completion_time;
    file_indexes.push_back(index);
  }
  if (file_indexes.empty()) co_return;
  const Future<Status> status(runtime_);
  runtime_.spawn([this, status, manifest, file_indexes]() -> Task<> {
    status.set_value(co_await run_in_parallel(
        runtime_, file_indexes.size(), kMaxConcurrentFileCount,
        [&](std::size_t index) { return load_file(manifest, file_indexes[index]); }));
  });
  co_await status.wait(now + kWarmingTimeout);
}

Task<Status> ColumnWarmer::load_file(std::shared_ptr<const Manifest> manifest,
                                     std::size_t file_index) {
  const auto source = blobs_.read_file(manifest, file_index, {0, manifest->files[file_index].size});
  while (true) {
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await source->read_next());
    if (bytes.empty()) co_return Status();
  }
}

}  // namespace blobpool
