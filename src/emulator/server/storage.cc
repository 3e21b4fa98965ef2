#include "emulator/server/storage.h"

#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include "base/clock.h"

namespace blobpool::emulator {
namespace {

namespace json = boost::json;

using FileMap = std::map<std::string, std::shared_ptr<const DataFile>>;

WallTime decode_time(const json::value& value) {
  return WallTime(WallTime::duration(value.as_int64()));
}

json::value encode_object(const StoredObject& object) {
  json::array files;
  for (const auto& file : object.files)
    files.push_back(json::array{file->get_name(), file->get_size()});
  return {{"size", object.info.size},
          {"etag", object.info.etag},
          {"last_modified", object.info.last_modified.time_since_epoch().count()},
          {"metadata", json::value_from(object.info.metadata)},
          {"files", std::move(files)}};
}

// Copies of an object share its files, so `files` holds one DataFile per name.
StoredObject decode_object(const json::value& value, DataDirectory& directory, FileMap& files) {
  StoredObject object{
      {value.at("size").to_number<std::uint64_t>(), std::string(value.at("etag").as_string()),
       decode_time(value.at("last_modified")), json::value_to<s3::Metadata>(value.at("metadata"))}};
  for (const json::value& entry : value.at("files").as_array()) {
    const std::string name(entry.at(0).as_string());
    std::shared_ptr<const DataFile>& file = files[name];
    if (!file)
      file = std::make_shared<DataFile>(directory, name, entry.at(1).to_number<std::uint64_t>());
    object.files.push_back(file);
  }
  return object;
}

}  // namespace

// The record with the empty key describes the bucket, and sorts before the bucket's objects.
Status Storage::open_directory(const std::filesystem::path& path) try {
  directory_ = std::make_unique<DataDirectory>(path);
  ASSIGN_OR_RETURN(const DataDirectory::Records records, directory_->load_records());
  FileMap files;
  for (const auto& [name, value] : records) {
    const auto& [bucket, key] = name;
    if (key.empty()) {
      add_bucket(bucket, decode_time(value.at("creation_time"))).configurations =
          json::value_to<std::map<std::string, std::string>>(value.at("configurations"));
    } else if (buckets_.contains(bucket)) {
      RETURN_IF_ERROR(
          buckets_.at(bucket).objects->put_object(key, decode_object(value, *directory_, files)));
    }
  }
  directory_->remove_unreferenced_files(
      [&](const std::string& name) { return files.contains(name); });
  for (const auto& [name, state] : buckets_) record_changes(name, *state.objects);
  return {};
} catch (const std::exception& exception) {
  return make_error(ErrorCode::internal, "cannot load data_directory={}: {}", path.string(),
                    exception.what());
}

Task<> Storage::make_durable() {
  if (directory_) co_await directory_->flush_journal();
}

void Storage::create_bucket(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (buckets_.contains(name)) return;
  const BucketState& state = add_bucket(name, get_system_wall_time());
  record_bucket(name, state);
  record_changes(name, *state.objects);
}

s3::Reply<> Storage::delete_bucket(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto entry = buckets_.find(name);
  if (entry == buckets_.end()) return s3::make_no_such_bucket_error(name);
  if (entry->second.objects->get_usage().object_count > 0)
    return s3::make_bucket_not_empty_error(name);
  buckets_.erase(entry);
  if (directory_) directory_->append_record(name, "", nullptr);
  return {};
}

s3::Reply<std::shared_ptr<Bucket>> Storage::find_bucket(const std::string& name) const {
  const std::shared_lock lock(mutex_);
  const auto entry = buckets_.find(name);
  if (entry == buckets_.end()) return s3::make_no_such_bucket_error(name);
  return entry->second.objects;
}

std::vector<s3::BucketInfo> Storage::list_buckets() const {
  const std::shared_lock lock(mutex_);
  std::vector<s3::BucketInfo> buckets;
  buckets.reserve(buckets_.size());
  for (const auto& [name, state] : buckets_) buckets.push_back({name, state.creation_time});
  return buckets;
}

BucketUsage Storage::get_usage(std::string_view key_prefix) const {
  const std::shared_lock lock(mutex_);
  BucketUsage usage;
  for (const auto& [name, state] : buckets_) usage += state.objects->get_usage(key_prefix);
  return usage;
}

std::string Storage::get_configuration(const std::string& bucket, const std::string& name) const {
  const std::shared_lock lock(mutex_);
  const auto entry = buckets_.find(bucket);
  if (entry == buckets_.end() || !entry->second.configurations.contains(name)) return "";
  return entry->second.configurations.at(name);
}

void Storage::set_configuration(const std::string& bucket, const std::string& name,
                                const std::string& xml) {
  const std::scoped_lock lock(mutex_);
  const auto entry = buckets_.find(bucket);
  if (entry == buckets_.end()) return;
  entry->second.configurations[name] = xml;
  record_bucket(bucket, entry->second);
}

Storage::BucketState& Storage::add_bucket(const std::string& name, WallTime creation_time) {
  return buckets_[name] = {std::make_shared<Bucket>(get_system_wall_time, options_), creation_time};
}

void Storage::record_bucket(const std::string& name, const BucketState& state) {
  if (!directory_) return;
  directory_->append_record(name, "",
                            {{"creation_time", state.creation_time.time_since_epoch().count()},
                             {"configurations", json::value_from(state.configurations)}});
}

void Storage::record_changes(const std::string& name, Bucket& bucket) {
  if (!directory_) return;
  bucket.set_change_observer([this, name](const std::string& key, const StoredObject* object) {
    directory_->append_record(name, key,
                              object != nullptr ? encode_object(*object) : json::value());
  });
}

}  // namespace blobpool::emulator
