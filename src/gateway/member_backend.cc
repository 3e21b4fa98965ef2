#include "gateway/member_backend.h"

#include "base/await_all.h"
#include "gateway/key_lister.h"

namespace blobpool::gateway {

using s3::Action;
using s3::Reply;

Task<Reply<std::vector<s3::BucketInfo>>> MemberBackend::list_buckets() {
  CO_ASSIGN_OR_RETURN(const std::vector<TableInfo> tables, co_await member_.list_tables({}));
  std::set<std::string> names = empty_buckets_.get_names();
  for (const TableInfo& table : tables) names.insert(table.name);
  std::vector<s3::BucketInfo> buckets;
  buckets.reserve(names.size());
  for (const std::string& name : names) buckets.push_back({name, kUnknownTime});
  co_return buckets;
}

// As in the HTTP API, a table needs no creation, and an unknown one is empty. So only the requests
// that ask about the bucket itself can find it absent.
Task<Reply<>> MemberBackend::check_bucket(const std::string& bucket) {
  const bool is_bucket_request =
      request_.action == Action::head_bucket || request_.action == Action::get_location ||
      request_.action == Action::create_bucket || request_.action == Action::delete_bucket;
  if (!is_bucket_request || empty_buckets_.has_bucket(bucket)) co_return Reply<>();
  CO_ASSIGN_OR_RETURN(const bool is_present, co_await has_parts(bucket));
  if (!is_present) co_return s3::make_no_such_bucket_error(bucket);
  co_return Reply<>();
}

Task<Reply<>> MemberBackend::create_bucket(const std::string& bucket) {
  CO_RETURN_IF_ERROR(co_await has_parts(bucket));  // Validates the name.
  empty_buckets_.add_bucket(bucket);
  co_return Reply<>();
}

Task<Reply<>> MemberBackend::delete_bucket(const std::string& bucket) {
  CO_RETURN_IF_ERROR(co_await commit_mount_changes_({{bucket, ""}}));
  CO_ASSIGN_OR_RETURN(const bool is_in_use, co_await has_parts(bucket));
  if (is_in_use) co_return s3::make_bucket_not_empty_error(bucket);
  empty_buckets_.remove_bucket(bucket);
  co_return Reply<>();
}

Task<Reply<std::string>> MemberBackend::get_configuration(const std::string& /*bucket*/,
                                                          const std::string& /*name*/) {
  co_return "";
}

Task<Reply<>> MemberBackend::set_configuration(const std::string& /*bucket*/,
                                               const std::string& name, const std::string& xml) {
  if (xml.empty()) co_return Reply<>();
  co_return s3::make_service_error(501, "NotImplemented", "the gateway does not support {}", name);
}

Task<Reply<s3::ListPage>> MemberBackend::list_objects(const std::string& bucket,
                                                      const s3::ListQuery& query) {
  CO_ASSIGN_OR_RETURN(s3::ListPage page, co_await list_keys(member_, bucket, query));
  co_return page;
}

Task<Reply<s3::OpenObject>> MemberBackend::open_object(const s3::ObjectName& name) {
  if (s3::is_write(request_.action))
    CO_RETURN_IF_ERROR(co_await commit_mount_changes_({{name.bucket, name.key}}));
  const bool needs_reader =
      request_.action == Action::get_object || request_.action == Action::copy_part;
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<StoredFile> file,
                      co_await resolve_key(member_, name, needs_reader, request_.read_options));
  if (!file) co_return make_error(ErrorCode::not_found, "key={} does not exist", name.key);
  co_return s3::OpenObject{file->info, file};
}

// The first bytes are read before the header is sent, so that an outage is still a 503.
Task<Reply<http::Body>> MemberBackend::read_object(const s3::OpenObject& object, ByteRange range) {
  const auto& file = dynamic_cast<const StoredFile&>(*object.content);
  http::Body body;
  CO_ASSIGN_OR_RETURN(auto stream, file.reader->read_file(file.path, range));
  Result<Bytes> first_bytes = co_await stream->read_next();
  if (has_error(first_bytes, ErrorCode::not_found)) {
    // This version has been collected, but the key may have a newer one.
    co_return make_error(ErrorCode::overloaded, "part={} changed during the read", file.part.name);
  }
  CO_ASSIGN_OR_RETURN(body.bytes, std::move(first_bytes));
  // Also at its end, the stream accounts for the memory of its last bytes.
  body.stream = std::move(stream);
  co_return body;
}

Task<Reply<s3::ContentPointer>> MemberBackend::stage_content(ByteSource& source) {
  return request_.writer.stage_content(source);
}

Task<Reply<WallTime>> MemberBackend::commit_object(const s3::ObjectWrite& write) {
  CO_RETURN_IF_ERROR(co_await commit_mount_changes_({{write.name.bucket, write.name.key}}));
  const Reply<WallTime> time = co_await request_.writer.put_object(write, request_.tickets.at(0));
  const auto* source = dynamic_cast<const StoredFile*>(write.pieces.front().get());
  if (!time && (time.error().status == 404 || time.error().status == 409) && source != nullptr)
    CO_RETURN_IF_ERROR(co_await check_same_part(member_, *source));
  co_return time;
}

// Each key is its own transaction, so that it fails alone. They share the member's group commit.
Task<Reply<std::vector<Reply<>>>> MemberBackend::delete_objects(
    const std::string& bucket, const std::vector<s3::KeyDelete>& keys) {
  std::vector<std::pair<std::string, std::string>> names;
  names.reserve(keys.size());
  for (const s3::KeyDelete& entry : keys) names.emplace_back(bucket, entry.key);
  CO_RETURN_IF_ERROR(co_await commit_mount_changes_(std::move(names)));
  CO_ASSIGN_OR_RETURN(const bool is_present, co_await has_parts(bucket));
  if (is_present) empty_buckets_.add_bucket(bucket);
  std::vector<Task<Reply<>>> deletes;
  deletes.reserve(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    deletes.push_back(request_.writer.delete_object(
        {bucket, keys[index].key}, keys[index].condition, request_.tickets.at(index)));
  }
  const std::vector<Reply<>> outcomes = co_await await_all(std::move(deletes));
  // Clients retry a 503, but not an error inside a 200.
  for (const Reply<>& outcome : outcomes) {
    if (!outcome && outcome.error().status == 503) co_return std::unexpected(outcome.error());
  }
  co_return outcomes;
}

Task<Result<bool>> MemberBackend::has_parts(const std::string& table) {
  CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts,
                      co_await member_.list_parts(table, {.limit = 1}));
  co_return !parts.empty();
}

}  // namespace blobpool::gateway
