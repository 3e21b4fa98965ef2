// The part of BucketChecker that tracks which blobs the refs need.

#include <algorithm>
#include <ranges>

#include "format/manifest.h"
#include "format/pool.h"
#include "simulation/checkers/bucket_checker.h"

namespace blobpool::simulation {
namespace {

/// True if `named` is a void snapshot's copy of one of `history.refs_before_loss`.
bool is_void_copy_of_earlier_ref(const PoolHistory& history, const NamedRef& named) {
  return (history.catalog.select_void_originals(named) & history.refs_before_loss).any();
}

}  // namespace

bool BucketChecker::is_reachable(const std::string& key) const {
  return std::ranges::any_of(history_.namespaces | std::views::values,
                             [&](const NamespaceHistory& history) {
                               return !history.is_retired() && find_naming_refs(history, key).any();
                             });
}

RefSet BucketChecker::find_naming_refs(const NamespaceHistory& history,
                                       const std::string& key) const {
  RefSet refs;
  const auto naming_manifests = manifests_by_blob_.find(key);
  if (naming_manifests == manifests_by_blob_.end()) return refs;
  for (const auto& [id, manifest] : history.manifests) {
    refs[id] = naming_manifests->second.contains(manifest);
  }
  return refs;
}

Status BucketChecker::index_blobs(const Ref& ref) {
  const ManifestId& manifest_id = ref.manifest;
  const std::string key = make_blob_key(manifest_id.blob);
  const Result<Bytes> blob = find_content(key);
  if (!blob) {
    recorder_.report_violation("dangling_ref", "{}", blob.error().message);
    return {};
  }
  ASSIGN_OR_RETURN(
      const Manifest manifest,
      decode_manifest(manifest_id, blob->get_slice(manifest_id.offset, manifest_id.length)));
  if (compute_content_hash(manifest) != ref.content_hash) {
    return make_error(ErrorCode::corrupt, "the manifest in key={} has other content", key);
  }
  history_.manifest_contents[manifest_id] = manifest;
  std::set<std::string>& keys = blobs_by_manifest_[manifest_id] = {key};
  for (const ManifestFile& file : manifest.files) {
    for (const Chunk& chunk : file.chunks) keys.insert(make_blob_key(chunk.location.blob));
  }
  for (const std::string& blob_key : keys) manifests_by_blob_[blob_key].insert(manifest_id);
  return {};
}

void BucketChecker::check_evidence(const NamespaceHistory& history, const std::string& key,
                                   Generation generation) {
  const Generation key_generation = parse_content_key(key).value_or({}).generation;
  Generation evidence = std::max(evidence_[key], key_generation);
  for (const auto& [bound, index_generation] : overcount_generations_) {
    if (key_generation < bound && grace_ends_.contains(key))
      evidence = std::max(evidence, index_generation);
  }
  for (const auto& [id, other] : history_.namespaces) {
    if (other.head.generation > evidence && find_naming_refs(other, key).any()) {
      evidence = other.head.generation;
    }
  }
  if (is_in_window(evidence, std::max(generation, history.head.generation))) return;
  recorder_.report_violation("stale_evidence", "member={} key={} evidence={}", history.member, key,
                             evidence);
}

void BucketChecker::check_new_log_keys(const NamespaceHistory& history, const Head& head) {
  const std::vector<ContentKey> previous_keys = history.head.get_log_keys();
  for (const ContentKey& key : head.get_log_keys()) {
    if (!is_in_window(key.generation, history.head.generation) &&
        !std::ranges::contains(previous_keys, key)) {
      recorder_.report_violation("stale_evidence", "key={}", make_log_key(history.id, key));
    }
  }
}

void BucketChecker::check_blobs_exist(const NamespaceHistory& history,
                                      const std::set<std::string>& keys) {
  for (const std::string& key : keys) {
    RefSet naming_refs = find_naming_refs(history, key);
    if (history_.lost_keys.contains(key)) {
      naming_refs &= ~history_.refs_before_loss;
      for (const RefId id : history_.catalog.list_ids(naming_refs))
        naming_refs[id] = !is_void_copy_of_earlier_ref(history_, history_.catalog.get_ref(id));
    }
    const auto is_carried = [&](const CarriedBlob& blob) { return make_blob_key(blob.key) == key; };
    if (naming_refs.none() || bucket_.find_body(key) ||
        std::ranges::any_of(history.head.carried_blobs, is_carried)) {
      continue;
    }
    recorder_.report_violation("dangling_ref", "member={} refs={} key={}", history.member,
                               history_.catalog.describe_refs(naming_refs), key);
  }
}

void BucketChecker::check_delete(const std::string& key) {
  delete_generation_ = generation_;
  if (key == kPoolConfigKey || key == kPoolStateKey || key == kPoolCatalogKey ||
      key.starts_with("heads/")) {
    recorder_.report_violation("reachable_object_deleted", "key={}", key);
  }
  for (const auto& [id, history] : history_.namespaces) {
    if (history.is_retired()) continue;
    if (key.starts_with(kNodePackPrefix)) check_packs_exist(history);
    const RefSet live_refs = find_naming_refs(history, key);
    const auto is_key = [&](const ContentKey& log_key) { return make_log_key(id, log_key) == key; };
    if (live_refs.any() ||
        (key.starts_with("logs/") && std::ranges::any_of(history.head.get_log_keys(), is_key))) {
      recorder_.report_violation("reachable_object_deleted", "key={} member={} refs={}", key,
                                 history.member, history_.catalog.describe_refs(live_refs));
    }
  }
  if (const auto lost = lost_evidence_.find(key);
      lost != lost_evidence_.end() && is_in_window(lost->second, generation_)) {
    recorder_.report_violation("deleted_with_evidence", "key={} evidence={}", key, lost->second);
  }
  const auto grace_end = grace_ends_.find(key);
  if (grace_end == grace_ends_.end()) return;
  const Duration clock_error = history_.store_clock_skew + history_.get_total_clock_error();
  if (get_time() + clock_error < grace_end->second) {
    recorder_.report_violation("deleted_within_grace", "key={}", key);
  }
}

Result<Bytes> BucketChecker::find_content(const std::string& key) const {
  const auto entry = contents_.find(key);
  if (entry != contents_.end()) return entry->second;
  return make_error(ErrorCode::not_found, "key={} is named but was never written", key);
}

}  // namespace blobpool::simulation
