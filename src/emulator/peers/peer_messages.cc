#include "emulator/peers/peer_messages.h"

#include <boost/describe/class.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include "http/url.h"

namespace blobpool::emulator {

BOOST_DESCRIBE_STRUCT(BodyExtent, (), (address, id, offset, length))
BOOST_DESCRIBE_STRUCT(Download, (), (extents, bytes_per_second))

namespace {

namespace json = boost::json;

constexpr std::string_view kWrappedPrefix = "s3-";
constexpr std::uint64_t kMaxMessageSize = 16 * kMiB;

Task<Result<json::value>> read_document(ByteSource& source) {
  CO_ASSIGN_OR_RETURN(const ByteChain body, co_await read_all(source, kMaxMessageSize));
  // An error message can quote a client's header.
  co_return json::parse(body.flatten().get_view(), {}, {.allow_invalid_utf8 = true});
}

}  // namespace

http::Headers wrap_headers(const http::Headers& headers) {
  http::Headers wrapped;
  for (const auto& [name, value] : headers.get_fields())
    wrapped.add(std::string(kWrappedPrefix) + name, value);
  return wrapped;
}

http::Headers unwrap_headers(const http::Headers& headers) {
  http::Headers unwrapped;
  for (const auto& [name, value] : headers.get_fields()) {
    if (name.starts_with(kWrappedPrefix)) unwrapped.add(name.substr(kWrappedPrefix.size()), value);
  }
  return unwrapped;
}

Bytes encode_summary(s3::PayloadSummary summary) {
  for (auto& [algorithm, digest] : summary.digests) digest = http::encode_component(digest);
  json::object document{{"size", summary.size}, {"digests", json::value_from(summary.digests)}};
  if (const auto& failure = summary.failure)
    document["failure"] = json::array{failure->status, failure->code, failure->message};
  return Bytes(json::serialize(document));
}

Bytes encode_download(const Download& download) {
  return Bytes(json::serialize(json::value_from(download)));
}

Task<Result<s3::PayloadSummary>> read_summary(ByteSource& source) {
  CO_ASSIGN_OR_RETURN(const json::value document, co_await read_document(source));
  s3::PayloadSummary summary{document.at("size").to_number<std::uint64_t>()};
  for (const auto& [algorithm, digest] : document.at("digests").as_object()) {
    CO_ASSIGN_OR_RETURN(summary.digests[algorithm], http::decode_component(digest.as_string()));
  }
  if (const json::value* failure = document.as_object().if_contains("failure")) {
    summary.failure = std::make_from_tuple<s3::ServiceError>(
        json::value_to<std::tuple<int, std::string, std::string>>(*failure));
  }
  co_return summary;
}

Task<Result<Download>> read_download(ByteSource& source) {
  CO_ASSIGN_OR_RETURN(const json::value document, co_await read_document(source));
  co_return json::value_to<Download>(document);
}

}  // namespace blobpool::emulator
