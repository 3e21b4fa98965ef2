#include "emulator/bucket.h"

#include <mutex>

namespace blobpool::emulator {

Result<std::shared_ptr<const StoredObject>> Bucket::put_object(
    const std::string& key, StoredObject object, const s3::WriteCondition& condition) {
  const auto stored = std::make_shared<StoredObject>(std::move(object));
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(evaluate_condition(key, condition));
  stored->info.last_modified = std::chrono::floor<std::chrono::seconds>(clock_());
  objects_[key] = stored;
  return stored;
}

Result<bool> Bucket::delete_object(const std::string& key, const s3::WriteCondition& condition) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(evaluate_condition(key, condition));
  return objects_.erase(key) > 0;
}

std::shared_ptr<const StoredObject> Bucket::find_object(std::string_view key) const {
  const std::shared_lock lock(mutex_);
  const auto entry = objects_.find(key);
  return entry == objects_.end() ? nullptr : entry->second;
}

s3::ListPage Bucket::list_objects(s3::ListQuery query) const {
  s3::ListPageBuilder builder(std::move(query));
  const std::shared_lock lock(mutex_);
  while (true) {
    const auto entry = objects_.lower_bound(builder.get_lower_bound());
    if (entry == objects_.end() || !builder.add_key(entry->first, entry->second->info)) break;
  }
  return builder.finish();
}

BucketUsage Bucket::get_usage(std::string_view key_prefix) const {
  const std::shared_lock lock(mutex_);
  BucketUsage usage;
  for (auto entry = objects_.lower_bound(key_prefix);
       entry != objects_.end() && entry->first.starts_with(key_prefix); ++entry) {
    ++usage.object_count;
    usage.stored_bytes += entry->second->info.size;
  }
  return usage;
}

Status Bucket::evaluate_condition(std::string_view key, const s3::WriteCondition& condition) const {
  if (options_.is_ignoring_conditions || !condition.is_present()) return {};
  const auto entry = objects_.find(key);
  return condition.evaluate(entry == objects_.end() ? nullptr : &entry->second->info);
}

}  // namespace blobpool::emulator
