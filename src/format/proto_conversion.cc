#include "format/proto_conversion.h"

#include <utility>

namespace blobpool {
namespace {

Hash read_hash(std::string_view binary) { return Hash::parse_binary(binary).value_or(Hash()); }

}  // namespace

void write_message(const ContentKey& key, proto::ContentKey& message) {
  message.set_generation(key.generation);
  message.set_hash(key.hash.get_view());
}

ContentKey read_message(const proto::ContentKey& message) {
  return {message.generation(), read_hash(message.hash())};
}

void write_message(const CarriedBlob& blob, proto::CarriedBlob& message) {
  message.set_sequence(blob.sequence);
  write_message(blob.key, *message.mutable_key());
  message.set_content(blob.content.get_view());
}

CarriedBlob read_message(const proto::CarriedBlob& message) {
  return {message.sequence(), read_message(message.key()), Bytes(message.content())};
}

void write_message(const FollowCursor& cursor, proto::FollowCursor& message) {
  message.set_source(std::to_underlying(cursor.source));
  message.set_sequence(cursor.sequence);
  message.set_filter_checksum(cursor.filter_checksum);
  message.set_is_partial(cursor.is_partial);
  message.set_chain_checksum(cursor.chain_checksum);
}

FollowCursor read_message(const proto::FollowCursor& message) {
  return {NamespaceId{message.source()}, message.sequence(), message.filter_checksum(),
          message.is_partial(), message.chain_checksum()};
}

void write_refs(std::span<const NamedRef> refs,
                google::protobuf::RepeatedPtrField<proto::NamedRef>& messages) {
  std::string_view previous_table;
  for (const auto& [table, part, ref] : refs) {
    proto::NamedRef& message = *messages.Add();
    if (table != previous_table) message.set_table(table);
    previous_table = table;
    message.set_part(part);
    message.set_blob_generation(ref.manifest.blob.generation);
    message.set_blob_hash(ref.manifest.blob.hash.get_view());
    message.set_blob_size(ref.manifest.blob_size);
    message.set_manifest_offset(ref.manifest.offset);
    message.set_manifest_length(ref.manifest.length);
    message.set_manifest_checksum(ref.manifest.checksum);
    message.set_self_contained_size(ref.manifest.self_contained_size);
    message.set_content_hash(ref.content_hash.get_view());
    message.set_byte_count(ref.byte_count);
    message.set_origin(std::to_underlying(ref.version.origin));
    message.set_origin_sequence(ref.version.sequence);
    if (!ref.attributes.empty()) message.set_attributes(ref.attributes);
    message.set_is_borrowed(ref.is_borrowed);
    message.set_modified_at_ms(ref.modified_at.time_since_epoch().count());
  }
}

std::vector<NamedRef> read_refs(
    const google::protobuf::RepeatedPtrField<proto::NamedRef>& messages) {
  std::vector<NamedRef> refs;
  refs.reserve(messages.size());
  std::string_view table;
  for (const proto::NamedRef& message : messages) {
    if (!message.table().empty()) table = message.table();
    const ManifestId manifest{.blob = {message.blob_generation(), read_hash(message.blob_hash())},
                              .offset = message.manifest_offset(),
                              .length = message.manifest_length(),
                              .blob_size = message.blob_size(),
                              .checksum = message.manifest_checksum(),
                              .self_contained_size = message.self_contained_size()};
    refs.push_back({std::string(table),
                    message.part(),
                    {.manifest = manifest,
                     .content_hash = read_hash(message.content_hash()),
                     .byte_count = message.byte_count(),
                     .version = {NamespaceId{message.origin()}, message.origin_sequence()},
                     .attributes = message.attributes(),
                     .is_borrowed = message.is_borrowed(),
                     .modified_at = WallTime(WallTime::duration(message.modified_at_ms()))}});
  }
  return refs;
}

}  // namespace blobpool
