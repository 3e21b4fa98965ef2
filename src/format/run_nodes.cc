#include "format/run_nodes.h"

#include <google/protobuf/arena.h>

#include <algorithm>

#include "base/errors.h"
#include "base/hashing.h"
#include "format/envelope.h"
#include "format/proto_conversion.h"
#include "format/stored_table.pb.h"

namespace blobpool {
namespace {

using Fingerprint = std::array<char, 2>;

Fingerprint compute_fingerprint(std::string_view part) {
  const std::uint64_t checksum = compute_checksum(part);
  return {static_cast<char>(checksum), static_cast<char>(checksum >> 8U)};
}

}  // namespace

Bytes encode_leaf(std::span<const RefRecord> records) {
  google::protobuf::Arena arena;
  auto& message = *google::protobuf::Arena::Create<proto::RunLeaf>(&arena);
  for (const auto& [named, weight] : records) {
    write_refs({&named, 1}, weight > 0 ? *message.mutable_puts() : *message.mutable_drops());
  }
  return seal_envelope(ObjectType::run_leaf, message, Compression::zstd);
}

Result<std::vector<RefRecord>> decode_leaf(const Bytes& node,
                                           std::optional<std::string_view> part) {
  google::protobuf::Arena arena;
  auto& message = *google::protobuf::Arena::Create<proto::RunLeaf>(&arena);
  RETURN_IF_ERROR(open_envelope(ObjectType::run_leaf, node, message));
  const auto is_other_part = [&](const proto::NamedRef* ref) {
    return part && ref->part() != *part;
  };
  for (auto* refs : {message.mutable_puts(), message.mutable_drops()}) {
    const auto end = std::stable_partition(refs->pointer_begin(), refs->pointer_end(),
                                           std::not_fn(is_other_part));
    refs->erase(refs->begin() + (end - refs->pointer_begin()), refs->end());
  }
  std::vector<RefRecord> records;
  records.reserve(message.puts_size() + message.drops_size());
  for (NamedRef& put : read_refs(message.puts())) records.push_back({std::move(put), 1});
  for (NamedRef& drop : read_refs(message.drops())) records.push_back({std::move(drop), -1});
  return records;
}

bool RunIndex::Leaf::may_have_part(std::string_view part) const {
  const Fingerprint expected = compute_fingerprint(part);
  const std::string_view bytes = fingerprints.get_view();
  for (std::size_t index = 0; index + 1 < bytes.size(); index += sizeof(Fingerprint)) {
    if (bytes[index] == expected[0] && bytes[index + 1] == expected[1]) return true;
  }
  return false;
}

std::span<const RunIndex::Leaf> RunIndex::get_leaves_from(std::string_view part) const {
  return {std::ranges::lower_bound(leaves, part, {}, &Leaf::last_part), leaves.end()};
}

Bytes make_fingerprints(std::span<const RefRecord> records) {
  std::string bytes;
  for (const RefRecord& record : records)
    bytes.append_range(compute_fingerprint(record.named.part));
  return Bytes(std::move(bytes));
}

// The fingerprints precede the envelope, so that a decoded index shares them with the cached pack.
Bytes encode_run_index(const RunIndex& index) {
  std::string node;
  proto::RunIndex message;
  for (const RunIndex::Leaf& leaf : index.leaves) {
    node += leaf.fingerprints.get_view();
    auto& leaf_message = *message.add_leaves();
    leaf_message.set_last_part(leaf.last_part);
    leaf_message.set_extent_index(leaf.extent_index);
    leaf_message.set_length(leaf.length);
    leaf_message.set_record_count(leaf.fingerprints.size() / sizeof(Fingerprint));
  }
  node += seal_envelope(ObjectType::run_index, message).get_view();
  return Bytes(std::move(node));
}

Result<RunIndex> decode_run_index(const Bytes& node, const RefRun& run) {
  Bytes fingerprints = node.get_slice(0, run.record_count * sizeof(Fingerprint));
  proto::RunIndex message;
  RETURN_IF_ERROR(
      open_envelope(ObjectType::run_index, node.get_slice(fingerprints.size()), message));
  RunIndex index;
  index.leaves.reserve(message.leaves_size());
  std::vector<std::uint32_t> offsets(run.extents.size());
  for (const auto& leaf : message.leaves()) {
    const std::size_t size = leaf.record_count() * sizeof(Fingerprint);
    if (leaf.extent_index() >= offsets.size() || size > fingerprints.size()) {
      return make_error(ErrorCode::corrupt, "the leaf of part={} is outside its run",
                        leaf.last_part());
    }
    index.leaves.push_back({leaf.last_part(), leaf.extent_index(), offsets[leaf.extent_index()],
                            leaf.length(), fingerprints.get_slice(0, size)});
    offsets[leaf.extent_index()] += leaf.length();
    fingerprints = fingerprints.get_slice(size);
  }
  return index;
}

}  // namespace blobpool
