// A file is named by ManifestId::checksum. It has the encoded manifest, and then, for each chunk of
// list_small_chunks(), a byte that says whether the chunk's content follows.

#include "blobs/cache/manifest_files.h"

#include <absl/strings/numbers.h>

#include <fstream>
#include <sstream>

#include "base/disk_space.h"

namespace blobpool {
namespace {

namespace fs = std::filesystem;

// 26 KiB for each of 100,000 parts, with the default cache size.
constexpr std::uint64_t kCacheSizeDivisor = 4;
constexpr std::uint64_t kMaxSmallFileSize = 16 * kKiB;
constexpr std::uint64_t kMaxSmallFileTotal = 128 * kKiB;
// An inode, and the unused end of the last block. It also bounds the index.
constexpr std::uint64_t kFileOverhead = 8 * kKiB;
// Of MemoryBudget::disk_writes.
constexpr std::uint64_t kQueueSizeDivisor = 8;

fs::path get_path(const fs::path& directory, CacheTag tag) {
  return directory / fmt::format("{:016x}", tag);
}

std::vector<BlockRun> list_small_chunks(const Manifest& manifest) {
  std::vector<BlockRun> runs;
  for (const ManifestFile& file : manifest.files) {
    if (file.size > kMaxSmallFileSize) continue;
    for (const Chunk& chunk : file.chunks)
      runs.push_back(BlockRun::cover_range(chunk, {0, chunk.size}));
  }
  std::ranges::stable_sort(runs, {}, [](const BlockRun& run) { return run.chunk->size; });
  std::uint64_t total_size = 0;
  std::erase_if(runs, [&](const BlockRun& run) {
    return (total_size += run.chunk->size) > kMaxSmallFileTotal;
  });
  return runs;
}

std::vector<std::pair<CacheTag, std::uint64_t>> list_file_sizes(const fs::path& directory) {
  std::vector<std::pair<CacheTag, std::uint64_t>> sizes;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::uint64_t size = entry->file_size(error);
    if (CacheTag tag = 0; !error && absl::SimpleHexAtoi(entry->path().filename().native(), &tag))
      sizes.emplace_back(tag, size);
  }
  return sizes;
}

Bytes read_file(const fs::path& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  return Bytes(std::move(content).str());
}

std::monostate change_files(const fs::path& directory,
                            const std::map<CacheTag, std::string>& changes) {
  std::error_code error;
  if (fs::create_directories(directory, error))
    fs::permissions(directory, fs::perms::owner_all, error);
  const bool is_full = measure_disk_space(directory).is_nearly_full();
  for (const auto& [tag, content] : changes) {
    if (content.empty() || is_full) {
      fs::remove(get_path(directory, tag), error);
    } else {
      std::ofstream(get_path(directory, tag), std::ios::binary) << content;
    }
  }
  return {};
}

}  // namespace

ManifestFiles::ManifestFiles(BlobContext& context, BlockCache& blocks)
    : context_(context),
      blocks_(blocks),
      disk_(*context.options.disk),
      directory_(context.options.manifest_directory),
      capacity_(directory_.empty() ? 0 : context.options.cache_size / kCacheSizeDivisor) {
  if (!directory_.empty()) context.runtime.spawn(load_index(lock_.try_acquire(1).value()));
}

Task<> ManifestFiles::load_index([[maybe_unused]] Semaphore::Permit lock) {
  const auto sizes = co_await disk_.run_call(std::bind_front(list_file_sizes, directory_));
  if (!sizes) co_return;
  for (const auto& [tag, size] : *sizes) index_file(tag, size);
  is_index_loaded_ = true;
}

void ManifestFiles::index_file(CacheTag tag, std::uint64_t size) {
  index_.insert_value(tag, tag, size + kFileOverhead);
  index_.shrink_to(capacity_, [this](CacheTag evicted_tag) { queue_change(evicted_tag, {}); });
}

Task<std::optional<Manifest>> ManifestFiles::read_manifest(ManifestId id) {
  if (capacity_ == 0 || (is_index_loaded_ && index_.find_value(id.checksum) == nullptr))
    co_return std::nullopt;
  const std::optional<Bytes> content = co_await disk_.try_call(
      std::bind_front(read_file, get_path(directory_, id.checksum)), kCacheReadTimeout);
  if (!content) co_return std::nullopt;
  Result<Manifest> manifest = co_await context_.run_computation(
      id.length, [&] { return decode_manifest(id, content->get_slice(0, id.length)); });
  bool is_valid = manifest.has_value();
  std::uint64_t offset = id.length;
  for (const BlockRun& run : is_valid ? list_small_chunks(*manifest) : std::vector<BlockRun>()) {
    is_valid = is_valid && offset < content->size();
    if (!is_valid || content->get_view()[offset++] == '\0') continue;
    const Bytes bytes = content->get_slice(offset, run.chunk->size);
    offset += run.chunk->size;
    is_valid = offset <= content->size() && run.verify_content(bytes.get_view());
    if (is_valid) blocks_.add_blocks(run, bytes, id.checksum);
  }
  if (!is_valid) {
    remove_manifest(id.checksum);
    co_return std::nullopt;
  }
  if (!is_index_loaded_) index_file(id.checksum, content->size());
  co_return *std::move(manifest);
}

void ManifestFiles::add_manifest(const ManifestId& id, const Manifest& manifest) {
  if (capacity_ == 0 || index_.find_value(id.checksum) != nullptr ||
      queued_bytes_ > context_.budget.disk_writes / kQueueSizeDivisor) {
    return;
  }
  const Result<Bytes> encoded = reencode_manifest(id, manifest);
  if (!encoded) return;
  std::string content(encoded->get_view());
  for (const BlockRun& run : list_small_chunks(manifest)) {
    const std::optional<ByteChain> bytes = blocks_.find_blocks(run, id.checksum);
    content += bytes ? '\1' : '\0';
    if (bytes) content += bytes->flatten().get_view();
  }
  const std::uint64_t size = content.size();
  queue_change(id.checksum, std::move(content));
  index_file(id.checksum, size);
}

void ManifestFiles::remove_manifest(CacheTag tag) {
  if (index_.find_value(tag) == nullptr) return;
  index_.erase_value(tag);
  queue_change(tag, {});
}

void ManifestFiles::queue_change(CacheTag tag, std::string content) {
  if (queued_changes_.empty()) context_.runtime.spawn(apply_changes());
  queued_bytes_ += content.size();
  queued_changes_[tag] = std::move(content);
}

Task<> ManifestFiles::apply_changes() {
  const auto lock = co_await lock_.acquire(1);
  if (queued_changes_.empty()) co_return;
  queued_bytes_ = 0;
  co_await disk_.run_call(
      std::bind_front(change_files, directory_, std::exchange(queued_changes_, {})));
}

Task<> ManifestFiles::list_tags(CacheTags& tags) {
  co_await apply_changes();
  index_.visit_values([&](CacheTag tag) { tags.insert(tag); });
}

Task<> ManifestFiles::evict_tags(const CacheTags& tags) {
  for (const CacheTag tag : tags) remove_manifest(tag);
  co_await apply_changes();
}

}  // namespace blobpool
