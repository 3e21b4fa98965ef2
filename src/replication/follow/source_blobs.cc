#include "replication/follow/source_blobs.h"

#include <algorithm>

#include "base/concurrency.h"
#include "base/retry.h"
#include "base/safety_rule.h"
#include "refs/head/head_store.h"

namespace blobpool {
namespace {

auto make_matcher(NamespaceId source, Sequence sequence) {
  return [=](const auto& entry) {
    return entry.first.second == source && entry.second.sequence <= sequence;
  };
}

}  // namespace

void SourceBlobs::add_blob(NamespaceId source, CarriedBlob blob, Duration check_delay) {
  const Key key(blob.key, source);
  if (blobs_.try_emplace(key, std::move(blob)).second) {
    pool_.get_runtime().spawn(ensure_upload(key, check_delay));
  }
}

void SourceBlobs::confirm_uploads(NamespaceId source, Sequence sequence) {
  if (std::erase_if(blobs_, make_matcher(source, sequence)) > 0) notify_commit_queue();
}

bool SourceBlobs::is_uploaded(NamespaceId source, Sequence sequence) const {
  return std::ranges::none_of(blobs_, make_matcher(source, sequence)) ||
         !pool_.get_runtime().is_enforced(SafetyRule::relink_needs_uploaded_blobs);
}

std::optional<Bytes> SourceBlobs::find_blob(const BlobKey& key) const {
  const auto entry = blobs_.lower_bound({key, NamespaceId{}});
  if (entry == blobs_.end() || entry->first.first != key) return std::nullopt;
  return entry->second.content;
}

Task<> SourceBlobs::ensure_upload(Key key, Duration check_delay) {
  co_await pool_.get_runtime().sleep_for(check_delay);
  std::ignore = co_await retry_operation(
      pool_.get_runtime(), make_endless_retry("carried_blob_check_failed"), [&]() -> Task<Status> {
        const auto entry = blobs_.find(key);
        if (entry == blobs_.end()) co_return Status();
        co_return co_await upload_carried_blobs(pool_, {entry->second}, {RequestClass::metadata});
      });
  if (blobs_.erase(key) > 0) notify_commit_queue();
}

void SourceBlobs::notify_commit_queue() {
  if (const std::shared_ptr<CommitQueue> commit_queue = own_namespace_.get_commit_queue())
    commit_queue->notify_work();
}

}  // namespace blobpool
