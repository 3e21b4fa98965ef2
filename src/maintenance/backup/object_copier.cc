#include "maintenance/backup/object_copier.h"

#include <absl/strings/escaping.h>

#include "gc/round/blob_listing.h"
#include "s3/object_model.h"
#include "s3/server/digest.h"
#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kBlobConcurrency = 256;
// A log object has up to 16 MiB.
constexpr std::size_t kLogConcurrency = 32;
// The background class has the lowest rate limit, and this process has no other work.
constexpr RequestOptions kReadOptions{.request_class = RequestClass::read, .is_hedged = false};
constexpr RequestOptions kUploadOptions{.request_class = RequestClass::upload, .is_hedged = false};

bool matches_md5_etag(const GetReply& reply) {
  const std::unique_ptr<s3::Digest> digest = s3::Digest::create("md5");
  digest->update(reply.body.get_view());
  return s3::are_etags_equal(reply.etag, absl::BytesToHexString(digest->finish()));
}

}  // namespace

Task<Status> ObjectCopier::copy_log_objects(std::set<std::string> keys, Generation generation) {
  std::set<std::string> missing_keys = keys;
  CO_RETURN_IF_ERROR(co_await list_objects(
      target_, "logs/", "", "", [&](std::vector<ListedObject> page) -> Task<Status> {
        for (ListedObject& object : page) {
          const std::optional<ContentKey> key = parse_content_key(object.key);
          missing_keys.erase(object.key);
          if (key && !keys.contains(object.key) && !is_in_window(key->generation, generation))
            obsolete_keys_.push_back(std::move(object.key));
        }
        co_return Status();
      }));
  const auto missing = std::ranges::to<std::vector>(missing_keys);
  source_.begin_phase("copying logs", missing.size());
  co_return co_await run_in_parallel(
      runtime_, missing.size(), kLogConcurrency, [&](std::size_t index) -> Task<Status> {
        const std::string& key = missing[index];
        CO_ASSIGN_OR_RETURN(
            const Bytes content,
            co_await get_by_hash(runtime_, source_.get_pool().get_store(), key,
                                 parse_content_key(key).value().hash, kReadOptions));
        source_.add_progress(1);
        co_return co_await upload_object({key, content});
      });
}

Task<Status> ObjectCopier::copy_blobs(IndexStore& store, const IndexRun& blobs,
                                      const HeadSet& heads, Generation generation) {
  source_.begin_phase("copying blobs", blobs.get_record_count());
  const bool is_small = blobs.shards.size() <= 1;
  const auto copy_window = [&](KeyRange range, std::vector<BlobRecord>& records) -> Task<Status> {
    std::vector<bool> is_present(records.size());
    CO_RETURN_IF_ERROR(co_await list_blobs(
        target_, range, records, is_small, [&](std::vector<ListedBlob> page) -> Task<Status> {
          for (const ListedBlob& blob : page) {
            if (!blob.known_index) {
              if (!is_in_window(blob.key.generation, generation))
                obsolete_keys_.push_back(make_blob_key(blob.key));
            } else if (blob.size == records[*blob.known_index].size &&
                       !damaged_blobs_.contains(blob.key)) {
              is_present[*blob.known_index] = true;
            }
          }
          co_return Status();
        }));
    co_return co_await run_in_parallel(
        runtime_, records.size(), kBlobConcurrency, [&](std::size_t index) -> Task<Status> {
          const BlobRecord& blob = records[index];
          source_.add_progress(1);
          // Only a write in progress has named it.
          if (blob.size == 0) co_return Status();
          const Status status = is_present[index] ? Status() : co_await copy_blob(blob, heads);
          if (has_error(status, ErrorCode::not_found)) {
            if (blob.count == 0) co_return Status();
            co_return make_error(ErrorCode::corrupt, "the pool lacks key={}",
                                 make_blob_key(blob.key));
          }
          ++report_.blob_count;
          report_.blob_bytes += blob.size;
          co_return status;
        });
  };
  co_return co_await scan_run<BlobRecord>(store, blobs, {}, copy_window);
}

Task<Status> ObjectCopier::delete_obsolete_objects() {
  source_.begin_phase("deleting obsolete objects", obsolete_keys_.size());
  const auto batches = std::span(obsolete_keys_) | std::views::chunk(kMaxDeleteKeyCount);
  co_return co_await run_in_parallel(
      runtime_, batches.size(), kNamespaceConcurrency, [&](std::size_t index) -> Task<Status> {
        const auto keys = std::ranges::to<std::vector>(batches[static_cast<std::ptrdiff_t>(index)]);
        CO_ASSIGN_OR_RETURN(
            const DeleteReply reply,
            co_await target_.get_pool().get_store().delete_objects(keys, Job::kBulkOptions));
        report_.deleted_object_count += keys.size() - reply.failed_keys.size();
        source_.add_progress(keys.size());
        co_return Status();
      });
}

Task<Status> ObjectCopier::copy_blob(const BlobRecord& blob, const HeadSet& heads) {
  const std::string key = make_blob_key(blob.key);
  if (const CarriedBlob* carried = find_carried_blob(heads, blob.key)) {
    CO_RETURN_IF_ERROR(co_await upload_object({key, carried->content}));
  } else if (copy_source_prefix_.empty() || !co_await copy_on_server(blob)) {
    const auto permit = co_await buffered_bytes_.acquire(blob.size);
    CO_ASSIGN_OR_RETURN(const Bytes content, co_await download_blob(blob.key));
    CO_RETURN_IF_ERROR(co_await upload_object({key, content}));
    report_.downloaded_bytes += blob.size;
  }
  ++report_.copied_blob_count;
  report_.copied_bytes += blob.size;
  co_return Status();
}

Task<Status> ObjectCopier::copy_on_server(const BlobRecord& blob) {
  const std::string key = make_blob_key(blob.key);
  const Status status = co_await upload_object(
      {.key = key, .copy_source = CopySource{copy_source_prefix_ + key, blob.size}});
  if (has_error(status, ErrorCode::access_denied) || has_error(status, ErrorCode::unsupported))
    copy_source_prefix_.clear();
  co_return status;
}

// The hash in a pack's key needs its chunk boundaries, so the transfer is verified by the ETag or,
// where that is no MD5, by a second read.
Task<Result<Bytes>> ObjectCopier::download_blob(const BlobKey& key) {
  std::set<Hash> read_hashes;
  const auto verify_body = [&](const GetReply& reply) -> Task<Result<Bytes>> {
    const bool is_intact = co_await runtime_.offload([&] {
      if (matches_md5_etag(reply)) return true;
      const Hash hash = compute_hash(reply.body.get_view());
      return hash == key.hash || !read_hashes.insert(hash).second;
    });
    if (is_intact) co_return reply.body;
    co_return make_error(ErrorCode::corrupt, "no two reads agree");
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
