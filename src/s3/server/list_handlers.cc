#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include "s3/server/handlers.h"

namespace blobpool::s3 {
namespace {

// Keeps the token of an empty first page from being empty.
constexpr std::string_view kTokenPrefix = "1";

/// Executes a listing, and writes the elements that its three forms share.
class Listing {
 public:
  Listing(RequestContext context, const char* root_name) : context_(context), reply_(root_name) {}

  Task<Reply<ListPage>> read_page(std::string start_after) {
    const Request& request = context_.request;
    ListQuery query{request.get_parameter("prefix"), request.get_parameter("delimiter"),
                    std::move(start_after)};
    CO_ASSIGN_OR_RETURN(query.max_key_count,
                        request.parse_count("max-keys", kMaxListKeyCount, kMaxListKeyCount));
    ListPage page;
    if (query.max_key_count > 0) {
      CO_ASSIGN_OR_RETURN(page, co_await context_.backend.list_objects(request.name.bucket, query));
    }
    get_root()
        .add_text("Name", request.name.bucket)
        .add_number("MaxKeys", query.max_key_count)
        .add_flag("IsTruncated", page.is_truncated);
    add_key(get_root(), "Prefix", query.prefix);
    if (!query.delimiter.empty()) add_key(get_root(), "Delimiter", query.delimiter);
    if (is_url_encoded_) get_root().add_text("EncodingType", "url");
    co_return page;
  }

  [[nodiscard]] XmlElement get_root() const { return reply_.get_root(); }

  void add_key(XmlElement parent, const char* name, std::string_view key) const {
    is_url_encoded_ ? parent.add_text(name, http::encode_path(key)) : parent.add_text(name, key);
  }

  [[nodiscard]] http::ServerResponse make_response(const ListPage& page) const {
    const bool has_versions = context_.request.action == Action::list_versions;
    const bool has_owners = context_.request.get_parameter("fetch-owner") == "true";
    for (const auto& [key, info] : page.objects) {
      XmlElement element = get_root().add_element(has_versions ? "Version" : "Contents");
      add_key(element, "Key", key);
      element.add_time("LastModified", info.last_modified)
          .add_text("ETag", info.etag)
          .add_number("Size", info.size)
          .add_text("StorageClass", "STANDARD");
      if (has_owners) element.add_element("Owner").add_text("ID", context_.request.access_key);
      if (has_versions) element.add_text("VersionId", "null").add_flag("IsLatest", true);
    }
    for (const std::string& prefix : page.common_prefixes) {
      add_key(get_root().add_element("CommonPrefixes"), "Prefix", prefix);
    }
    return reply_.make_response();
  }

 private:
  RequestContext context_;
  XmlReply reply_;
  bool is_url_encoded_ = context_.request.get_parameter("encoding-type") == "url";
};

struct MarkerNames {
  const char* root;
  const char* parameter;
  const char* marker;
  const char* next_marker;
};

Task<Response> list_from_marker(RequestContext context, MarkerNames names) {
  const std::string marker = context.request.get_parameter(names.parameter);
  Listing listing(context, names.root);
  CO_ASSIGN_OR_RETURN(const ListPage page, co_await listing.read_page(marker));
  listing.add_key(listing.get_root(), names.marker, marker);
  if (page.is_truncated)
    listing.add_key(listing.get_root(), names.next_marker, page.next_start_after);
  if (page.is_truncated && context.request.action == Action::list_versions) {
    listing.get_root().add_text("NextVersionIdMarker", "null");
  }
  co_return listing.make_response(page);
}

Reply<std::string> decode_token(std::string_view token) {
  std::string key;
  if (absl::ConsumePrefix(&token, kTokenPrefix) && absl::WebSafeBase64Unescape(token, &key))
    return key;
  return make_error(ErrorCode::invalid_argument, "continuation-token is malformed");
}

Task<Response> list_from_token(RequestContext context) {
  const std::optional<std::string_view> token =
      context.request.target.find_parameter("continuation-token");
  std::string start_after = context.request.get_parameter("start-after");
  Listing listing(context, "ListBucketResult");
  if (!start_after.empty()) listing.add_key(listing.get_root(), "StartAfter", start_after);
  if (token) listing.get_root().add_text("ContinuationToken", *token);
  if (token && !token->empty()) {
    CO_ASSIGN_OR_RETURN(start_after, decode_token(*token));
  }
  CO_ASSIGN_OR_RETURN(const ListPage page, co_await listing.read_page(start_after));
  listing.get_root().add_number("KeyCount", page.objects.size() + page.common_prefixes.size());
  if (page.is_truncated) {
    listing.get_root().add_text(
        "NextContinuationToken",
        std::string(kTokenPrefix) + absl::WebSafeBase64Escape(page.next_start_after));
  }
  co_return listing.make_response(page);
}

}  // namespace

Task<Response> list_objects(RequestContext context) {
  if (context.request.get_parameter("list-type") == "2") return list_from_token(context);
  return list_from_marker(context, {"ListBucketResult", "marker", "Marker", "NextMarker"});
}

Task<Response> list_versions(RequestContext context) {
  return list_from_marker(context,
                          {"ListVersionsResult", "key-marker", "KeyMarker", "NextKeyMarker"});
}

}  // namespace blobpool::s3
