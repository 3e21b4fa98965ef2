#include "maintenance/backup/object_copier.h"

#include <absl/strings/escaping.h>

#include "blobs/checksums.h"
#include "blobs/write/pack.h"
#include "gc/round/blob_listing.h"
#include "s3/object_model.h"
#include "s3/server/digest.h"
#include "store/delete_all_keys.h"
#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kBlobConcurrency = 256;
// A log object has up to 16 MiB.
constexpr std::size_t kLogConcurrency = 32;
// For one batch, which shares the background class with the concurrent ones.
constexpr Duration kDeleteTimeout = 2min;
// The background class has the lowest rate limit, and this process has no other work.
constexpr RequestOptions kReadOptions{.request_class = RequestClass::read,
                                      .hedging = Hedging::none};
constexpr RequestOptions kUploadOptions{.request_class = RequestClass::upload,
                                        .hedging = Hedging::none};

bool matches_md5_etag(const GetReply& reply) {
  const std::unique_ptr<s3::Digest> digest = s3::Digest::create("md5");
  digest->update(reply.body.get_view());
  return s3::are_etags_equal(reply.etag, absl::BytesToHexString(digest->finish()));
}

}  // namespace

Task<Status> ObjectCopier::copy_log_objects(std::set<std::string> keys, Generation generation) {
  std::set<std::string> listed_keys;
  CO_RETURN_IF_ERROR(co_await list_objects(
      target_, "logs/", "", "", [&](std::vector<ListedObject> page) -> Task<Status> {
        for (ListedObject& object : page) {
          const std::optional<ContentKey> key = parse_content_key(object.key);
          listed_keys.insert(object.key);
          if (key && !keys.contains(object.key) && !is_in_window(key->generation, generation))
            obsolete_keys_.push_back(std::move(object.key));
        }
        co_return Status();
      }));
  source_.begin_phase("copying logs", keys.size());
  auto next_key = keys.begin();
  co_return co_await run_in_parallel(
      runtime_, keys.size(), kLogConcurrency, [&](std::size_t) -> Task<Status> {
        const std::string& key = *next_key++;
        const auto read_object = [&](Job& job) {
          return get_by_hash(runtime_, job.get_pool().get_store(), key,
                             parse_content_key(key).value().hash, kReadOptions);
        };
        source_.add_progress(1);
        if (listed_keys.contains(key)) {
          const Result<Bytes> existing = co_await read_object(target_);
          if (existing) co_return Status();
          if (!is_damage_error(existing.error())) co_return std::unexpected(existing.error());
        }
        CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object(source_));
        co_return co_await upload_object({key, content});
      });
}

Task<Status> ObjectCopier::copy_blobs(IndexStore& store, const IndexRoot& index,
                                      const HeadSet& heads, IndexRun missing) {
  Sorter<BlobExtent> extents(store);
  const auto read_manifests =
      [&](KeyRange range, std::function<bool(const ManifestRecord&)> is_skipped) -> Task<Status> {
    co_return co_await scan_run<ManifestRecord>(
        store, index.manifests, range, [&](KeyRange, std::vector<ManifestRecord>& manifests) {
          std::erase_if(manifests, is_skipped);
          return collect_extents(source_, heads, manifests, extents);
        });
  };
  // Unless a run was interrupted, the manifests that use a missing blob usually lie in one too.
  source_.begin_phase("reading new manifests");
  CO_RETURN_IF_ERROR(co_await scan_run<BlobRecord>(
      store, missing, {}, [&](KeyRange range, const std::vector<BlobRecord>& blobs) {
        return read_manifests(range, [&](const ManifestRecord& manifest) {
          return !std::ranges::binary_search(blobs, manifest.blob, {}, &BlobRecord::key);
        });
      }));
  CO_ASSIGN_OR_RETURN(missing, co_await copy_verifiable_blobs(store, missing, extents, heads));
  if (missing.shards.empty()) co_return Status();

  source_.begin_phase("reading all manifests", index.manifests.get_record_count());
  CO_RETURN_IF_ERROR(co_await read_manifests({}, [](const ManifestRecord&) { return false; }));
  CO_ASSIGN_OR_RETURN(missing, co_await copy_verifiable_blobs(store, missing, extents, heads));
  if (missing.shards.empty()) co_return Status();
  co_return make_error(
      ErrorCode::corrupt,
      "the pool index has a wrong count for key={}; run `blobpool gc --full` first",
      make_blob_key(missing.shards.front().first_key));
}

