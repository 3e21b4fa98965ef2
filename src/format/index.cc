#include "format/index.h"

#include <boost/endian/buffers.hpp>

#include "base/errors.h"
#include "format/envelope.h"
#include "format/proto_conversion.h"

namespace blobpool {
namespace {

using BlockLength = boost::endian::little_uint32_buf_t;

void append_object_keys(const IndexRun& run, std::vector<ContentKey>& keys) {
  for (const IndexShard& shard : run.shards) keys.push_back(shard.object);
  keys.append_range(run.filter_pages);
}

}  // namespace

std::uint64_t IndexRun::get_record_count() const {
  std::uint64_t record_count = 0;
  for (const IndexShard& shard : shards) record_count += shard.record_count;
  return record_count;
}

std::size_t IndexRun::find_shard(const ContentKey& key) const {
  const auto next = std::ranges::upper_bound(shards, key, {}, &IndexShard::first_key);
  return next == shards.begin() ? 0 : static_cast<std::size_t>(next - shards.begin()) - 1;
}

std::vector<ContentKey> IndexRoot::get_object_keys() const {
  std::vector<ContentKey> keys;
  append_object_keys(manifests, keys);
  append_object_keys(blobs, keys);
  for (const IndexRun& run : chunk_runs) append_object_keys(run, keys);
  return keys;
}

void write_message(const IndexRun& run, proto::IndexRun& message) {
  for (const IndexShard& shard : run.shards) {
    proto::IndexShard& output = *message.add_shards();
    write_message(shard.first_key, *output.mutable_first_key());
    write_message(shard.object, *output.mutable_object());
    output.set_record_count(shard.record_count);
    output.set_byte_count(shard.byte_count);
    output.set_referenced_bytes(shard.referenced_bytes);
    output.set_dead_space(shard.dead_space);
    if (shard.oldest_last_seen) output.set_oldest_last_seen(*shard.oldest_last_seen);
    if (shard.oldest_partial_generation) {
      output.set_oldest_partial_generation(*shard.oldest_partial_generation);
    }
  }
  write_messages(run.filter_pages, *message.mutable_filter_pages());
}

IndexRun read_message(const proto::IndexRun& message) {
  IndexRun run{.filter_pages = read_messages<ContentKey>(message.filter_pages(), read_message)};
  for (const proto::IndexShard& input : message.shards()) {
    IndexShard& shard =
        run.shards.emplace_back(read_message(input.first_key()), read_message(input.object()),
                                input.record_count(), input.byte_count());
    shard.referenced_bytes = input.referenced_bytes();
    shard.dead_space = input.dead_space();
    if (input.has_oldest_last_seen()) shard.oldest_last_seen = input.oldest_last_seen();
    if (input.has_oldest_partial_generation()) {
      shard.oldest_partial_generation = input.oldest_partial_generation();
    }
  }
  return run;
}

void write_message(const IndexRoot& root, proto::IndexRoot& message) {
  write_message(root.manifests, *message.mutable_manifests());
  write_message(root.blobs, *message.mutable_blobs());
  write_messages(root.chunk_runs, *message.mutable_chunk_runs());
}

IndexRoot read_message(const proto::IndexRoot& message) {
  return {read_message(message.manifests()), read_message(message.blobs()),
          read_messages<IndexRun>(message.chunk_runs(), read_message)};
}

EncodedShard encode_index_blocks(std::string_view records, std::size_t block_size) {
  std::string object;
  std::vector<std::uint32_t> block_offsets{0};
  for (std::size_t offset = 0; offset < records.size(); offset += block_size) {
    const Bytes block = seal_envelope(ObjectType::index_block, records.substr(offset, block_size),
                                      Compression::zstd);
    const BlockLength length(static_cast<std::uint32_t>(block.size()));
    object.append(reinterpret_cast<const char*>(length.data()), sizeof(length));
    object += block.get_view();
    block_offsets.push_back(static_cast<std::uint32_t>(object.size()));
  }
  return {Bytes(std::move(object)), std::move(block_offsets)};
}

Result<std::vector<Bytes>> decode_index_blocks(const Bytes& blocks, std::size_t record_size) {
  std::vector<Bytes> payloads;
  for (Bytes rest = blocks; !rest.empty();) {
    BlockLength length(0);
    std::memcpy(length.data(), rest.data(), std::min(sizeof(length), rest.size()));
    if (sizeof(length) + length.value() > rest.size()) {
      return make_error(ErrorCode::corrupt, "an index block is truncated to {} bytes", rest.size());
    }
    ASSIGN_OR_RETURN(Bytes payload, open_envelope(ObjectType::index_block,
                                                  rest.get_slice(sizeof(length), length.value())));
    if (payload.empty() || payload.size() % record_size != 0) {
      return make_error(ErrorCode::corrupt, "an index block of {} bytes has no record_size={}",
                        payload.size(), record_size);
    }
    payloads.push_back(std::move(payload));
    rest = rest.get_slice(sizeof(length) + length.value());
  }
  return payloads;
}

}  // namespace blobpool
