#include "gateway/object_mapping.h"

#include "base/hashing.h"

namespace blobpool::gateway {
namespace {

// An attempt fails only if a commit changes the part between two consecutive lookups.
constexpr int kMaxAttemptCount = 8;

using FileLookup = Result<std::shared_ptr<StoredFile>>;

Task<Result<std::optional<PartInfo>>> find_listed_part(const PartListing& listing,
                                                       std::string part) {
  CO_ASSIGN_OR_RETURN(auto parts, co_await listing.list_range({.prefix = part, .limit = 1}));
  if (parts.empty() || parts.front().name != part) co_return std::nullopt;
  co_return std::move(parts.front());
}

/// Resolves a key in the state of one listing. Each function fails with `not_found` if a part has
/// changed since, and returns null if the key is absent.
class KeyResolver {
 public:
  KeyResolver(Member& member, const s3::ObjectName& name, const ReadOptions& options)
      : member_(member), name_(name), options_(options) {}

  Task<FileLookup> resolve_key(bool needs_reader) {
    const auto listing = co_await member_.open_listing(name_.bucket, {});
    if (has_error(listing, ErrorCode::invalid_argument)) co_return nullptr;
    CO_RETURN_IF_ERROR(listing);
    const std::string& key = name_.key;
    CO_ASSIGN_OR_RETURN(std::optional<PartInfo> part, co_await find_listed_part(**listing, key));
    if (part && (part->is_conflicted || !options_.origin.empty())) {
      const Result<PartInfo> selected = co_await member_.find_part(name_.bucket, key, options_);
      if (is_absent_in_origin(selected)) co_return nullptr;
      CO_ASSIGN_OR_RETURN(part, auto(selected));
    }
    if (part && s3::is_object_part(*part)) co_return co_await open_object(*part, needs_reader);
    for (std::size_t size = key.find('/'); size != std::string::npos;
         size = key.find('/', size + 1)) {
      CO_ASSIGN_OR_RETURN(part, co_await find_listed_part(**listing, key.substr(0, size)));
      if (!part || s3::is_object_part(*part)) continue;
      CO_ASSIGN_OR_RETURN(auto file, co_await open_part_file(*part));
      if (file) co_return file;
    }
    co_return nullptr;
  }

 private:
  [[nodiscard]] bool is_absent_in_origin(const auto& result) const {
    return !options_.origin.empty() && has_error(result, ErrorCode::not_found);
  }

  // An object hides every file, so a newer version of it is a valid result too.
  Task<FileLookup> open_object(PartInfo part, bool needs_reader) {
    const auto file = std::make_shared<StoredFile>();
    if (needs_reader) {
      CO_ASSIGN_OR_RETURN(file->reader,
                          co_await member_.open_part(name_.bucket, part.name, options_));
      part = file->reader->get_info();
      if (!s3::is_object_part(part))
        co_return make_error(ErrorCode::not_found, "part={} was replaced", part.name);
    }
    CO_ASSIGN_OR_RETURN(file->info, s3::describe_object(part));
    file->table = name_.bucket;
    file->part = std::move(part);
    file->path = kObjectPath;
    co_return file;
  }

  Task<FileLookup> open_part_file(PartInfo part) {
    const auto reader = co_await member_.open_part(name_.bucket, part.name, options_);
    if (is_absent_in_origin(reader)) co_return nullptr;
    CO_RETURN_IF_ERROR(reader);
    const PartInfo& opened = (*reader)->get_info();
    if (options_.origin.empty() && opened.content_hash != part.content_hash)
      co_return make_error(ErrorCode::not_found, "part={} was replaced", part.name);
    const Result<FileInfo> found = (*reader)->find_file(name_.key.substr(part.name.size() + 1));
    if (!found) co_return nullptr;
    const auto file = std::make_shared<StoredFile>();
    file->table = name_.bucket;
    file->part = opened;
    file->path = found->path;
    file->info = describe_file(opened, *found);
    file->reader = *reader;
    co_return file;
  }

  Member& member_;
  const s3::ObjectName& name_;
  const ReadOptions& options_;
};

}  // namespace

s3::ObjectInfo describe_file(const PartInfo& part, const FileInfo& file) {
  const Hash hash = compute_hash(std::string(part.content_hash.get_view()) + file.path);
  return {file.size, s3::make_opaque_etag(hash), part.modified_at};
}

Task<Result<std::shared_ptr<StoredFile>>> resolve_key(Member& member, s3::ObjectName name,
                                                      bool needs_reader, ReadOptions options) {
  KeyResolver resolver(member, name, options);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    FileLookup file = co_await resolver.resolve_key(needs_reader);
    if (!has_error(file, ErrorCode::not_found)) co_return file;
  }
  co_return make_error(ErrorCode::overloaded, "key={} changed during each of {} lookups", name.key,
                       kMaxAttemptCount);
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
