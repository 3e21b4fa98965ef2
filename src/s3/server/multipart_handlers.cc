#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include "base/clock.h"
#include "http/body_source.h"
#include "http/fields.h"
#include "s3/server/handlers.h"
#include "s3/server/multipart_checksums.h"
#include "s3/server/object_headers.h"
#include "s3/server/part_layout.h"

namespace blobpool::s3 {
namespace {

// Amazon S3's limit.
constexpr std::uint64_t kMinPartSize = 5 * kMiB;

std::string get_upload_id(const Request& request) { return request.get_parameter("uploadId"); }

/// Keeps the checksum of the upload's algorithm, and those that `headers` announce.
Metadata select_reported_checksums(Metadata checksums, const ChecksumScheme& scheme,
                                   const http::Headers& headers = {}) {
  std::erase_if(checksums, [&](const Metadata::value_type& field) {
    return field.first != make_checksum_header(scheme.algorithm) && !headers.find(field.first) &&
           headers.find("x-amz-trailer") != field.first;
  });
  return checksums;
}

/// Makes `payload` the request's part, and returns what the reply says of it.
Task<Reply<ObjectInfo>> store_part(RequestContext context, Payload& payload) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(const std::uint32_t number, request.parse_part_number());
  CO_ASSIGN_OR_RETURN(const ChecksumScheme scheme,
                      context.uploads.get_checksum_scheme(request.name, get_upload_id(request)));
  enable_part_checksums(scheme, payload);
  CO_ASSIGN_OR_RETURN(OpenObject part, co_await stage_payload(context, payload));
  CO_RETURN_IF_ERROR(context.uploads.put_part(request.name, get_upload_id(request), number, part));
  part.info.metadata = select_reported_checksums(part.info.metadata, scheme, request.headers);
  co_return part.info;
}

Reply<ByteRange> parse_copy_range(const http::Headers& headers, std::uint64_t size) {
  const std::optional<std::string_view> header = headers.find("x-amz-copy-source-range");
  if (!header) return ByteRange{0, size};
  const http::RangeRequest range = http::parse_range(*header).value_or(http::RangeRequest());
  if (!range.first || !range.last || *range.first > *range.last) {
    return make_error(ErrorCode::invalid_argument,
                      "x-amz-copy-source-range={} is not bytes=FIRST-LAST", *header);
  }
  if (*range.last >= size) {
    return make_service_error(400, "InvalidRange", "x-amz-copy-source-range={}, source_size={}",
                              *header, size);
  }
  return ByteRange{*range.first, *range.last - *range.first + 1};
}

Reply<std::vector<OpenObject>> select_parts(const Request& request, const MultipartUpload& upload) {
  ASSIGN_OR_RETURN(const pugi::xml_document document,
                   request.parse_document("CompleteMultipartUpload"));
  std::vector<OpenObject> parts;
  std::uint32_t previous_number = 0;
  for (const pugi::xml_node element : document.document_element().children("Part")) {
    const std::uint32_t number = element.child("PartNumber").text().as_uint();
    const auto entry = upload.parts.find(number);
    if (entry == upload.parts.end() ||
        !are_etags_equal(entry->second.info.etag, element.child_value("ETag")) ||
        !matches_part_checksums(element, entry->second.info)) {
      return make_service_error(400, "InvalidPart",
                                "part_number={} is absent or has another ETag or checksum", number);
    }
    if (number <= std::exchange(previous_number, number)) {
      return make_service_error(400, "InvalidPartOrder", "part_number={} is out of order", number);
    }
    if (!parts.empty() && parts.back().info.size < kMinPartSize) {
      return make_service_error(400, "EntityTooSmall",
                                "the part before part_number={} has fewer than {} bytes", number,
                                kMinPartSize);
    }
    parts.push_back(entry->second);
  }
  if (parts.empty()) return make_service_error(400, "MalformedXML", "the document names no part");
  return parts;
}

/// Returns "" if one of `etags` is not hexadecimal.
std::string combine_etags(const std::vector<std::string>& etags) {
  const std::unique_ptr<Digest> digest = Digest::create("md5");
  for (const std::string_view etag : etags) {
    std::string binary;
    if (!absl::HexStringToBytes(absl::StripSuffix(absl::StripPrefix(etag, "\""), "\""), &binary))
      return "";
    digest->update(binary);
  }
  return fmt::format("\"{}-{}\"", absl::BytesToHexString(digest->finish()), etags.size());
}

// Amazon S3 refuses a conditional completion after any write to the key, even if the condition
// holds.
Task<Reply<>> check_key_unchanged(RequestContext context, const MultipartUpload& upload) {
  const Request& request = context.request;
  if (!upload.has_key_changed || !request.condition.is_present()) co_return Reply<>();
  const Reply<OpenObject> current = co_await context.backend.open_object(request.name);
  if (!current && current.error().status != 404) co_return std::unexpected(current.error());
  CO_RETURN_IF_ERROR(request.condition.evaluate_condition(current ? &current->info : nullptr));
  co_return make_error(ErrorCode::conflict, "key={} changed after the upload was created",
                       request.name.key);
}

XmlElement add_object_name(const XmlReply& reply, const ObjectName& name) {
  return reply.get_root().add_text("Bucket", name.bucket).add_text("Key", name.key);
}

http::ServerResponse make_completion_response(const Request& request, std::string_view etag,
                                              const Metadata& checksums = {}) {
  const XmlReply reply("CompleteMultipartUploadResult");
  add_checksum_elements(reply.get_root(), checksums);
  add_object_name(reply, request.name)
      .add_text("ETag", etag)
      .add_text("Location", http::encode_path(request.target.path));
  return reply.make_response();
}

Task<Response> commit_upload(RequestContext context) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(const MultipartUpload upload,
                      context.uploads.begin_completion(request.name, get_upload_id(request)));
  const absl::Cleanup end_completion = [&] {
    context.uploads.end_completion(request.name, upload.id);
  };
  CO_ASSIGN_OR_RETURN(const std::vector<OpenObject> parts, select_parts(request, upload));
  CO_ASSIGN_OR_RETURN(const Metadata checksums,
                      verify_object_checksum(request.headers, upload.checksum_scheme, parts));
  CO_RETURN_IF_ERROR(co_await check_key_unchanged(context, upload));
  std::vector<std::string> etags;
  for (const OpenObject& part : parts) etags.push_back(part.info.etag);
  // As on Amazon S3, Last-Modified is the time at which the upload began.
  ObjectInfo info{0, combine_etags(etags), upload.creation_time, upload.metadata};
  info.metadata.append_range(checksums);
  add_part_layout(parts, info.metadata);
  std::vector<ContentPointer> pieces;
  for (const OpenObject& part : parts) {
    info.size += part.info.size;
    pieces.push_back(part.content);
  }
  CO_RETURN_IF_ERROR(co_await commit_write(context, std::move(pieces), info));
  context.uploads.record_completion(request.name, upload.id, info.etag);
  co_return make_completion_response(request, info.etag, checksums);
}

