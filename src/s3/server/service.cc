#include "s3/server/service.h"

#include "s3/server/handlers.h"

namespace blobpool::s3 {
namespace {

using Handler = Task<Response> (*)(RequestContext);

constexpr auto kHandlers = std::to_array<std::pair<Action, Handler>>({
    {Action::get_object, get_object},
    {Action::head_object, get_object},
    {Action::get_tagging, get_tagging},
    {Action::put_object, put_object},
    {Action::copy_object, copy_object},
    {Action::delete_object, delete_object},
    {Action::delete_objects, delete_objects},
    {Action::list_objects, list_objects},
    {Action::list_versions, list_versions},
    {Action::create_upload, create_upload},
    {Action::upload_part, upload_part},
    {Action::copy_part, copy_part},
    {Action::complete_upload, complete_upload},
    {Action::abort_upload, abort_upload},
    {Action::list_parts, list_parts},
    {Action::list_uploads, list_uploads},
    {Action::list_buckets, list_buckets},
    {Action::head_bucket, head_bucket},
    {Action::get_location, get_location},
    {Action::create_bucket, create_bucket},
    {Action::delete_bucket, delete_bucket},
    {Action::get_configuration, get_configuration},
    {Action::put_configuration, put_configuration},
    {Action::delete_configuration, delete_configuration},
});
static_assert(kHandlers.size() == std::to_underlying(Action::abort_upload) + 1);

}  // namespace

Task<Response> Service::execute_request(Request& request, Backend& backend) {
  if (request.action != Action::list_buckets && request.action != Action::create_bucket) {
    CO_RETURN_IF_ERROR(co_await backend.check_bucket(request.name.bucket));
  }
  const Handler handler =
      std::ranges::find(kHandlers, request.action, &std::pair<Action, Handler>::first)->second;
  Response response = co_await handler({request, backend, uploads_, etag_mode_});
  // The backend checks the conditions of a write, If-None-Match first.
  if (!response && response.error().status == 412 && response.error().condition.empty()) {
    response.error().condition =
        request.headers.find("If-None-Match") ? "If-None-Match" : "If-Match";
  }
  co_return response;
}

}  // namespace blobpool::s3
