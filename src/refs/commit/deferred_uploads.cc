#include "refs/commit/deferred_uploads.h"

#include <algorithm>
#include <ranges>

#include "base/concurrency.h"
#include "base/retry.h"
#include "base/safety_rule.h"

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
  // Every head write is larger until this PUT is confirmed, so it must not queue behind bulk data.
  std::ignore = co_await retry_operation(
      pool_.get_runtime(), make_endless_retry("deferred_upload_failed"), [&]() -> Task<Status> {
        CO_RETURN_IF_ERROR(co_await pool_.get_store().put_object(
            {.key = make_blob_key(key), .body = content},
            {.request_class = RequestClass::metadata, .hedging = Hedging::none}));
        co_return Status();
      });
  uploads_.erase(key);
  size_ -= content.size();
  changed_.notify_all();
}

}  // namespace blobpool
