#pragma once

#include <pugixml.hpp>
#include <span>

#include "http/client.h"
#include "s3/client/error_reply.h"
#include "store/object_store.h"

// Decoders of the successful replies of S3. A reply that is incomplete or inconsistent gives
// `storage_unavailable` for a read and `outcome_unknown` for a write. Returned keys are relative to
// `key_prefix`.

namespace blobpool {

/// A 200 can hold an <Error> or a truncated document, so success needs the whole expected root.
Result<pugi::xml_node> parse_document(pugi::xml_document& document, std::string_view body,
                                      const char* root_name, s3::RequestKind kind);

Result<GetReply> decode_get_reply(const http::ClientResponse& response,
                                  std::optional<ByteRange> range, TimePoint sent_at);
/// Absent unless the reply has a CRC-32C of the whole object.
std::optional<std::uint32_t> decode_stored_crc32c(const http::ClientResponse& response);
/// The store can report an error after status 200.
Result<PutReply> decode_copy_reply(http::ClientResponse response, TimePoint sent_at);
Result<PutReply> decode_put_reply(const http::ClientResponse& response, TimePoint sent_at);
Result<ListReply> decode_list_reply(std::string_view body, std::string_view key_prefix);

/// The body of a quiet DeleteObjects request.
std::string encode_delete_request(std::span<const std::string> keys, std::string_view key_prefix);
Result<DeleteReply> decode_delete_reply(std::string_view body, std::string_view key_prefix);

}  // namespace blobpool
