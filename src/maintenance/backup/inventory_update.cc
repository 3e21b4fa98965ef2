#include "maintenance/backup/inventory_update.h"

#include <ranges>

#include "format/proto_conversion.h"

namespace blobpool::gc {

Task<Status> InventoryUpdate::read_previous_inventory(const PoolState& state) {
  CO_ASSIGN_OR_RETURN(previous_, co_await read_backup_inventory(store_, state));
  co_return Status();
}

Task<Result<std::vector<BlobRecord>>> InventoryUpdate::add_range(KeyRange range,
                                                                 std::span<const BlobRecord> needed,
                                                                 std::set<BlobKey> other_keys) {
  Job& job = store_.get_job();
  const auto add_other_keys = [&](KeyRange, const std::vector<BlobRecord>& blobs) -> Task<Status> {
    co_await job.offload([&] {
      for (const BlobRecord& blob : blobs) {
        if (range.contains(blob.key) &&
            !std::ranges::binary_search(needed, blob.key, {}, &BlobRecord::key))
          other_keys.insert(blob.key);
      }
    });
    co_return Status();
  };
  for (const IndexRun& table : previous_.blob_tables) {
    // After damage, only the listing finds the obsolete blobs.
    const Status status = co_await scan_run<BlobRecord>(store_, table, range, add_other_keys);
    if (!status && !is_damage_error(status.error())) co_return std::unexpected(status.error());
  }
  std::vector<BlobRecord> retained;
  std::vector<BlobRecord> obsolete;
  co_await job.offload([&] {
    for (const BlobRecord& blob : needed) retained.push_back({.key = blob.key});
    // A later run may need a blob that is in the window.
    for (const BlobKey& key : other_keys)
      (is_in_window(key.generation, generation_) ? retained : obsolete).push_back({.key = key});
    std::ranges::inplace_merge(retained, retained.begin() + std::ssize(needed), {},
                               &BlobRecord::key);
  });
  CO_RETURN_IF_ERROR(co_await write_shards<BlobRecord>(store_, retained, retained_.blobs));
  CO_RETURN_IF_ERROR(co_await write_shards<BlobRecord>(store_, obsolete, obsolete_.blobs));
  co_return obsolete;
}

Task<Result<std::vector<ContentKey>>> InventoryUpdate::write_roots() {
  CO_ASSIGN_OR_RETURN(const ContentKey retained_key, co_await write_root(retained_));
  root_keys_ = {retained_key};
  if (!obsolete_.blobs.shards.empty()) {
    CO_ASSIGN_OR_RETURN(const ContentKey obsolete_key, co_await write_root(obsolete_));
    root_keys_.push_back(obsolete_key);
  }
  co_return root_keys_;
}

std::vector<std::string> InventoryUpdate::list_obsolete_objects() const {
  auto keys = std::ranges::to<std::set>(previous_.object_keys);
  keys.insert_range(obsolete_.get_object_keys());
  keys.insert_range(root_keys_);
  keys.erase(root_keys_.at(0));
  for (const ContentKey& key : retained_.get_object_keys()) keys.erase(key);
  return keys | std::views::transform(make_index_key) | std::ranges::to<std::vector>();
}

Task<Result<ContentKey>> InventoryUpdate::write_root(const IndexRoot& root) {
  proto::IndexRoot message;
  write_message(root, message);
  co_return co_await store_.write_message(ObjectType::index_root, std::move(message));
}

}  // namespace blobpool::gc
