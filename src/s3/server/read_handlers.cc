#include <absl/strings/strip.h>

#include "http/fields.h"
#include "s3/server/handlers.h"
#include "s3/server/object_headers.h"
#include "s3/server/part_layout.h"

namespace blobpool::s3 {
namespace {

std::unexpected<ServiceError> make_condition_error(const UnmetCondition& condition,
                                                   const ObjectInfo& info) {
  ServiceError error(
      Error{ErrorCode::precondition_failed,
            fmt::format("{} does not hold for etag={}", condition.header_name, info.etag)});
  error.condition = condition.header_name;
  return std::unexpected(std::move(error));
}

// A malformed Range header is ignored, as RFC 9110 permits and Amazon S3 does.
Reply<std::optional<ByteRange>> select_range(const http::Headers& headers, const ObjectInfo& info) {
  // A date never matches, because two versions can have the same second.
  if (headers.find("If-Range").value_or(info.etag) != info.etag) return std::nullopt;
  const std::uint64_t size = info.size;
  const std::optional<std::string_view> header = headers.find("Range");
  const std::optional<http::RangeRequest> requested = header.and_then(http::parse_range);
  if (!requested) return std::nullopt;
  if (const std::optional<ByteRange> range = requested->resolve_range(size)) return range;
  return make_error(ErrorCode::invalid_range, "range={}, object_size={}", header.value_or(""),
                    size);
}

Reply<std::optional<ByteRange>> select_part(const Request& request, const ObjectInfo& info,
                                            http::Headers& response_headers) {
  if (request.headers.find("Range")) {
    return make_service_error(400, "InvalidRequest", "partNumber cannot be combined with Range");
  }
  ASSIGN_OR_RETURN(const std::uint32_t number, request.parse_part_number());
  std::vector<ByteRange> ranges = get_part_ranges(info.metadata);
  if (ranges.empty()) {
    ranges.push_back({0, info.size});
  } else {
    response_headers.add("x-amz-mp-parts-count", std::to_string(ranges.size()));
  }
  if (number > ranges.size()) {
    return make_service_error(416, "InvalidPartNumber", "partNumber={}, part_count={}", number,
                              ranges.size());
  }
  return ranges[number - 1];
}

}  // namespace

Task<Response> get_object(RequestContext context) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(const OpenObject object, co_await context.backend.open_object(request.name));
  const ObjectInfo& info = object.info;
  http::ServerResponse response{
      .headers = {{"ETag", info.etag},
                  {"Last-Modified", http::format_date(info.last_modified)},
                  {"Accept-Ranges", "bytes"}}};
  if (const auto condition = find_unmet_condition(request.headers, "", info)) {
    if (!condition->is_not_modified) co_return make_condition_error(*condition, info);
    response.status = 304;
    co_return response;
  }

  CO_ASSIGN_OR_RETURN(const std::optional<ByteRange> selected,
                      request.target.find_parameter("partNumber")
                          ? select_part(request, info, response.headers)
                          : select_range(request.headers, info));
  add_metadata_headers(request, info.metadata, !selected, response.headers);
  if (selected && selected->length > 0) {
    response.status = 206;
    response.headers.add("Content-Range", http::format_content_range(*selected, info.size));
  }
  const ByteRange range = selected.value_or(ByteRange{0, info.size});
  if (request.action == Action::get_object && range.length > 0) {
    CO_ASSIGN_OR_RETURN(response.body, co_await context.backend.read_object(object, range));
  }
  response.body.length = range.length;
  co_return response;
}

Task<Response> get_tagging(RequestContext context) {
  CO_ASSIGN_OR_RETURN(const OpenObject object,
                      co_await context.backend.open_object(context.request.name));
  CO_ASSIGN_OR_RETURN(const http::QueryParameters tags, parse_tags(object.info.metadata));
  const XmlReply reply("Tagging");
  XmlElement tag_set = reply.get_root().add_element("TagSet");
  for (const auto& [key, value] : tags) {
    tag_set.add_element("Tag").add_text("Key", key).add_text("Value", value);
  }
  co_return reply.make_response();
}

Task<Reply<OpenObject>> open_copy_source(RequestContext context) {
  const Request& request = context.request;
  const std::string_view header = request.headers.find("x-amz-copy-source").value_or("");
  CO_ASSIGN_OR_RETURN(
      const std::string path,
      http::decode_component(absl::StripSuffix(header, "?versionId=null"), /*is_plus_space=*/true));
  CO_ASSIGN_OR_RETURN(const ObjectName name, parse_object_name(path));
  if (name.key.empty()) {
    co_return make_error(ErrorCode::invalid_argument, "x-amz-copy-source={} is not BUCKET/KEY",
                         header);
  }
  if (name == request.name && request.action == Action::copy_object &&
      request.headers.find("x-amz-metadata-directive") != "REPLACE" &&
      !request.headers.find("x-amz-storage-class")) {
    co_return make_service_error(
        400, "InvalidRequest", "a copy of key={} onto itself must replace its metadata", name.key);
  }
  CO_RETURN_IF_ERROR(co_await context.backend.check_bucket(name.bucket));
  CO_ASSIGN_OR_RETURN(OpenObject source, co_await context.backend.open_object(name));
  if (const auto condition =
          find_unmet_condition(request.headers, "x-amz-copy-source-", source.info)) {
    co_return make_condition_error(*condition, source.info);
  }
  co_return source;
}

}  // namespace blobpool::s3
