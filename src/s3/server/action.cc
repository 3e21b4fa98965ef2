#include "s3/server/action.h"

#include <absl/strings/match.h>

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>

namespace blobpool::s3 {
namespace {

enum class Scope : std::uint8_t { service, bucket, object };

struct Route {
  Scope scope;
  std::string_view method;
  /// The query parameter that selects the operation.
  std::string_view subresource;
  Action action;
};

constexpr auto kRoutes = std::to_array<Route>({
    {Scope::object, "GET", "", Action::get_object},
    {Scope::object, "PUT", "", Action::put_object},
    {Scope::object, "HEAD", "", Action::head_object},
    {Scope::object, "GET", "partNumber", Action::get_object},
    {Scope::object, "HEAD", "partNumber", Action::head_object},
    {Scope::object, "GET", "tagging", Action::get_tagging},
    {Scope::object, "DELETE", "", Action::delete_object},
    {Scope::object, "POST", "uploads", Action::create_upload},
    {Scope::object, "PUT", "uploadId", Action::upload_part},
    {Scope::object, "GET", "uploadId", Action::list_parts},
    {Scope::object, "POST", "uploadId", Action::complete_upload},
    {Scope::object, "DELETE", "uploadId", Action::abort_upload},
    {Scope::bucket, "GET", "", Action::list_objects},
    {Scope::bucket, "PUT", "", Action::create_bucket},
    {Scope::bucket, "HEAD", "", Action::head_bucket},
    {Scope::bucket, "DELETE", "", Action::delete_bucket},
    {Scope::bucket, "POST", "delete", Action::delete_objects},
    {Scope::bucket, "GET", "location", Action::get_location},
    {Scope::bucket, "GET", "uploads", Action::list_uploads},
    {Scope::bucket, "GET", "versions", Action::list_versions},
    {Scope::bucket, "GET", "lifecycle", Action::get_configuration},
    {Scope::bucket, "PUT", "lifecycle", Action::put_configuration},
    {Scope::bucket, "DELETE", "lifecycle", Action::delete_configuration},
    {Scope::bucket, "GET", "versioning", Action::get_configuration},
    {Scope::bucket, "PUT", "versioning", Action::put_configuration},
    {Scope::service, "GET", "", Action::list_buckets},
});

constexpr auto kArgumentNames = std::to_array<std::string_view>(
    {"continuation-token", "delimiter", "encoding-type", "fetch-owner", "key-marker", "list-type",
     "marker", "max-buckets", "max-keys", "max-parts", "max-uploads", "part-number-marker",
     "origin", "prefix", "start-after", "upload-id-marker", "version-id-marker", "versionId"});

bool is_argument(std::string_view name) {
  return name.empty() || absl::StartsWithIgnoreCase(name, "x-") || name.starts_with("response-") ||
         std::ranges::contains(kArgumentNames, name);
}

std::string join_subresources(const http::Target& target) {
  std::string subresources;
  for (const auto& [name, value] : target.parameters) {
    if (is_argument(name) || (name == "partNumber" && target.find_parameter("uploadId"))) continue;
    subresources.append(subresources.empty() ? "" : "&").append(name);
  }
  return subresources;
}

}  // namespace

BOOST_DESCRIBE_ENUM(Action, list_buckets, head_bucket, get_location, get_configuration,
                    list_objects, list_versions, list_uploads, list_parts, get_object, head_object,
                    get_tagging, create_bucket, delete_bucket, put_configuration,
                    delete_configuration, put_object, copy_object, delete_object, delete_objects,
                    create_upload, upload_part, copy_part, complete_upload, abort_upload)

std::string_view get_action_name(Action action) {
  return boost::describe::enum_to_string(action, "unknown");
}

Reply<Action> find_action(std::string_view method, const http::Headers& headers,
                          const http::Target& target, const ObjectName& name) {
  Scope scope = name.bucket.empty() ? Scope::service : Scope::bucket;
  if (!name.key.empty()) scope = Scope::object;
  const std::string subresource = join_subresources(target);
  for (const Route& route : kRoutes) {
    if (route.scope != scope || route.method != method || route.subresource != subresource) {
      continue;
    }
    if (!has_content_payload(route.action) || !headers.find("x-amz-copy-source")) {
      return route.action;
    }
    return route.action == Action::put_object ? Action::copy_object : Action::copy_part;
  }
  return make_service_error(501, "NotImplemented",
                            "method={} with subresource={:?} is not supported", method,
                            subresource);
}

}  // namespace blobpool::s3
