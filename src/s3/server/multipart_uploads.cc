#include "s3/server/multipart_uploads.h"

#include "base/clock.h"
#include "base/random.h"

namespace blobpool::s3 {

Reply<std::string> MultipartUploads::create_upload(const ObjectName& name, Metadata metadata,
                                                   ChecksumScheme checksum_scheme) {
  const WallTime now = get_system_wall_time();
  std::string id = fmt::format("{:016x}{:016x}", now.time_since_epoch().count(),
                               SystemRandomGenerator().generate_bits());
  const std::scoped_lock lock(mutex_);
  remove_idle_uploads();
  if (uploads_.size() >= kMaxUploadCount) {
    return make_error(ErrorCode::overloaded, "{} multipart uploads are unfinished",
                      uploads_.size());
  }
  uploads_[{name, id}] = {name,           id, std::move(metadata), std::move(checksum_scheme), now,
                          get_boot_time()};
  return id;
}

Reply<ChecksumScheme> MultipartUploads::get_checksum_scheme(const ObjectName& name,
                                                            const std::string& id) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const MultipartUpload* upload, find_upload(name, id));
  return upload->checksum_scheme;
}

Reply<MultipartUpload> MultipartUploads::get_upload(const ObjectName& name, const std::string& id) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const MultipartUpload* upload, find_upload(name, id));
  return *upload;
}

Reply<> MultipartUploads::put_part(const ObjectName& name, const std::string& id,
                                   std::uint32_t number, OpenObject part) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(MultipartUpload * upload, find_upload(name, id));
  upload->parts.insert_or_assign(number, std::move(part));
  return {};
}

Reply<> MultipartUploads::remove_upload(const ObjectName& name, const std::string& id) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const MultipartUpload* upload, find_upload(name, id));
  if (upload->running_completion_count > 0) {
    return make_error(ErrorCode::overloaded, "upload_id={} is being completed", id);
  }
  uploads_.erase({name, id});
  return {};
}

Reply<MultipartUpload> MultipartUploads::begin_completion(const ObjectName& name,
                                                          const std::string& id) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(MultipartUpload * upload, find_upload(name, id));
  ++upload->running_completion_count;
  return *upload;
}

void MultipartUploads::end_completion(const ObjectName& name, const std::string& id) {
  const std::scoped_lock lock(mutex_);
  if (const auto upload = find_upload(name, id)) --(*upload)->running_completion_count;
}

void MultipartUploads::record_completion(const ObjectName& name, const std::string& id,
                                         std::string etag) {
  const std::scoped_lock lock(mutex_);
  uploads_.erase({name, id});
  if (completed_etags_.size() == kMaxUploadCount) completed_etags_.erase(completed_etags_.begin());
  completed_etags_[{id, name}] = std::move(etag);
}

std::optional<std::string> MultipartUploads::find_completion(const ObjectName& name,
                                                             const std::string& id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = completed_etags_.find({id, name});
  return entry == completed_etags_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<MultipartUpload> MultipartUploads::list_uploads(const ObjectName& prefix) {
  const std::scoped_lock lock(mutex_);
  std::vector<MultipartUpload> uploads;
  for (auto entry = uploads_.lower_bound({prefix, ""}); entry != uploads_.end(); ++entry) {
    const MultipartUpload& upload = entry->second;
    if (upload.name.bucket != prefix.bucket || !upload.name.key.starts_with(prefix.key)) break;
    uploads.push_back(
        {.name = upload.name, .id = upload.id, .creation_time = upload.creation_time});
  }
  return uploads;
}

bool MultipartUploads::has_upload_used_since(TimePoint time) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(uploads_,
                             [&](const auto& entry) { return entry.second.last_use_time >= time; });
}

void MultipartUploads::record_key_change(const ObjectName& name) {
  const std::scoped_lock lock(mutex_);
  if (uploads_.empty()) return;
  remove_idle_uploads();
  for (auto entry = uploads_.lower_bound({name, ""});
       entry != uploads_.end() && entry->second.name == name; ++entry) {
    entry->second.has_key_changed = true;
  }
}

Reply<MultipartUpload*> MultipartUploads::find_upload(const ObjectName& name,
                                                      const std::string& id) {
  const auto entry = uploads_.find({name, id});
  if (entry == uploads_.end()) {
    return make_service_error(404, "NoSuchUpload", "upload_id={} does not exist", id);
  }
  entry->second.last_use_time = get_boot_time();
  return &entry->second;
}

void MultipartUploads::remove_idle_uploads() {
  const TimePoint now = get_boot_time();
  if (now < next_expiry_check_) return;
  next_expiry_check_ = now + 1min;
  std::erase_if(uploads_,
                [&](const auto& entry) { return entry.second.last_use_time + kMaxIdleTime < now; });
}

}  // namespace blobpool::s3