/// ClickHouse takes NoSuchUpload for its own earlier success if the key exists, so this fails with
/// another error if the key's object does not consist of the request's parts.
Task<Reply<>> check_no_other_object(RequestContext context) {
  const Request& request = context.request;
  const Reply<OpenObject> current = co_await context.backend.open_object(request.name);
  if (!current && current.error().status == 404) co_return Reply<>();
  CO_RETURN_IF_ERROR(current);
  CO_ASSIGN_OR_RETURN(const pugi::xml_document document,
                      request.parse_document("CompleteMultipartUpload"));
  std::vector<std::string> etags;
  for (const pugi::xml_node element : document.document_element().children("Part"))
    etags.emplace_back(element.child_value("ETag"));
  if (current->info.etag == combine_etags(etags)) co_return Reply<>();
  co_return make_service_error(400, "InvalidPart",
                               "upload_id={} does not exist, and key={} has other content",
                               get_upload_id(request), request.name.key);
}

}  // namespace

Task<Response> create_upload(RequestContext context) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(Metadata metadata, extract_metadata(request.headers));
  CO_ASSIGN_OR_RETURN(const ChecksumScheme scheme, parse_checksum_scheme(request.headers));
  CO_ASSIGN_OR_RETURN(const std::string id,
                      context.uploads.create_upload(request.name, std::move(metadata), scheme));
  const XmlReply reply("InitiateMultipartUploadResult");
  add_object_name(reply, request.name).add_text("UploadId", id);
  http::ServerResponse response = reply.make_response();
  if (!scheme.algorithm.empty()) {
    response.headers.add("x-amz-checksum-algorithm", absl::AsciiStrToUpper(scheme.algorithm));
    response.headers.add("x-amz-checksum-type", scheme.type);
  }
  co_return response;
}

Task<Response> upload_part(RequestContext context) {
  CO_ASSIGN_OR_RETURN(const ObjectInfo part,
                      co_await store_part(context, *context.request.payload));
  co_return make_upload_response(part);
}

