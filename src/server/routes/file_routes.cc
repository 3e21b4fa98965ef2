// File content, with ranges and conditions (RFC 9110).

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "http/fields.h"
#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

bool matches_etag(std::string_view etag_list, std::string_view etag) {
  const std::vector<std::string_view> candidates = absl::StrSplit(etag_list, ',');
  return std::ranges::any_of(candidates, [&](std::string_view candidate) {
    candidate = absl::StripPrefix(absl::StripAsciiWhitespace(candidate), "W/");
    return candidate == "*" || candidate == etag;
  });
}

http::ServerResponse make_invalid_range_response(std::string_view range, std::uint64_t file_size) {
  const std::string reason = http::parse_range(range)
                                 ? fmt::format("is outside file_size={}", file_size)
                                 : "is malformed; expected one range such as bytes=0-99";
  http::ServerResponse response =
      make_error_response({ErrorCode::invalid_range, fmt::format("range={:?} {}", range, reason)});
  response.headers.add("Content-Range", fmt::format("bytes */{}", file_size));
  return response;
}

Task<ApiResult> read_file(const ApiRequest& request) {
  const http::Headers& headers = request.message.headers;
  CO_ASSIGN_OR_RETURN(const auto reader, co_await request.open_part());
  CO_ASSIGN_OR_RETURN(const FileInfo file, reader->find_file(request.variables.at("path")));
  const std::string etag = '"' + reader->get_info().content_hash.to_hex() + '"';
  if (!matches_etag(headers.find("If-Match").value_or("*"), etag)) {
    co_return make_error(ErrorCode::precondition_failed, "the part has been replaced: etag={}",
                         etag);
  }

  http::ServerResponse response = make_response("application/octet-stream", {});
  response.headers.add("ETag", etag);
  response.headers.add("Last-Modified", http::format_date(reader->get_info().modified_at));
  response.headers.add("Accept-Ranges", "bytes");
  if (matches_etag(headers.find("If-None-Match").value_or(""), etag)) {
    response.status = 304;
    co_return response;
  }

  ByteRange range{0, file.size};
  if (const auto text = headers.find("Range");
      text && headers.find("If-Range").value_or(etag) == etag) {
    const auto selected = http::parse_range(*text).and_then(
        [&](const http::RangeRequest& parsed) { return parsed.resolve_range(file.size); });
    if (!selected) co_return make_invalid_range_response(*text, file.size);
    range = *selected;
    response.status = 206;
    response.headers.add("Content-Range", http::format_content_range(range, file.size));
  }
  response.body.length = range.length;
  if (request.message.method == "HEAD" || range.length == 0) co_return response;

  // The first bytes are read before the header is sent, so that an outage is still a 503.
  CO_ASSIGN_OR_RETURN(auto stream, reader->read_file(file.path, range));
  CO_ASSIGN_OR_RETURN(response.body.bytes, co_await stream->read_next());
  // Also at its end, the stream accounts for the memory of its last bytes.
  response.body.stream = std::move(stream);
  co_return response;
}

}  // namespace

void add_file_routes(Router& router) {
  router.add_route({.method = "GET",
                    .pattern = "/v1/tables/{table}/parts/{part}/files/{path...}",
                    .handler = read_file,
                    .parameter_names = {"min_position", "origin", "snapshot"},
                    .is_drained = true});
}

}  // namespace blobpool::server
