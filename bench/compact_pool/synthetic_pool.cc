#include "synthetic_pool.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstring>
#include <map>
#include <random>
#include <ranges>

#include "base/errors.h"
#include "base/hashing.h"
#include "format/catalog.h"
#include "format/envelope.h"
#include "format/manifest.h"
#include "format/run_nodes.h"
#include "refs/limits.h"

namespace blobpool::bench {
namespace {

// 160 TB in 100 million blobs.
constexpr std::uint32_t kMeanBlobSize = 1'600'000;
constexpr std::uint64_t kTableCount = 1500;
constexpr const char* kLoaderName = "loader";
constexpr std::uint64_t kCatalogRevision = 1;

Hash generate_hash(std::mt19937_64& random) {
  const std::array words{random(), random(), random(), random()};
  Hash hash;
  std::memcpy(hash.bytes.data(), words.data(), Hash::kSize);
  return hash;
}

struct PartContent {
  NamedRef named;
  Bytes manifest;
  std::vector<emulator::Placeholder> blobs;
};

/// Each chunk is a whole blob. It has no block checksums, which the collector does not read.
PartContent generate_part(const SyntheticPart& part) {
  std::mt19937_64 random(part.index);
  PartContent content;
  Manifest manifest{{{.path = "data.bin"}}};
  Ref& ref = content.named.ref;
  for (std::uint64_t index = 1; index < kBlobsPerPart; ++index) {
    const auto size = static_cast<std::uint32_t>((kMeanBlobSize / 2) + (random() % kMeanBlobSize));
    const emulator::Placeholder& blob = content.blobs.emplace_back(generate_hash(random), size);
    manifest.files[0].chunks.push_back({blob.hash, size, {{part.generation, blob.hash}, 0, size}});
    ref.byte_count += size;
  }
  content.manifest = encode_manifest(manifest);
  const auto size = static_cast<std::uint32_t>(content.manifest.size());
  ref.manifest = {.blob = {part.generation, compute_hash(content.manifest.get_view())},
                  .length = size,
                  .blob_size = size,
                  .checksum = compute_checksum(content.manifest.get_view())};
  ref.content_hash = generate_hash(random);
  ref.version = {kLoaderId, part.sequence};
  content.named.table = fmt::format("synthetic_{:04}", part.index % kTableCount);
  content.named.part = fmt::format("all_{:09}", part.index);
  return content;
}

void run_on_all_cores(std::uint64_t count, const std::function<void(std::uint64_t)>& function) {
  asio::thread_pool threads;
  for (std::uint64_t index = 0; index < count; ++index) {
    asio::post(threads, [&function, index] { function(index); });
  }
  threads.join();
}

/// Stores sorted records as one run, with its leaves in one pack and its index in another.
StoredTable store_table(const SyntheticPool& pool, Generation generation,
                        std::span<const RefRecord> records) {
  const auto store_pack = [&](std::string_view payload) {
    const Bytes object = seal_envelope(ObjectType::node_pack, payload);
    const ContentKey key{generation, compute_hash(object.get_view())};
    pool.store_object(make_node_pack_key(key), object);
    const auto size = static_cast<std::uint32_t>(payload.size());
    return NodeRange{key, size, 0, size};
  };
  std::string leaves;
  RunIndex index;
  for (const auto leaf : records | std::views::chunk(LogLimits().leaf_record_count)) {
    const Bytes node = encode_leaf(leaf);
    index.leaves.emplace_back(leaf.back().named.part, 0, leaves.size(), node.size(),
                              make_fingerprints(leaf));
    leaves += node.get_view();
  }
  StoredTable table{
      {{store_pack(encode_run_index(index).get_view()), {store_pack(leaves)}, records.size()}},
      records.size(),
      records.size()};
  for (const RefRecord& record : records) table.byte_count += record.named.ref.byte_count;
  return table;
}

/// The content of a checkpoint that all namespaces share, apart from their follow cursors.
struct SharedCheckpoint {
  SharedCheckpoint(const SyntheticPool& pool, Generation generation, std::vector<NamedRef> refs)
      : sequence(refs.size()) {
    std::map<std::string, std::vector<RefRecord>> tables;
    for (NamedRef& named : refs) {
      const std::string table = std::exchange(named.table, {});
      tables[table].push_back({std::move(named)});
    }
    TableDirectory stored{sequence};
    for (const auto& [table, records] : tables) {
      summary.table_versions.push_back({table, records.back().named.ref.version});
      summary.catalog.tables[table] = {.epoch = kCatalogRevision, .writers = {kLoaderName}};
      stored.tables[table] = store_table(pool, generation, records);
    }
    directory = encode_directory(stored);
  }

