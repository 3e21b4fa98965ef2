#include "gateway/object_mapping.h"

#include "base/hashing.h"

namespace blobpool::gateway {
namespace {

Task<Result<std::shared_ptr<StoredFile>>> resolve_object_key(Member& member, s3::ObjectName name,
                                                             bool needs_reader,
                                                             ReadOptions options) {
  CO_ASSIGN_OR_RETURN(std::optional<PartInfo> part,
                      co_await find_part_if_present(member, name.bucket, name.key));
  if (part && (part->is_conflicted || !options.origin.empty())) {
    CO_ASSIGN_OR_RETURN(part, co_await member.find_part(name.bucket, name.key, options));
  }
  if (!part || !s3::is_object_part(*part)) co_return nullptr;
  const auto file = std::make_shared<StoredFile>();
  if (needs_reader) {
    auto reader = co_await member.open_part(name.bucket, name.key, options);
    // The key may have become that of a part's file.
    if (has_error(reader, ErrorCode::not_found)) co_return nullptr;
    CO_ASSIGN_OR_RETURN(file->reader, std::move(reader));
  }
  file->table = name.bucket;
  file->part = needs_reader ? file->reader->get_info() : *part;
  file->path = kObjectPath;
  if (!s3::is_object_part(file->part)) co_return nullptr;
  CO_ASSIGN_OR_RETURN(file->info, s3::describe_object(file->part));
  co_return file;
}

}  // namespace

Task<Result<std::shared_ptr<StoredFile>>> resolve_file_key(Member& member, s3::ObjectName name,
                                                           ReadOptions options) {
  const std::string& key = name.key;
  for (std::size_t slash = key.find('/'); slash != std::string::npos;
       slash = key.find('/', slash + 1)) {
    CO_ASSIGN_OR_RETURN(const auto part,
                        co_await find_part_if_present(member, name.bucket, key.substr(0, slash)));
    if (!part || s3::is_object_part(*part)) continue;
    const auto reader = co_await member.open_part(name.bucket, part->name, options);
    if (has_error(reader, ErrorCode::not_found)) continue;
    CO_RETURN_IF_ERROR(reader);
    const Result<FileInfo> found = (*reader)->find_file(key.substr(slash + 1));
    if (!found) continue;
    const auto file = std::make_shared<StoredFile>();
    file->table = name.bucket;
    file->part = (*reader)->get_info();
    file->path = found->path;
    file->info = describe_file(file->part, *found);
    file->reader = *reader;
    co_return file;
  }
  co_return nullptr;
}

s3::ObjectInfo describe_file(const PartInfo& part, const FileInfo& file) {
  const Hash hash = compute_hash(std::string(part.content_hash.get_view()) + file.path);
  return {file.size, s3::make_opaque_etag(hash), part.modified_at};
}

Task<Result<std::optional<PartInfo>>> find_part_if_present(Member& member, std::string table,
                                                           std::string part) {
  auto parts = co_await member.list_parts(std::move(table), {.prefix = part, .limit = 1});
  if (has_error(parts, ErrorCode::invalid_argument)) co_return std::nullopt;
  if (!parts) co_return std::unexpected(parts.error());
  if (parts->empty() || parts->front().name != part) co_return std::nullopt;
  co_return std::move(parts->front());
}

Task<Result<std::shared_ptr<StoredFile>>> resolve_key(Member& member, s3::ObjectName name,
                                                      bool needs_reader, ReadOptions options) {
  CO_ASSIGN_OR_RETURN(auto object,
                      co_await resolve_object_key(member, name, needs_reader, options));
  if (object) co_return object;
  CO_ASSIGN_OR_RETURN(auto file, co_await resolve_file_key(member, name, options));
  if (file || !name.key.contains('/')) co_return file;
  // The mount may have split the part into objects since the first lookup.
  co_return co_await resolve_object_key(member, std::move(name), needs_reader, std::move(options));
}

Task<Status> check_same_part(Member& member, const StoredFile& file) {
  const std::string& part = file.part.name;
  const std::string key = s3::is_object_part(file.part) ? part : part + '/' + file.path;
  CO_ASSIGN_OR_RETURN(const auto current,
                      co_await resolve_key(member, {file.table, key}, /*needs_reader=*/false));
  if (!current ||
      (current->part.name == part && current->part.modified_at == file.part.modified_at))
    co_return Status();
  co_return make_error(ErrorCode::overloaded, "key={} has moved to part={} during the request", key,
                       current->part.name);
}

}  // namespace blobpool::gateway
