#include "store/s3/s3_replies.h"

#include <absl/strings/escaping.h>

#include <boost/endian/conversion.hpp>
#include <sstream>

#include "base/errors.h"
#include "http/fields.h"
#include "http/url.h"

namespace blobpool {
namespace {

using s3::RequestKind;

std::unexpected<Error> make_reply_error(RequestKind kind, std::string_view defect) {
  return make_error(s3::get_lost_reply_code(kind), "the reply has {}", defect);
}

Result<std::string> decode_key(std::string_view text, bool is_encoded, std::string_view key_prefix,
                               RequestKind kind) {
  const Result<std::string> key =
      is_encoded ? http::decode_component(text, true) : std::string(text);
  if (!key || !key->starts_with(key_prefix)) {
    return make_reply_error(kind, fmt::format("key={:?} outside the pool", text));
  }
  return key->substr(key_prefix.size());
}

Result<PutReply> decode_version(const http::ClientResponse& response, TimePoint sent_at,
                                RequestKind kind) {
  const std::string_view etag = response.headers.find("ETag").value_or("");
  const auto date = response.headers.find("Date").and_then(http::parse_date);
  if (etag.empty() || !date) return make_reply_error(kind, "no valid ETag or Date header");
  return PutReply{std::string(etag), {*date, sent_at}};
}

}  // namespace

Result<pugi::xml_node> parse_document(pugi::xml_document& document, std::string_view body,
                                      const char* root_name, RequestKind kind) {
  if (!document.load_buffer(body.data(), body.size())) {
    return make_reply_error(kind, "malformed XML");
  }
  if (const pugi::xml_node root = document.child(root_name)) return root;
  return make_reply_error(kind, fmt::format("no <{}> element: code={}", root_name,
                                            document.child("Error").child_value("Code")));
}

Result<GetReply> decode_get_reply(const http::ClientResponse& response,
                                  std::optional<ByteRange> range, TimePoint sent_at) {
  constexpr auto kKind = RequestKind::read;
  ASSIGN_OR_RETURN(PutReply version, decode_version(response, sent_at, kKind));
  const auto last_modified = response.headers.find("Last-Modified").and_then(http::parse_date);
  if (!last_modified) return make_reply_error(kKind, "no valid Last-Modified header");

  // A store may answer a range request with the whole object.
  std::optional content = http::ContentRange{{0, response.body.size()}, response.body.size()};
  if (response.status == 206) {
    content = response.headers.find("Content-Range").and_then(http::parse_content_range);
  }
  if (!content) return make_reply_error(kKind, "no valid Content-Range header");
  if (range && range->offset >= content->total_size) {
    return make_error(ErrorCode::invalid_range, "offset={} is not below object_size={}",
                      range->offset, content->total_size);
  }
  ByteRange expected = range.value_or(ByteRange{0, content->total_size});
  expected.length = std::min(expected.length, content->total_size - expected.offset);
  if (content->range.length != response.body.size() || content->range.offset > expected.offset ||
      content->range.get_end() < expected.get_end()) {
    return make_reply_error(kKind, "a body that lacks the requested range");
  }
  return GetReply{
      .body = response.body.get_slice(expected.offset - content->range.offset, expected.length),
      .object_size = content->total_size,
      .etag = std::move(version.etag),
      .last_modified = *last_modified,
      .store_date = version.store_date};
}

std::optional<std::uint32_t> decode_stored_crc32c(const http::ClientResponse& response) {
  std::string checksum;
  // The composite checksum of a multipart object ends with "-N", and so is not Base64.
  if (!absl::Base64Unescape(response.headers.find("x-amz-checksum-crc32c").value_or(""),
                            &checksum) ||
      checksum.size() != sizeof(std::uint32_t)) {
    return std::nullopt;
  }
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(checksum.data()));
}

Result<PutReply> decode_copy_reply(http::ClientResponse response, TimePoint sent_at) {
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const auto root, parse_document(document, response.body.get_view(),
                                                   "CopyObjectResult", RequestKind::write));
  response.headers.set("ETag", root.child_value("ETag"));
  return decode_put_reply(response, sent_at);
}

Result<PutReply> decode_put_reply(const http::ClientResponse& response, TimePoint sent_at) {
  return decode_version(response, sent_at, RequestKind::write);
}

Result<ListReply> decode_list_reply(std::string_view body, std::string_view key_prefix) {
  constexpr auto kKind = RequestKind::read;
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const auto root, parse_document(document, body, "ListBucketResult", kKind));
  const bool is_encoded = root.child_value("EncodingType") == std::string_view("url");
  ListReply reply;
  for (const pugi::xml_node object : root.children("Contents")) {
    ASSIGN_OR_RETURN(auto key,
                     decode_key(object.child_value("Key"), is_encoded, key_prefix, kKind));
    const auto size = http::parse_decimal(object.child_value("Size"));
    if (!size) return make_reply_error(kKind, "an object without a valid size");
    reply.objects.push_back({std::move(key), *size});
  }
  for (const pugi::xml_node group : root.children("CommonPrefixes")) {
    ASSIGN_OR_RETURN(auto prefix,
                     decode_key(group.child_value("Prefix"), is_encoded, key_prefix, kKind));
    reply.common_prefixes.push_back(std::move(prefix));
  }
  if (root.child_value("IsTruncated") != std::string_view("false")) {
    reply.continuation_token = root.child_value("NextContinuationToken");
    if (reply.continuation_token.empty()) {
      return make_reply_error(kKind, "a truncated listing without a continuation token");
    }
  }
  return reply;
}

std::string encode_delete_request(std::span<const std::string> keys, std::string_view key_prefix) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("Delete");
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  root.append_child("Quiet").text() = true;
  for (const std::string& key : keys) {
    root.append_child("Object").append_child("Key").text() = fmt::format("{}{}", key_prefix, key);
  }
  std::ostringstream output;
  document.save(output, "", pugi::format_raw);
  return std::move(output).str();
}

Result<DeleteReply> decode_delete_reply(std::string_view body, std::string_view key_prefix) {
  constexpr auto kKind = RequestKind::write;
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const auto root, parse_document(document, body, "DeleteResult", kKind));
  DeleteReply reply;
  for (const pugi::xml_node error : root.children("Error")) {
    ASSIGN_OR_RETURN(auto key, decode_key(error.child_value("Key"), false, key_prefix, kKind));
    const std::string_view code = error.child_value("Code");
    if (code == "AccessDenied") {
      return make_error(ErrorCode::access_denied, "key={} code={}: {}", key, code,
                        error.child_value("Message"));
    }
    reply.is_throttled = reply.is_throttled || code == "SlowDown";
    if (code != "NoSuchKey") reply.failed_keys.push_back(std::move(key));
  }
  return reply;
}

}  // namespace blobpool