Task<Response> copy_part(RequestContext context) {
  CO_ASSIGN_OR_RETURN(const OpenObject source, co_await open_copy_source(context));
  CO_ASSIGN_OR_RETURN(const ByteRange range,
                      parse_copy_range(context.request.headers, source.info.size));
  CO_ASSIGN_OR_RETURN(http::Body body, co_await context.backend.read_object(source, range));
  http::BodySource bytes(std::move(body));
  Payload payload(bytes);
  CO_ASSIGN_OR_RETURN(const ObjectInfo part, co_await store_part(context, payload));
  co_return make_copy_response("CopyPartResult", part.etag, get_system_wall_time(), part.metadata);
}

Task<Response> complete_upload(RequestContext context) {
  const Request& request = context.request;
  Response response = co_await commit_upload(context);
  if (response) co_return response;
  const auto etag = context.uploads.find_completion(request.name, get_upload_id(request));
  if (etag) co_return make_completion_response(request, *etag);
  if (response.error().code == "NoSuchUpload")
    CO_RETURN_IF_ERROR(co_await check_no_other_object(context));
  co_return response;
}

Task<Response> abort_upload(RequestContext context) {
  CO_RETURN_IF_ERROR(
      context.uploads.remove_upload(context.request.name, get_upload_id(context.request)));
  co_return http::ServerResponse{.status = 204};
}

Task<Response> list_parts(RequestContext context) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(const MultipartUpload upload,
                      context.uploads.get_upload(request.name, get_upload_id(request)));
  CO_ASSIGN_OR_RETURN(const std::uint64_t max_count,
                      request.parse_count("max-parts", kMaxListKeyCount, kMaxListKeyCount));
  CO_ASSIGN_OR_RETURN(std::uint64_t marker,
                      request.parse_count("part-number-marker", 0, kMaxPartNumber));
  const XmlReply reply("ListPartsResult");
  XmlElement root = add_object_name(reply, request.name);
  root.add_text("UploadId", upload.id)
      .add_number("PartNumberMarker", marker)
      .add_number("MaxParts", max_count);
  auto entry = upload.parts.upper_bound(marker);
  for (std::uint64_t count = 0; count < max_count && entry != upload.parts.end();
       ++count, ++entry) {
    marker = entry->first;
    XmlElement element = root.add_element("Part");
    add_checksum_elements(
        element, select_reported_checksums(entry->second.info.metadata, upload.checksum_scheme));
    element.add_number("PartNumber", marker)
        .add_text("ETag", entry->second.info.etag)
        .add_number("Size", entry->second.info.size)
        .add_time("LastModified", upload.creation_time);
  }
  root.add_number("NextPartNumberMarker", marker)
      .add_flag("IsTruncated", entry != upload.parts.end());
  co_return reply.make_response();
}

Task<Response> list_uploads(RequestContext context) {
  const Request& request = context.request;
  CO_ASSIGN_OR_RETURN(const std::uint64_t max_count,
                      request.parse_count("max-uploads", kMaxListKeyCount, kMaxListKeyCount));
  const std::string key_marker = request.get_parameter("key-marker");
  const std::string id_marker = request.get_parameter("upload-id-marker");
  const ListQuery query{request.get_parameter("prefix"), request.get_parameter("delimiter")};
  // An entry without an id is a common prefix.
  std::vector<MultipartUpload> entries;
  for (MultipartUpload& entry : context.uploads.list_uploads({request.name.bucket, query.prefix})) {
    std::string& key = entry.name.key;
    if (const std::size_t size = query.find_common_prefix(key).size(); size > 0) {
      key.resize(size);
      entry.id.clear();
      if (!entries.empty() && entries.back().name.key == key) continue;
    }
    if (key > key_marker || (key == key_marker && !id_marker.empty() && entry.id > id_marker)) {
      entries.push_back(std::move(entry));
    }
  }
  const XmlReply reply("ListMultipartUploadsResult");
  XmlElement root = reply.get_root();
  root.add_text("Bucket", request.name.bucket)
      .add_number("MaxUploads", max_count)
      .add_flag("IsTruncated", entries.size() > max_count);
  entries.resize(std::min<std::size_t>(entries.size(), max_count));
  if (!entries.empty()) {
    root.add_text("NextKeyMarker", entries.back().name.key)
        .add_text("NextUploadIdMarker", entries.back().id);
  }
  for (const MultipartUpload& entry : entries) {
    if (entry.id.empty()) {
      root.add_element("CommonPrefixes").add_text("Prefix", entry.name.key);
      continue;
    }
    root.add_element("Upload")
        .add_text("Key", entry.name.key)
        .add_text("UploadId", entry.id)
        .add_time("Initiated", entry.creation_time);
  }
  co_return reply.make_response();
}

}  // namespace blobpool::s3
