#include "refs/commit/deferred_uploads.h"

#include <algorithm>
#include <ranges>

#include "base/concurrency.h"
#include "base/retry.h"
#include "base/safety_rule.h"
#include "refs/limits.h"

namespace blobpool {

void DeferredUploads::add_blob(const BlobKey& key, Bytes content) {
  if (!uploads_.try_emplace(key, content).second) return;
  size_ += content.size();
  pool_.get_runtime().spawn(upload_blob(key, std::move(content)));
}

std::optional<Bytes> DeferredUploads::find_blob(const BlobKey& key) const {
  const auto entry = uploads_.find(key);
  return entry == uploads_.end() ? std::nullopt : std::optional(entry->second.content);
}

bool DeferredUploads::try_reserve(const std::function<bool(const BlobKey&)>& is_named,
                                  std::uint64_t max_size) {
  std::vector<Upload*> added;
  std::uint64_t size = reserved_size_;
  for (auto& [key, upload] : uploads_) {
    if (upload.is_reserved || !is_named(key)) continue;
    added.push_back(&upload);
    size += upload.content.size();
  }
  if (!added.empty() && size > max_size) return false;
  for (Upload* upload : added) reserve_space(*upload);
  return true;
}

void DeferredUploads::reserve_space(Upload& upload) {
  if (!std::exchange(upload.is_reserved, true)) reserved_size_ += upload.content.size();
}

void DeferredUploads::mark_named(Sequence sequence,
                                 const std::function<bool(const BlobKey&)>& is_named) {
  if (!pool_.get_runtime().is_enforced(SafetyRule::carry_unconfirmed_blobs)) return;
  for (auto& [key, upload] : uploads_) {
    if (!upload.first_sequence && is_named(key)) upload.first_sequence = sequence;
  }
}

void DeferredUploads::adopt_head(const Head& head) {
  for (Upload& upload : uploads_ | std::views::values) upload.first_sequence.reset();
  for (const CarriedBlob& blob : head.carried_blobs) {
    pool_.get_runtime().record_probe("carried_blob_adopted");
    add_blob(blob.key, blob.content);
    uploads_.at(blob.key).first_sequence = blob.sequence;
    reserve_space(uploads_.at(blob.key));
  }
}

std::vector<CarriedBlob> DeferredUploads::get_carried_blobs(Sequence sequence) const {
  std::vector<CarriedBlob> blobs;
  for (const auto& [key, upload] : uploads_) {
    if (upload.first_sequence && *upload.first_sequence <= sequence) {
      blobs.push_back({*upload.first_sequence, key, upload.content});
    }
  }
  return blobs;
}

Sequence DeferredUploads::get_uploaded_sequence(Sequence sequence) const {
  for (const Upload& upload : uploads_ | std::views::values) {
    if (upload.first_sequence) sequence = std::min(sequence, *upload.first_sequence - 1);
  }
  return sequence;
}

Task<> DeferredUploads::upload_blob(BlobKey key, Bytes content) {
  // No commit waits for the blobs that a head can carry.
  const Hedging hedging = size_ > LogLimits().max_carried_size ? Hedging::late : Hedging::none;
  // Every head write is larger until this PUT is confirmed, so it must not queue behind bulk data.
  std::ignore = co_await retry_operation(
      pool_.get_runtime(), make_endless_retry("deferred_upload_failed"), [&]() -> Task<Status> {
        CO_RETURN_IF_ERROR(co_await pool_.get_store().put_object(
            {.key = make_blob_key(key), .body = content},
            {.request_class = RequestClass::metadata, .hedging = hedging}));
        co_return Status();
      });
  if (uploads_.extract(key).mapped().is_reserved) reserved_size_ -= content.size();
  size_ -= content.size();
  changed_.notify_all();
}

}  // namespace blobpool
