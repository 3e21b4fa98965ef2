#pragma once

#include "s3/server/service.h"
#include "s3/server/xml_reply.h"

// One function per Action. Internal to Service.

namespace blobpool::s3 {

struct RequestContext {
  Request& request;
  Backend& backend;
  MultipartUploads& uploads;
  EtagMode etag_mode;
};

using Response = Reply<http::ServerResponse>;

// bucket_handlers.cc
Task<Response> list_buckets(RequestContext context);
Task<Response> head_bucket(RequestContext context);
Task<Response> get_location(RequestContext context);
Task<Response> create_bucket(RequestContext context);
Task<Response> delete_bucket(RequestContext context);
Task<Response> get_configuration(RequestContext context);
Task<Response> put_configuration(RequestContext context);
Task<Response> delete_configuration(RequestContext context);

// list_handlers.cc
Task<Response> list_objects(RequestContext context);
Task<Response> list_versions(RequestContext context);

// read_handlers.cc. get_object also serves HEAD.
Task<Response> get_object(RequestContext context);
Task<Response> get_tagging(RequestContext context);
/// Opens the object that x-amz-copy-source names, and evaluates the conditions on it.
Task<Reply<OpenObject>> open_copy_source(RequestContext context);

// write_handlers.cc
Task<Response> put_object(RequestContext context);
Task<Response> copy_object(RequestContext context);
Task<Response> delete_object(RequestContext context);
Task<Response> delete_objects(RequestContext context);
/// Stages `payload`. The result's metadata holds the verified checksums.
Task<Reply<OpenObject>> stage_payload(RequestContext context, Payload& payload);
/// Commits the request's key under the request's condition.
Task<Reply<WallTime>> commit_write(RequestContext context, std::vector<ContentPointer> pieces,
                                   ObjectInfo info);
http::ServerResponse make_upload_response(const ObjectInfo& info);
http::ServerResponse make_copy_response(const char* root_name, std::string_view etag, WallTime time,
                                        const Metadata& metadata);

// multipart_handlers.cc
Task<Response> create_upload(RequestContext context);
Task<Response> upload_part(RequestContext context);
Task<Response> copy_part(RequestContext context);
Task<Response> complete_upload(RequestContext context);
Task<Response> abort_upload(RequestContext context);
Task<Response> list_parts(RequestContext context);
Task<Response> list_uploads(RequestContext context);

}  // namespace blobpool::s3
