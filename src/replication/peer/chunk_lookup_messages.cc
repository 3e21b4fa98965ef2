#include "replication/peer/chunk_lookup_messages.h"

#include <ranges>

#include "base/errors.h"
#include "replication/peer/chunk_lookup.pb.h"

namespace blobpool {
namespace {

std::unexpected<Error> make_malformed_error(const Bytes& encoded) {
  return make_error(ErrorCode::invalid_argument, "malformed chunk lookup message of {} bytes",
                    encoded.size());
}

}  // namespace

Bytes encode_lookup_request(const ChunkLookupRequest& request) {
  chunk_lookup_proto::Request message;
  message.set_member(request.member);
  message.set_address(request.address);
  for (const Hash& hash : request.hashes) message.add_hashes(hash.get_view());
  return Bytes(message.SerializeAsString());
}

Result<ChunkLookupRequest> decode_lookup_request(const Bytes& encoded) {
  chunk_lookup_proto::Request message;
  if (!message.ParseFromString(encoded.get_view())) return make_malformed_error(encoded);
  ChunkLookupRequest request{.member = message.member(), .address = message.address()};
  for (const std::string& binary : message.hashes()) {
    const std::optional<Hash> hash = Hash::parse_binary(binary);
    if (!hash) return make_malformed_error(encoded);
    request.hashes.push_back(*hash);
  }
  return request;
}

Bytes encode_lookup_reply(const ChunkLookupReply& reply) {
  chunk_lookup_proto::Reply message;
  message.set_is_writer(reply.is_writer);
  for (const auto& [index, stored] : std::views::enumerate(reply.candidates)) {
    if (!stored) continue;
    chunk_lookup_proto::Candidate& candidate = *message.add_candidates();
    candidate.set_index(static_cast<std::uint32_t>(index));
    candidate.set_blob_generation(stored->location.blob.generation);
    candidate.set_blob_hash(stored->location.blob.hash.get_view());
    candidate.set_offset(stored->location.offset);
    candidate.set_blob_size(stored->location.blob_size);
    candidate.set_evidence(stored->evidence);
    candidate.set_manifest_length(stored->manifest_length);
    candidate.set_manifest_checksum(stored->manifest_checksum);
  }
  return Bytes(message.SerializeAsString());
}

Result<ChunkLookupReply> decode_lookup_reply(const Bytes& encoded, std::size_t hash_count) {
  chunk_lookup_proto::Reply message;
  if (!message.ParseFromString(encoded.get_view())) return make_malformed_error(encoded);
  ChunkLookupReply reply{.is_writer = message.is_writer()};
  reply.candidates.resize(hash_count);
  for (const chunk_lookup_proto::Candidate& candidate : message.candidates()) {
    const std::optional<Hash> blob_hash = Hash::parse_binary(candidate.blob_hash());
    if (!blob_hash || candidate.index() >= hash_count) return make_malformed_error(encoded);
    reply.candidates[candidate.index()] = {.location = {{candidate.blob_generation(), *blob_hash},
                                                        candidate.offset(),
                                                        candidate.blob_size()},
                                           .evidence = candidate.evidence(),
                                           .manifest_length = candidate.manifest_length(),
                                           .manifest_checksum = candidate.manifest_checksum()};
  }
  return reply;
}

}  // namespace blobpool
