#include "emulator/bucket.h"

#include <ranges>

#include "emulator/request.h"

namespace blobpool::emulator {
namespace {

s3::ObjectInfo make_placeholder_info(std::uint32_t size) { return {size, "\"placeholder\""}; }

BucketUsage sum_usage(const PlaceholderSet::SizeByHash& batch) {
  BucketUsage usage;
  for (const std::uint32_t size : batch | std::views::values) usage += {1, size};
  return usage;
}

}  // namespace

Result<std::shared_ptr<const StoredObject>> Bucket::put_object(const std::string& key,
                                                               StoredObject object,
                                                               const s3::WriteCondition& condition,
                                                               Duration request_age) {
  auto stored = std::make_shared<StoredObject>(std::move(object));
  WallTime& stamp = stored->info.last_modified;
  std::shared_ptr<const StoredObject> replaced;
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(evaluate_condition(key, condition));
  // The clock is truncated too.
  request_age =
      options_.has_arrival_stamps ? std::chrono::floor<WallTime::duration>(request_age) : 0ms;
  stamp = std::chrono::floor<std::chrono::seconds>(
      stamp == WallTime() ? clock_() - request_age + options_.stamp_offset : stamp);
  erase_key(key, replaced);
  objects_.emplace(key, stored);
  usage_by_directory_[get_key_directory(key)] += {1, stored->info.size};
  if (observer_) observer_(key, stored.get());
  return stored;
}

Result<bool> Bucket::delete_object(const std::string& key, const s3::WriteCondition& condition) {
  std::shared_ptr<const StoredObject> erased;
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(evaluate_condition(key, condition));
  if (!erase_key(key, erased)) return false;
  if (observer_) observer_(key, nullptr);
  return true;
}

Status Bucket::add_placeholders(const std::string& directory,
                                std::vector<Placeholder> placeholders) {
  PlaceholderSet::SizeByHash batch = PlaceholderSet::build_batch(std::move(placeholders));
  BucketUsage added = sum_usage(batch);
  const std::scoped_lock lock(mutex_);
  for (auto entry = objects_.lower_bound(directory);
       entry != objects_.end() && entry->first.starts_with(directory); ++entry) {
    const std::optional<Hash> hash =
        Hash::parse_hex(std::string_view(entry->first).substr(directory.size()));
    if (!hash) continue;
    if (const auto node = batch.extract(*hash))
      added = {added.object_count - 1, added.stored_bytes - node.mapped()};
  }
  RETURN_IF_ERROR(placeholders_.merge_batch(directory, batch));
  const BucketUsage skipped = sum_usage(batch);
  usage_by_directory_[directory] +=
      {added.object_count - skipped.object_count, added.stored_bytes - skipped.stored_bytes};
  return {};
}

std::shared_ptr<const StoredObject> Bucket::find_object(std::string_view key) const {
  const std::shared_lock lock(mutex_);
  return look_up_key(key);
}

s3::ListPage Bucket::list_objects(s3::ListQuery query) const {
  s3::ListPageBuilder builder(std::move(query));
  const std::string& lower_bound = builder.get_lower_bound();
  const std::shared_lock lock(mutex_);
  auto object = objects_.lower_bound(lower_bound);
  PlaceholderSet::Cursor placeholder(placeholders_, lower_bound);
  while (object != objects_.end() || placeholder.is_valid()) {
    if (placeholder.is_valid() &&
        (object == objects_.end() || placeholder.get_key() < object->first)) {
      if (!builder.add_key(placeholder.get_key(), make_placeholder_info(placeholder.get_size())))
        break;
      placeholder.advance_key();
    } else {
      if (!builder.add_key(object->first, object->second->info)) break;
      ++object;
    }
    // The bound jumps past the remaining keys of a common prefix.
    if (object != objects_.end() && object->first < lower_bound)
      object = objects_.lower_bound(lower_bound);
    if (placeholder.is_valid() && placeholder.get_key() < lower_bound)
      placeholder = {placeholders_, lower_bound};
  }
  return builder.finish();
}

BucketUsage Bucket::get_usage(std::string_view key_prefix) const {
  const std::shared_lock lock(mutex_);
  BucketUsage usage;
  for (auto entry = usage_by_directory_.lower_bound(key_prefix);
       entry != usage_by_directory_.end() && entry->first.starts_with(key_prefix); ++entry) {
    usage += entry->second;
  }
  return usage;
}

std::shared_ptr<const StoredObject> Bucket::look_up_key(std::string_view key) const {
  if (const auto entry = objects_.find(key); entry != objects_.end()) return entry->second;
  const std::optional<std::uint32_t> size = placeholders_.find_size(key);
  return size ? std::make_shared<StoredObject>(make_placeholder_info(*size)) : nullptr;
}

Status Bucket::evaluate_condition(std::string_view key, const s3::WriteCondition& condition) const {
  if (options_.is_ignoring_conditions || !condition.is_present()) return {};
  const std::shared_ptr<const StoredObject> current = look_up_key(key);
  return condition.evaluate_condition(current ? &current->info : nullptr);
}

bool Bucket::erase_key(const std::string& key, std::shared_ptr<const StoredObject>& erased) {
  if (auto node = objects_.extract(key)) erased = std::move(node.mapped());
  const std::optional<std::uint64_t> size =
      erased ? std::optional(erased->info.size)
             : std::optional<std::uint64_t>(placeholders_.erase_key(key));
  if (!size) return false;
  const auto usage = usage_by_directory_.find(get_key_directory(key));
  usage->second.stored_bytes -= *size;
  if (--usage->second.object_count == 0) usage_by_directory_.erase(usage);
  return true;
}

}  // namespace blobpool::emulator