Task<Result<IndexRun>> ObjectCopier::list_missing_blobs(IndexStore& store, const IndexRun& blobs,
                                                        InventoryUpdate& inventory) {
  source_.begin_phase("listing the copy", blobs.get_record_count());
  const bool is_small = blobs.shards.size() <= 1;
  IndexRun missing;
  const auto list_window = [&](KeyRange range, std::vector<BlobRecord>& records) -> Task<Status> {
    std::vector<bool> is_present(records.size());
    std::set<BlobKey> other_keys;
    CO_RETURN_IF_ERROR(co_await list_blobs(
        target_, range, records, is_small, [&](std::vector<ListedBlob> page) -> Task<Status> {
          for (const ListedBlob& blob : page) {
            if (!blob.known_index) {
              other_keys.insert(blob.key);
            } else if (blob.size == records[*blob.known_index].size &&
                       !damaged_blobs_.contains(blob.key)) {
              is_present[*blob.known_index] = true;
            }
          }
          co_return Status();
        }));
    CO_ASSIGN_OR_RETURN(const std::vector<BlobRecord> obsolete,
                        co_await inventory.add_range(range, records, std::move(other_keys)));
    for (const BlobRecord& blob : obsolete) obsolete_keys_.push_back(make_blob_key(blob.key));
    source_.add_progress(records.size());
    std::vector<BlobRecord> missing_records;
    for (const auto& [blob, is_in_target] : std::views::zip(records, is_present)) {
      // Only a write in progress has named it.
      if (blob.size == 0) continue;
      ++report_.blob_count;
      report_.blob_bytes += blob.size;
      if (!is_in_target) missing_records.push_back(blob);
    }
    CO_RETURN_IF_ERROR(co_await write_shards<BlobRecord>(store, missing_records, missing));
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await scan_run<BlobRecord>(store, blobs, {}, list_window));
  co_return missing;
}

Task<Result<IndexRun>> ObjectCopier::copy_verifiable_blobs(IndexStore& store,
                                                           const IndexRun& missing,
                                                           Sorter<BlobExtent>& extents,
                                                           const HeadSet& heads) {
  source_.begin_phase("copying blobs", missing.get_record_count());
  IndexRun remaining;
  const auto copy_window = [&](KeyRange range, std::span<const BlobRecord> blobs,
                               std::span<const BlobExtent> window) -> Task<Status> {
    std::vector<BlobExtents> verifiable;
    std::vector<BlobRecord> postponed;
    co_await source_.offload([&] {
      for (const BlobRecord& blob : blobs) {
        if (!range.contains(blob.key)) continue;
        const BlobExtents expected{
            blob, std::ranges::equal_range(window, blob.key, {}, &BlobExtent::blob)};
        if (expected.is_complete()) {
          verifiable.push_back(expected);
        } else {
          postponed.push_back(blob);
        }
      }
    });
    CO_RETURN_IF_ERROR(co_await write_shards<BlobRecord>(store, postponed, remaining));
    co_return co_await run_in_parallel(
        runtime_, verifiable.size(), kBlobConcurrency,
        [&](std::size_t index) { return copy_blob(verifiable[index], heads); });
  };
  CO_RETURN_IF_ERROR(co_await extents.merge_records([&](KeyRange range, const auto& window) {
    return scan_run<BlobRecord>(store, missing, range, [&](KeyRange keys, const auto& blobs) {
      return copy_window(keys, blobs, window);
    });
  }));
  co_return remaining;
}

Task<Status> ObjectCopier::delete_obsolete_objects() {
  report_.deleted_object_count = obsolete_keys_.size();
  return delete_objects(std::exchange(obsolete_keys_, {}));
}

