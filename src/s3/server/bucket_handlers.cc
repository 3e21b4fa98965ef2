#include <absl/strings/ascii.h>

#include "s3/server/handlers.h"

namespace blobpool::s3 {
namespace {

bool is_valid_bucket_name(std::string_view name) {
  const auto is_edge_character = [](unsigned char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character);
  };
  const auto is_character = [&](unsigned char character) {
    return is_edge_character(character) || character == '.' || character == '-';
  };
  const bool is_ip_address = std::ranges::count(name, '.') == 3 &&
                             name.find_first_not_of("0123456789.") == std::string_view::npos;
  return name.size() >= 3 && name.size() <= 63 && std::ranges::all_of(name, is_character) &&
         is_edge_character(name.front()) && is_edge_character(name.back()) &&
         !name.contains("..") && !name.contains(".-") && !name.contains("-.") && !is_ip_address;
}

bool is_lifecycle_request(const Request& request) {
  return request.target.find_parameter("lifecycle").has_value();
}

std::string get_configuration_name(const Request& request) {
  return is_lifecycle_request(request) ? "lifecycle" : "versioning";
}

const char* get_root_name(const Request& request) {
  return is_lifecycle_request(request) ? "LifecycleConfiguration" : "VersioningConfiguration";
}

}  // namespace

Task<Response> list_buckets(RequestContext context) {
  CO_ASSIGN_OR_RETURN(const std::vector<BucketInfo> buckets,
                      co_await context.backend.list_buckets());
  const XmlReply reply("ListAllMyBucketsResult");
  reply.get_root().add_element("Owner").add_text("ID", context.request.access_key);
  XmlElement list = reply.get_root().add_element("Buckets");
  const std::string prefix = context.request.get_parameter("prefix");
  // The token is the first name of the next page.
  const std::string token = context.request.get_parameter("continuation-token");
  CO_ASSIGN_OR_RETURN(std::uint64_t remaining_count,
                      context.request.parse_count("max-buckets", UINT64_MAX, UINT64_MAX));
  for (const BucketInfo& bucket : buckets) {
    if (!bucket.name.starts_with(prefix) || bucket.name < token) continue;
    if (remaining_count-- == 0) {
      reply.get_root().add_text("ContinuationToken", bucket.name);
      break;
    }
    list.add_element("Bucket")
        .add_text("Name", bucket.name)
        .add_time("CreationDate", bucket.creation_time);
  }
  co_return reply.make_response();
}

Task<Response> head_bucket(RequestContext /*context*/) {
  co_return http::ServerResponse{.headers = {{"x-amz-bucket-region", "us-east-1"}}};
}

// An empty constraint stands for us-east-1.
Task<Response> get_location(RequestContext /*context*/) {
  co_return XmlReply("LocationConstraint").make_response();
}

Task<Response> create_bucket(RequestContext context) {
  const std::string& bucket = context.request.name.bucket;
  if (!is_valid_bucket_name(bucket) && !co_await context.backend.check_bucket(bucket)) {
    co_return make_service_error(400, "InvalidBucketName",
                                 "bucket={} is not 3 to 63 lowercase letters, digits, periods and "
                                 "hyphens, or is an IP address",
                                 bucket);
  }
  CO_RETURN_IF_ERROR(co_await context.backend.create_bucket(bucket));
  co_return http::ServerResponse{.headers = {{"Location", "/" + http::encode_component(bucket)}}};
}

Task<Response> delete_bucket(RequestContext context) {
  CO_RETURN_IF_ERROR(co_await context.backend.delete_bucket(context.request.name.bucket));
  co_return http::ServerResponse{.status = 204};
}

Task<Response> get_configuration(RequestContext context) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(std::string xml, co_await context.backend.get_configuration(
                                           request.name.bucket, get_configuration_name(request)));
  if (!xml.empty()) co_return make_xml_response(std::move(xml));
  if (!is_lifecycle_request(request)) co_return XmlReply(get_root_name(request)).make_response();
  co_return make_service_error(404, "NoSuchLifecycleConfiguration",
                               "bucket={} has no lifecycle configuration", request.name.bucket);
}

Task<Response> put_configuration(RequestContext context) {
  const Request& request = context.request;
  CO_RETURN_IF_ERROR(request.parse_document(get_root_name(request)));
  CO_RETURN_IF_ERROR(co_await context.backend.set_configuration(
      request.name.bucket, get_configuration_name(request),
      std::string(request.document.get_view())));
  co_return http::ServerResponse{};
}

Task<Response> delete_configuration(RequestContext context) {
  CO_RETURN_IF_ERROR(co_await context.backend.set_configuration(
      context.request.name.bucket, get_configuration_name(context.request), ""));
  co_return http::ServerResponse{.status = 204};
}

}  // namespace blobpool::s3
