#include "replication/cache/item_request.h"

#include "format/proto_conversion.h"
#include "replication/cache/cache_group.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {

Bytes encode_item_request(const ItemRequest& request) {
  const CacheItem& item = request.item;
  cache_proto::ItemRequest message;
  message.set_instance_id(request.instance_id);
  message.set_is_cache_only(request.is_cache_only);
  if (item.writer) message.set_writer(std::to_underlying(*item.writer));
  message.set_tag(item.tag);
  write_message(item.get_blob(), *message.mutable_blob());
  if (item.manifest) {
    message.set_offset(item.manifest->offset);
    message.set_size(item.manifest->length);
    message.set_blob_size(item.manifest->blob_size);
  } else {
    const Chunk& chunk = item.chunk;
    message.set_offset(chunk.location.offset);
    message.set_size(chunk.size);
    message.set_blob_size(chunk.location.blob_size);
    message.set_chunk_hash(chunk.hash.get_view());
    message.mutable_block_checksums()->Assign(chunk.block_checksums.begin(),
                                              chunk.block_checksums.end());
    message.set_first_block(item.first_block);
    message.set_block_count(item.block_count);
  }
  return Bytes(message.SerializeAsString());
}

Result<ItemRequest> decode_item_request(const Bytes& encoded) {
  ASSIGN_OR_RETURN(const auto message, parse_peer_message<cache_proto::ItemRequest>(encoded));
  if (message.size() == 0) return make_error(ErrorCode::invalid_argument, "the item has size=0");
  const BlobKey blob = read_message(message.blob());
  CacheItem item;
  if (message.chunk_hash().empty()) {
    item = CacheItem::describe_manifest(
        {blob, message.offset(), message.size(), message.blob_size(), message.tag()});
  } else {
    const std::optional<Hash> hash = Hash::parse_binary(message.chunk_hash());
    const auto& checksums = message.block_checksums();
    const std::uint32_t block_count = get_block_count(message.size());
    if (!hash || std::cmp_not_equal(checksums.size(), block_count) || message.block_count() == 0 ||
        std::uint64_t{message.first_block()} + message.block_count() > block_count) {
      return make_error(ErrorCode::invalid_argument,
                        "invalid chunk_hash, block_checksums, first_block={} or block_count={}",
                        message.first_block(), message.block_count());
    }
    const Chunk chunk{*hash,
                      message.size(),
                      {blob, message.offset(), message.blob_size()},
                      {checksums.begin(), checksums.end()}};
    item = CacheItem::describe_blocks({&chunk, message.first_block(), message.block_count()},
                                      message.tag());
  }
  if (message.has_writer()) item.writer = NamespaceId{message.writer()};
  return ItemRequest{std::move(item), message.instance_id(), message.is_cache_only()};
}

}  // namespace blobpool
