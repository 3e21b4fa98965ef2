#include <absl/strings/escaping.h>

#include "base/random.h"
#include "s3/server/handlers.h"
#include "s3/server/multipart_checksums.h"
#include "s3/server/object_headers.h"

namespace blobpool::s3 {
namespace {

// It is shorter than an MD5, so that clients do not compare it with one.
std::string make_random_etag() {
  return fmt::format("\"{:016x}\"", SystemRandomGenerator().generate_bits());
}

Task<Reply<std::vector<Reply<>>>> delete_keys(RequestContext context) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(std::vector<Reply<>> outcomes, co_await context.backend.delete_objects(
                                                         request.name.bucket, request.deletes));
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    if (outcomes[index])
      context.uploads.record_key_change({request.name.bucket, request.deletes[index].key});
  }
  co_return outcomes;
}

}  // namespace

Task<Reply<OpenObject>> stage_payload(RequestContext context, Payload& payload) {
  const bool has_md5_etag = context.etag_mode == EtagMode::md5;
  if (has_md5_etag) payload.enable_md5();
  Reply<ContentPointer> content = co_await context.backend.stage_content(payload);
  if (!content) co_return std::unexpected(payload.get_failure().value_or(content.error()));
  std::string etag = has_md5_etag ? fmt::format("\"{}\"", absl::BytesToHexString(payload.get_md5()))
                                  : make_random_etag();
  co_return OpenObject{{payload.get_size(), std::move(etag), {}, payload.get_checksum_headers()},
                       *std::move(content)};
}

Task<Reply<WallTime>> commit_write(RequestContext context, std::vector<ContentPointer> pieces,
                                   ObjectInfo info) {
  const Request& request = context.request;
  const ObjectWrite write{
      request.name, std::move(pieces), std::move(info), request.condition,
      request.action == Action::complete_upload ? request.get_parameter("uploadId") : ""};
  CO_ASSIGN_OR_RETURN(const WallTime last_modified, co_await context.backend.commit_object(write));
  context.uploads.record_key_change(write.name);
  co_return last_modified;
}

http::ServerResponse make_upload_response(const ObjectInfo& info) {
  http::ServerResponse response{.headers = {{"ETag", info.etag}}};
  for (const auto& [name, value] : info.metadata) response.headers.add(name, value);
  return response;
}

http::ServerResponse make_copy_response(const char* root_name, std::string_view etag, WallTime time,
                                        const Metadata& metadata) {
  const XmlReply reply(root_name);
  add_checksum_elements(reply.get_root().add_time("LastModified", time).add_text("ETag", etag),
                        metadata);
  return reply.make_response();
}

Task<Response> put_object(RequestContext context) {
  CO_ASSIGN_OR_RETURN(const Metadata metadata, extract_metadata(context.request.headers));
  CO_ASSIGN_OR_RETURN(OpenObject staged, co_await stage_payload(context, *context.request.payload));
  http::ServerResponse response = make_upload_response(staged.info);
  std::ranges::copy(metadata, std::back_inserter(staged.info.metadata));
  CO_RETURN_IF_ERROR(co_await commit_write(context, {staged.content}, std::move(staged.info)));
  co_return response;
}

Task<Response> copy_object(RequestContext context) {
  const http::Headers& headers = context.request.headers;
  CO_ASSIGN_OR_RETURN(const OpenObject source, co_await open_copy_source(context));
  ObjectInfo info{
      .size = source.info.size,
      .etag = context.etag_mode == EtagMode::md5 ? source.info.etag : make_random_etag()};
  CO_ASSIGN_OR_RETURN(info.metadata, select_copy_metadata(headers, source.info.metadata));
  CO_ASSIGN_OR_RETURN(const WallTime time, co_await commit_write(context, {source.content}, info));
  co_return make_copy_response("CopyObjectResult", info.etag, time, info.metadata);
}

Task<Response> delete_object(RequestContext context) {
  CO_ASSIGN_OR_RETURN(const std::vector<Reply<>> outcomes, co_await delete_keys(context));
  CO_RETURN_IF_ERROR(outcomes.front());
  co_return http::ServerResponse{.status = 204};
}

Task<Response> delete_objects(RequestContext context) {
  CO_ASSIGN_OR_RETURN(const std::vector<Reply<>> outcomes, co_await delete_keys(context));
  const XmlReply reply("DeleteResult");
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const Reply<>& outcome = outcomes[index];
    if (outcome && context.request.is_quiet_delete) continue;
    XmlElement element = reply.get_root().add_element(outcome ? "Deleted" : "Error");
    element.add_text("Key", context.request.deletes[index].key);
    if (!outcome)
      element.add_text("Code", outcome.error().code).add_text("Message", outcome.error().message);
  }
  co_return reply.make_response();
}

}  // namespace blobpool::s3
