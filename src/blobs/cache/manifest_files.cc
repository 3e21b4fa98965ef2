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
constexpr std::uint64_t kQueueSizeDivisor = 2;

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

std::vector<Bytes> read_files(const fs::path& directory, const std::vector<ManifestId>& ids) {
  std::vector<Bytes> contents;
  for (const ManifestId& id : ids) {
    std::ostringstream content;
    content << std::ifstream(get_path(directory, id.checksum), std::ios::binary).rdbuf();
    contents.emplace_back(std::move(content).str());
  }
  return contents;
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

bool ManifestFiles::may_have_manifest(const ManifestId& id) {
  return capacity_ > 0 && (!is_index_loaded_ || index_.find_value(id.checksum) != nullptr);
}

Task<std::vector<std::optional<Manifest>>> ManifestFiles::read_manifests(
    std::vector<ManifestId> ids) {
  std::vector<std::optional<Manifest>> manifests(ids.size());
  std::optional<Semaphore::Permit> slot;
  if (ids.size() > 1) slot = co_await batch_slots_.acquire(1);
  const std::optional<std::vector<Bytes>> contents =
      co_await disk_.try_call(std::bind_front(read_files, directory_, ids), kCacheReadTimeout);
  slot.reset();
  if (!contents) co_return manifests;
  const std::uint64_t byte_count =
      std::ranges::fold_left(*contents | std::views::transform(&Bytes::size), 0UL, std::plus());
  manifests = co_await context_.run_computation(byte_count, [&] {
    std::vector<std::optional<Manifest>> decoded;
    for (const auto& [id, content] : std::views::zip(ids, *contents))
      decoded.push_back(decode_file(id, content));
    return decoded;
  });
  for (const auto& [id, content, manifest] : std::views::zip(ids, *contents, manifests)) {
    if (!manifest) remove_manifest(id.checksum);
    if (manifest && !is_index_loaded_) index_file(id.checksum, content.size());
  }
  co_return manifests;
}

std::optional<Manifest> ManifestFiles::decode_file(const ManifestId& id,
                                                   const Bytes& content) const {
  Result<Manifest> manifest = decode_manifest(id, content.get_slice(0, id.length));
  if (!manifest) return std::nullopt;
  std::uint64_t offset = id.length;
  for (const BlockRun& run : list_small_chunks(*manifest)) {
    if (offset >= content.size()) return std::nullopt;
    if (content.get_view()[offset++] == '\0') continue;
    const Bytes bytes = content.get_slice(offset, run.chunk->size);
    offset += run.chunk->size;
    if (offset > content.size() || !run.verify_content(bytes.get_view())) return std::nullopt;
    blocks_.add_blocks(run, bytes, id.checksum);
  }
  return *std::move(manifest);
}

std::string ManifestFiles::encode_file(const Bytes& encoded, const Manifest& manifest) const {
  std::string content(encoded.get_view());
  for (const BlockRun& run : list_small_chunks(manifest)) {
    const std::optional<ByteChain> bytes = blocks_.find_blocks(run, manifest.checksum);
    content += bytes ? '\1' : '\0';
    if (bytes) content += bytes->flatten().get_view();
  }
  return content;
}

std::uint64_t ManifestFiles::get_queue_capacity() const {
  return context_.budget.disk_writes / kQueueSizeDivisor;
}

bool ManifestFiles::can_add_file(CacheTag tag) {
  return capacity_ > 0 && index_.find_value(tag) == nullptr &&
         queued_bytes_ <= get_queue_capacity();
}

void ManifestFiles::add_manifest(const ManifestId& id, const Manifest& manifest) {
  if (!can_add_file(id.checksum)) return;
  if (const Result<Bytes> encoded = reencode_manifest(id, manifest))
    add_file(id.checksum, encode_file(*encoded, manifest));
}

void ManifestFiles::add_file(CacheTag tag, std::string content) {
  if (!can_add_file(tag)) return;
  const std::uint64_t size = content.size();
  queue_change(tag, std::move(content));
  index_file(tag, size);
}

Task<> ManifestFiles::wait_for_writes() {
  constexpr std::uint64_t kBackpressureDivisor = 8;
  if (is_queue_stalled_) co_return;
  is_queue_stalled_ = !co_await queue_emptied_.wait_until(
      [this] { return queued_bytes_ <= get_queue_capacity() / kBackpressureDivisor; },
      context_.runtime.get_time() + kCacheReadTimeout);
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
  is_queue_stalled_ = false;
  queue_emptied_.notify_all();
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
