#include "refs/runs/run_writer.h"

#include "format/envelope.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

constexpr std::size_t kUploadConcurrency = 16;

std::vector<std::pair<RunIndex::Leaf, Bytes>> encode_leaves(std::span<const RefRecord> records,
                                                            std::size_t leaf_record_count) {
  std::vector<std::pair<RunIndex::Leaf, Bytes>> leaves;
  while (!records.empty()) {
    std::size_t count = std::min(leaf_record_count, records.size());
    const std::string& last_part = records[count - 1].named.part;
    while (count < records.size() && records[count].named.part == last_part) ++count;
    leaves.emplace_back(RunIndex::Leaf{.last_part = last_part,
                                       .fingerprints = make_fingerprints(records.first(count))},
                        encode_leaf(records.first(count)));
    records = records.subspan(count);
  }
  return leaves;
}

}  // namespace

Task<Status> RunWriter::add_records(std::vector<RefRecord> records) {
  if (records.empty()) co_return Status();
  run_.record_count += records.size();
  const auto encode = [&] {
    return encode_leaves(std::exchange(records, {}), limits_.leaf_record_count);
  };
  std::vector<std::pair<RunIndex::Leaf, Bytes>> leaves;
  // One leaf takes about as long as handing it to a worker.
  if (records.size() <= limits_.leaf_record_count) {
    leaves = encode();
  } else {
    leaves = co_await cache_.get_pool().get_runtime().offload(encode, get_worker_pool(options_));
  }
  for (auto& [leaf, node] : leaves) {
    const NodeRange range = append_node(leaf_pack_index_, node);
    if (run_.extents.empty() || run_.extents.back().pack != range.pack) {
      run_.extents.push_back({.pack = range.pack, .offset = range.offset});
    }
    leaf.extent_index = run_.extents.size() - 1;
    leaf.length = range.length;
    run_.extents.back().length += range.length;
    index_.leaves.push_back(std::move(leaf));
  }
  if (full_pack_indexes_.size() < kUploadConcurrency) co_return Status();
  co_return co_await upload_full_packs();
}

void RunWriter::end_run(StoredTable& table) {
  if (run_.record_count == 0) return;
  run_.index = append_node(index_pack_index_, encode_run_index(std::exchange(index_, {})));
  table.runs.push_back(std::exchange(run_, {}));
}

Task<Status> RunWriter::finish(TableDirectory& directory) {
  BLOBPOOL_ASSERT(run_.record_count == 0);
  for (std::optional<std::size_t>* index : {&leaf_pack_index_, &index_pack_index_}) {
    if (*index) full_pack_indexes_.push_back(std::exchange(*index, std::nullopt).value());
  }
  CO_RETURN_IF_ERROR(co_await upload_full_packs());
  directory.visit_ranges([&](NodeRange& range) {
    if (range.pack_size > 0) return;
    const Pack& pack = packs_.at(range.pack.generation);
    range.pack = pack.key.value();
    range.pack_size = pack.size;
  });
  co_return Status();
}

NodeRange RunWriter::append_node(std::optional<std::size_t>& pack_index, const Bytes& node) {
  if (!pack_index || packs_[*pack_index].size + node.size() > limits_.node_pack_size) {
    if (pack_index) full_pack_indexes_.push_back(*pack_index);
    pack_index = packs_.size();
    packs_.emplace_back();
  }
  Pack& pack = packs_[*pack_index];
  const NodeRange range{.pack = {*pack_index},
                        .offset = pack.size,
                        .length = static_cast<std::uint32_t>(node.size())};
  pack.payload += node.get_view();
  pack.size += range.length;
  return range;
}

Task<Status> RunWriter::upload_full_packs() {
  const std::vector<std::size_t> indexes = std::exchange(full_pack_indexes_, {});
  Pool& pool = cache_.get_pool();
  co_return co_await run_in_parallel(
      pool.get_runtime(), indexes.size(), 2 * kUploadConcurrency,
      [&](std::size_t index) -> Task<Status> {
        Pack& pack = packs_[indexes[index]];
        Bytes object;
        const ContentKey key{generation_, co_await pool.get_runtime().offload(
                                              [&] {
                                                pack.payload.shrink_to_fit();
                                                object = seal_envelope(ObjectType::node_pack,
                                                                       pack.payload);
                                                return compute_hash(object.get_view());
                                              },
                                              get_worker_pool(options_))};
        CO_RETURN_IF_ERROR(co_await pool.get_store().put_object(
            {.key = make_node_pack_key(key), .body = object, .body_hash = key.hash}, options_));
        cache_.add_pack(key, Bytes(std::exchange(pack.payload, {})));
        pack.key = key;
        co_return Status();
      });
}

}  // namespace blobpool