  Sequence sequence;
  SummaryRecords summary;
  Bytes directory;
};

void store_namespace(const SyntheticPool& pool, const Registration& registration,
                     const SharedCheckpoint& shared) {
  const NamespaceId id = registration.namespace_id;
  const Generation generation = registration.generation;
  Head head{.namespace_id = id,
            .epoch = 1,
            .generation = generation,
            .confirmed_sequence = shared.sequence,
            .checkpoint = {.sequence = shared.sequence}};
  head.checkpoint.ref_count = shared.sequence;
  head.checkpoint.directory = pool.store_log_object(
      id, {generation, compute_hash(shared.directory.get_view())}, shared.directory);
  SummaryRecords summary = shared.summary;
  if (id != kLoaderId)
    summary.cursors.push_back({kLoaderId, shared.sequence, compute_checksum("*")});
  const Bytes encoded = encode_summary(summary);
  head.checkpoint.summary =
      pool.store_log_object(id, {generation, compute_hash(encoded.get_view())}, encoded);
  pool.store_object(make_head_key(id), encode_head(head));
}

}  // namespace

std::vector<NamedRef> SyntheticPool::store_parts(std::span<const SyntheticPart> parts) const {
  std::vector<NamedRef> refs;
  std::vector<emulator::Placeholder> blobs;
  for (const SyntheticPart& part : parts) {
    PartContent content = generate_part(part);
    store_object(make_blob_key(content.named.ref.manifest.blob), content.manifest);
    blobs.append_range(content.blobs);
    refs.push_back(std::move(content.named));
  }
  if (!parts.empty()) store_placeholders(parts.front().generation, blobs);
  return refs;
}

void SyntheticPool::store_orphans(Generation generation, std::uint64_t count) const {
  std::mt19937_64 random(~generation);
  std::vector<emulator::Placeholder> blobs(count);
  for (emulator::Placeholder& blob : blobs) blob = {generate_hash(random), kMeanBlobSize};
  store_placeholders(generation, blobs);
}

NamedRef SyntheticPool::make_ref(const SyntheticPart& part) { return generate_part(part).named; }

LogObject SyntheticPool::store_log_object(NamespaceId id, ContentKey key,
                                          const Bytes& content) const {
  store_object(make_log_key(id, key), content);
  return {.key = key, .size = content.size()};
}

bool SyntheticPool::store_object(const std::string& key, const Bytes& content,
                                 std::optional<std::string> if_match) const {
  const std::string etag = fmt::format("\"{:032x}\"", compute_checksum(content.get_view()));
  return bucket_
      .put_object(prefix_ + key, {{.size = content.size(), .etag = etag}, content},
                  {.if_match = std::move(if_match)})
      .has_value();
}

void SyntheticPool::store_placeholders(Generation generation,
                                       std::span<const emulator::Placeholder> blobs) const {
  std::map<unsigned, std::vector<emulator::Placeholder>> by_first_digit;
  for (const emulator::Placeholder& blob : blobs)
    by_first_digit[blob.hash.bytes[0] >> 4U].push_back(blob);
  for (auto& [digit, group] : by_first_digit) {
    const std::string key = make_blob_key({generation, group.front().hash});
    BLOBPOOL_ASSERT(
        bucket_.add_placeholders(prefix_ + key.substr(0, key.rfind('/') + 1), std::move(group)));
  }
}

void generate_pool(const SyntheticPool& pool, const PoolConfig& config, const PoolShape& shape) {
  const Generation generation_count = PoolShape::get_part(shape.part_count - 1).generation;
  std::vector<NamedRef> refs(shape.part_count);
  run_on_all_cores(generation_count, [&](std::uint64_t index) {
    const std::uint64_t first_index = index * PoolShape::kPartsPerGeneration;
    std::vector<SyntheticPart> parts;
    while (parts.size() <
           std::min(PoolShape::kPartsPerGeneration, shape.part_count - first_index)) {
      parts.push_back(PoolShape::get_part(first_index + parts.size()));
    }
    std::ranges::move(pool.store_parts(parts), &refs[first_index]);
    pool.store_orphans(index + 1, shape.orphan_count / generation_count);
  });

  const SharedCheckpoint checkpoint(pool, generation_count, std::move(refs));
  PoolState state{.write_id = 1, .generation = generation_count + kEvidenceWindow + 1};
  for (std::uint64_t index = 0; index <= shape.reader_count; ++index) {
    state.registrations.push_back({index == 0 ? kLoaderName : fmt::format("reader-{}", index - 1),
                                   NamespaceId{std::to_underlying(kLoaderId) + index},
                                   state.generation, checkpoint.sequence});
    store_namespace(pool, state.registrations.back(), checkpoint);
  }
  const Catalog catalog{.revision = kCatalogRevision,
                        .tables = checkpoint.summary.catalog.tables,
                        .namespace_ids = {{kLoaderName, kLoaderId}}};
  pool.store_object(std::string(kPoolCatalogKey), encode_catalog(catalog, /*write_id=*/1));
  pool.store_object(std::string(kPoolStateKey), encode_pool_state(state));
  pool.store_object(std::string(kPoolConfigKey), encode_pool_config(config));
}

}  // namespace blobpool::bench