Task<Status> ObjectCopier::delete_objects(std::vector<std::string> object_keys) {
  source_.begin_phase("deleting obsolete objects", object_keys.size());
  const auto batches = std::span(object_keys) | std::views::chunk(kMaxDeleteKeyCount);
  co_return co_await run_in_parallel(
      runtime_, batches.size(), kNamespaceConcurrency, [&](std::size_t index) -> Task<Status> {
        const auto keys = std::ranges::to<std::vector>(batches[static_cast<std::ptrdiff_t>(index)]);
        const Status status = co_await delete_all_keys(
            runtime_, target_.get_pool().get_store(), keys,
            {RequestClass::background, runtime_.get_time() + kDeleteTimeout});
        if (!status) {
          co_return make_error(status.error().code,
                               "the copy is updated, but keeps obsolete objects: {}",
                               status.error().message);
        }
        source_.add_progress(keys.size());
        co_return Status();
      });
}

Task<Status> ObjectCopier::copy_blob(BlobExtents expected, const HeadSet& heads) {
  const BlobRecord& blob = expected.blob;
  const std::string key = make_blob_key(blob.key);
  source_.add_progress(1);
  if (const CarriedBlob* carried = find_carried_blob(heads, blob.key)) {
    CO_RETURN_IF_ERROR(co_await upload_object({key, carried->content}));
  } else if (!co_await copy_on_server(expected)) {
    const auto permit = co_await buffered_bytes_.acquire(blob.size);
    const Result<Bytes> content = co_await download_blob(expected);
    if (!content) {
      if (!is_damage_error(content.error())) co_return std::unexpected(content.error());
      if (blob.count > 0) co_return make_damage_error(blob.key, content.error());
      --report_.blob_count;
      report_.blob_bytes -= blob.size;
      co_return Status();
    }
    const std::uint32_t checksum =
        co_await runtime_.offload([&] { return compute_crc32c(content->get_view()); });
    CO_RETURN_IF_ERROR(
        co_await upload_object({.key = key, .body = *content, .body_crc32c = checksum}));
    report_.downloaded_bytes += blob.size;
  }
  ++report_.copied_blob_count;
  report_.copied_bytes += blob.size;
  co_return Status();
}

Task<bool> ObjectCopier::copy_on_server(BlobExtents expected) {
  const std::string key = make_blob_key(expected.blob.key);
  const CopySource source{copy_source_prefix_ + key, expected.blob.size};
  if (copy_source_prefix_.empty()) co_return false;
  if (!expected.extents.empty()) {
    // A small pack is uploaded without a CRC-32C.
    const std::optional<std::uint32_t> checksum = expected.combine_checksums();
    if (!checksum || source.size <= kMaxSmallPackSize) co_return false;
    const Result<GetReply> reply = co_await source_.get_pool().get_store().get_object(
        {.key = key, .is_checksum_only = true}, kReadOptions);
    if (!reply || reply->stored_crc32c != checksum) co_return false;
  }
  const Status status = co_await upload_object({.key = key, .copy_source = source});
  if (has_error(status, ErrorCode::access_denied) || has_error(status, ErrorCode::unsupported))
    copy_source_prefix_.clear();
  co_return status.has_value();
}

// A later part can reuse unreferenced bytes, so their transfer is verified too: by the ETag or,
// where that is no MD5, by a second read.
Task<Result<Bytes>> ObjectCopier::download_blob(BlobExtents expected) {
  const BlobKey& key = expected.blob.key;
  std::set<Hash> read_hashes;
  const auto verify_body = [&](const GetReply& reply) {
    return runtime_.offload([&]() -> Result<Bytes> {
      RETURN_IF_ERROR(expected.verify_content(reply.body.get_view()));
      if (expected.combine_checksums() || matches_md5_etag(reply)) return reply.body;
      const Hash hash = compute_hash(reply.body.get_view());
      if (hash == key.hash || !read_hashes.insert(hash).second) return reply.body;
      return make_error(ErrorCode::corrupt, "no two reads agree");
    });
  };
  co_return co_await get_verified(source_.get_pool().get_store(), {.key = make_blob_key(key)},
                                  kReadOptions, verify_body);
}

Task<Status> ObjectCopier::upload_object(PutRequest request) {
  CO_RETURN_IF_ERROR(
      co_await target_.get_pool().get_store().put_object(std::move(request), kUploadOptions));
  co_return Status();
}

}  // namespace blobpool::gc
