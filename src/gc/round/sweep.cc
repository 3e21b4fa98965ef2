#include "gc/round/sweep.h"

#include <absl/container/flat_hash_set.h>

#include "format/proto_conversion.h"
#include "gc/index/table_update.h"
#include "gc/round/blob_listing.h"
#include "gc/round/named_packs.h"

namespace blobpool::gc {
namespace {

// Formatting this many keys takes about a millisecond of the runtime's thread.
constexpr std::size_t kKeysPerTimeSlice = 4096;
// One window of a million keys takes 1.8 s, most of it waiting for its slowest range.
constexpr std::size_t kListedWindowConcurrency = 3;

}  // namespace

Task<Status> Sweep::find_orphans(const IndexRun& blobs, Generation first_generation,
                                 bool is_small) {
  const Generation end_generation = get_window_start(generation_);
  first_generation = std::max(first_generation, retained_bound_);
  if (first_generation >= end_generation) co_return Status();
  job_.begin_phase("listing blobs", first_generation == 0 ? blobs.get_record_count() : 0);
  const auto visit_page = [&](std::vector<ListedBlob> page) -> Task<Status> {
    job_.add_progress(page.size());
    for (const ListedBlob& blob : page) {
      if (!blob.known_index) CO_RETURN_IF_ERROR(co_await add_dead_blob(blob.key, blob.size));
    }
    co_return Status();
  };
  co_return co_await scan_run<BlobRecord>(
      store_, blobs, {{first_generation}, BlobKey{end_generation}},
      [&](KeyRange range, std::vector<BlobRecord>& known) -> Task<Status> {
        co_return co_await list_blobs(job_, range, known, is_small, visit_page);
      },
      kListedWindowConcurrency);
}

Task<Status> Sweep::remove_expired_blobs(IndexRun& blobs) {
  const Generation window_start = get_window_start(generation_);
  std::vector<bool> has_expired_blobs;
  has_expired_blobs.reserve(blobs.shards.size());
  for (const IndexShard& shard : blobs.shards) {
    has_expired_blobs.push_back(shard.oldest_last_seen.value_or(window_start) < window_start);
  }
  std::fill_n(has_expired_blobs.begin(), blobs.find_shard({retained_bound_}), false);
  const auto is_kept = [&](const BlobRecord& blob) {
    return blob.count > 0 || blob.last_seen >= window_start ||
           blob.key.generation < retained_bound_;
  };
  co_return co_await edit_shards<BlobRecord>(
      store_, blobs, std::move(has_expired_blobs),
      [&](KeyRange, std::vector<BlobRecord>& records) -> Task<Status> {
        const std::size_t kept_count = co_await job_.offload([&] {
          return records.size() - std::ranges::stable_partition(records, is_kept).size();
        });
        for (const BlobRecord& blob : std::span(records).subspan(kept_count)) {
          CO_RETURN_IF_ERROR(co_await add_dead_blob(blob.key, blob.size));
        }
        records.resize(kept_count);
        co_return Status();
      });
}

Task<Status> Sweep::find_unnamed_log_objects(const HeadSet& heads) {
  absl::flat_hash_set<std::string> named_keys;
  std::vector<std::string> damaged_prefixes;
  for (const MemberHead& member : heads) {
    if (member.damage)
      damaged_prefixes.push_back(fmt::format("logs/{}/", member.head.namespace_id));
    for (const ContentKey& key : member.head.get_log_keys()) {
      named_keys.insert(make_log_key(member.head.namespace_id, key));
    }
  }
  CO_ASSIGN_OR_RETURN(const NamedPacks packs, co_await list_named_packs(job_, heads));
  for (const ContentKey& key : packs.keys) named_keys.insert(make_node_pack_key(key));
  // The bound on a damaged head's blobs does not hold for its packs: a checkpoint needs no commit.
  const Generation pack_bound = damaged_prefixes.empty() ? packs.retained_bound : generation_;
  co_return co_await list_objects(
      job_, "logs/", "", "", [&](std::vector<ListedObject> page) -> Task<Status> {
        for (ListedObject& object : page) {
          const std::optional<ContentKey> key = parse_content_key(object.key);
          if (!key || key->generation >= get_window_start(generation_) ||
              named_keys.contains(object.key) ||
              (object.key.starts_with(kNodePackPrefix) && key->generation < pack_bound) ||
              std::ranges::any_of(damaged_prefixes, [&](const std::string& prefix) {
                return object.key.starts_with(prefix);
              })) {
            continue;
          }
          CO_RETURN_IF_ERROR(co_await add_dead_object({std::move(object.key)}));
        }
        co_return Status();
      });
}

Task<Status> Sweep::list_index_objects() {
  const std::string end = make_index_key({generation_});
  co_return co_await list_objects(
      job_, "index/", "", end, [&](std::vector<ListedObject> page) -> Task<Status> {
        for (const ListedObject& object : page) {
          const std::optional<ContentKey> key = parse_content_key(object.key);
          if (key && make_index_key(*key) == object.key) index_keys_.push_back(*key);
        }
        co_return Status();
      });
}

// Only round G writes and names objects of generation G, and only one round G is published. So an
// object of an earlier generation that this round does not name is never named again.
Task<Status> Sweep::find_unnamed_index_objects(std::vector<ContentKey> named_keys) {
  std::ranges::sort(named_keys);
  for (const ContentKey& key : index_keys_) {
    if (std::ranges::binary_search(named_keys, key)) continue;
    BLOBPOOL_ASSERT(key.generation < generation_);
    CO_RETURN_IF_ERROR(co_await add_dead_object({make_index_key(key)}));
  }
  co_return Status();
}

Task<Result<std::vector<proto::PendingDeletes>>> Sweep::finish() {
  if (!dead_objects_.empty()) CO_RETURN_IF_ERROR(co_await write_list());
  co_return std::move(lists_);
}

Task<Status> Sweep::add_dead_blob(const BlobKey& key, std::uint64_t size) {
  BLOBPOOL_ASSERT(key.generation >= retained_bound_ && !is_in_window(key.generation, generation_));
  return add_dead_object({make_blob_key(key), size});
}

Task<Status> Sweep::add_dead_object(DeadObject object) {
  dead_objects_.push_back(std::move(object));
  if (dead_objects_.size() >= job_.get_tuning().delete_list_key_count) {
    co_return co_await write_list();
  }
  if (dead_objects_.size() % kKeysPerTimeSlice == 0) co_await job_.get_runtime().sleep_for(0s);
  co_return Status();
}

Task<Status> Sweep::write_list() {
  std::vector<DeadObject> objects = std::exchange(dead_objects_, {});
  proto::DeleteList list;
  proto::PendingDeletes pending;
  pending.set_generation(generation_);
  pending.set_key_count(objects.size());
  co_await job_.offload([&] {
    for (DeadObject& object : std::exchange(objects, {})) {
      list.add_keys(std::move(object.key));
      if (!object.blob_size) continue;
      pending.set_blob_count(pending.blob_count() + 1);
      pending.set_blob_bytes(pending.blob_bytes() + *object.blob_size);
    }
  });
  CO_ASSIGN_OR_RETURN(const ContentKey key,
                      co_await store_.write_message(ObjectType::delete_list, std::move(list)));
  write_message(key, *pending.mutable_list());
  lists_.push_back(std::move(pending));
  co_return Status();
}

}  // namespace blobpool::gc
