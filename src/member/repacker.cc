#include "member/repacker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "base/log.h"
#include "gc/index/sparse_blobs.h"
#include "gc/round/manifest_reader.h"
#include "member/commit.h"

namespace blobpool {
namespace {

// Under a millisecond on the member's thread.
constexpr std::size_t kNamesPerPage = 4096;
constexpr std::size_t kManifestConcurrency = 32;
constexpr Duration kManifestTimeout = 20s;
// About 40 MB of refs, and over a grace window of work.
constexpr std::size_t kMaxPartsPerPass = 100'000;
// Small parts are copied together, so that they share packs and commits; a large one alone.
constexpr std::size_t kMaxConcurrentPartCount = 128;
constexpr std::uint64_t kMaxConcurrentBytes = 128 * kMiB;

/// Maps the checksum of a manifest to the blobs of which it uses only a part, except its own blob.
using ReusedBlobs = absl::flat_hash_map<std::uint64_t, std::vector<BlobKey>>;

/// A damaged part must not keep the others from being repacked.
Status skip_damage(const NamedRef& named, Status status) {
  if (status || status.error().is_transient()) return status;
  log_event(LogLevel::warning, "repack_failed", "table={:?} part={}: {}", named.table, named.part,
            status.error());
  return {};
}

/// Finds the own refs that use sparse blobs, and repacks them, within one epoch.
class RepackPass {
 public:
  RepackPass(Services& services, std::shared_ptr<CommitQueue> commit_queue,
             ReusedBlobs& reused_blobs)
      : services_(services), commit_queue_(std::move(commit_queue)), reused_blobs_(reused_blobs) {}

  Task<Status> run() {
    CO_RETURN_IF_ERROR(co_await select_parts());
    // In the order of their manifests, so that the parts of one blob are copied together.
    Semaphore concurrent_bytes(runtime_, kMaxConcurrentBytes);
    co_return co_await run_in_parallel(
        runtime_, parts_.size(), kMaxConcurrentPartCount, [&](std::size_t) -> Task<Status> {
          const std::vector<NamedRef> refs = std::move(parts_.extract(parts_.begin()).mapped());
          const auto permit = co_await concurrent_bytes.acquire(refs.front().ref.byte_count);
          co_return skip_damage(refs.front(), co_await repack_part(refs));
        });
  }

 private:
  [[nodiscard]] const RefTable& get_refs() const {
    return services_.own_namespace.get_memory().get_state().refs;
  }

  [[nodiscard]] bool is_sparse(const BlobKey& key) const {
    return std::ranges::binary_search(sparse_blobs_, key);
  }

  /// Returns the own refs among the names from `next_name` on, and advances or resets it.
  std::vector<NamedRef> read_page(std::optional<RefName>& next_name) const {
    const RefName first_name = std::exchange(next_name, std::nullopt).value();
    const RefTable::Tables& tables = get_refs().get_tables();
    std::vector<NamedRef> page;
    std::size_t name_count = 0;
    for (auto table = tables.lower_bound(first_name.first); table != tables.end(); ++table) {
      const RefTable::Parts& parts = table->second.parts;
      auto part =
          table->first == first_name.first ? parts.lower_bound(first_name.second) : parts.begin();
      for (; part != parts.end(); ++part) {
        if (++name_count > kNamesPerPage) {
          next_name.emplace(table->first, part->get_name());
          return page;
        }
        for (const Ref& ref : part->get_refs()) {
          if (ref.version.origin != services_.own_namespace.get_id() || ref.is_borrowed) continue;
          page.push_back({table->first, std::string(part->get_name()), ref});
        }
      }
    }
    return page;
  }

  Task<Status> select_parts() {
    ReusedBlobs live_entries;
    for (std::optional<RefName> next_name(std::in_place); next_name;) {
      co_await runtime_.sleep_for(0s);
      CO_RETURN_IF_ERROR(commit_queue_->get_lease().check_validity());
      const std::vector<NamedRef> page = read_page(next_name);
      if (page.empty()) continue;
      if (sparse_blobs_.empty()) {  // A member without own refs never reads the index.
        CO_ASSIGN_OR_RETURN(sparse_blobs_, co_await services_.collector->select_sparse_blobs());
        if (sparse_blobs_.empty()) co_return Status();
      }
      CO_RETURN_IF_ERROR(co_await run_in_parallel(
          runtime_, page.size(), kManifestConcurrency, [&](std::size_t index) -> Task<Status> {
            co_return skip_damage(page[index], co_await select_part(page[index], live_entries));
          }));
    }
    reused_blobs_ = std::move(live_entries);
    co_return Status();
  }

  Task<Status> select_part(const NamedRef& named, ReusedBlobs& live_entries) {
    const ManifestId& id = named.ref.manifest;
    if (!is_sparse(id.blob)) {
      if (!reused_blobs_.contains(id.checksum)) {
        CO_ASSIGN_OR_RETURN(auto keys, co_await list_reused_blobs(id));
        reused_blobs_[id.checksum] = std::move(keys);
      }
      const auto& keys = live_entries[id.checksum] = reused_blobs_.at(id.checksum);
      if (std::ranges::none_of(keys, [this](const BlobKey& key) { return is_sparse(key); })) {
        co_return Status();
      }
    }
    if (parts_.size() < kMaxPartsPerPass || parts_.contains(id)) parts_[id].push_back(named);
    co_return Status();
  }

  /// Bypasses the manifest cache, which a scan of all refs would evict.
  Task<Result<std::vector<BlobKey>>> list_reused_blobs(ManifestId id) {
    const RequestOptions options{RequestClass::background, runtime_.get_time() + kManifestTimeout};
    CO_ASSIGN_OR_RETURN(const Bytes encoded,
                        co_await fetch_encoded_manifest(services_.pool->get_store(), id, options));
    const auto list_keys = [&](const Manifest& manifest) {
      std::vector<BlobKey> keys;
      for (const BlobRecord& blob :
           gc::list_manifest_blobs(ManifestRecord::from_id(id, 1, 0), manifest)) {
        if (blob.key != id.blob && blob.get_dead_space() > 0) keys.push_back(blob.key);
      }
      return keys;
    };
    co_return co_await runtime_.offload(
        [&] { return decode_manifest(id, encoded).transform(list_keys); }, WorkerPool::background);
  }

  /// `refs` have one manifest.
  Task<Status> repack_part(const std::vector<NamedRef>& refs) {
    const ManifestId& id = refs.front().ref.manifest;
    const auto is_current = [&](const NamedRef& named) {
      const std::optional<Ref> ref = get_refs().find_version(named);
      return ref && ref->manifest == id;
    };
    CO_RETURN_IF_ERROR(commit_queue_->get_lease().check_validity());
    // An own ref in memory is committed, so the head names it now.
    const Generation evidence = commit_queue_->get_lease().get_head().generation;
    // Only a later generation makes the new manifest certain to be the greater.
    if (std::ranges::none_of(refs, is_current) || id.blob.generation >= evidence)
      co_return Status();

    CO_ASSIGN_OR_RETURN(const auto manifest, co_await services_.blobs->load_manifest(id));
    // The old manifest becomes dead space. If that left its blob sparse, repacking would never end.
    std::set<BlobKey> copied_blobs;
    for (const BlobRecord& blob :
         gc::list_manifest_blobs(ManifestRecord::from_id(id, 1, 0), *manifest)) {
      const bool becomes_sparse =
          blob.key == id.blob && gc::is_worth_repacking(id.length, blob.count - id.length);
      if (is_sparse(blob.key) || becomes_sparse) copied_blobs.insert(blob.key);
    }
    const std::shared_ptr<Pin> pin = commit_queue_->get_pins().create_pin();
    CO_ASSIGN_OR_RETURN(UploadedPart part, co_await services_.blobs->repack_part(
                                               manifest, evidence, std::move(copied_blobs), pin));

    const auto is_relocated = std::make_shared<bool>();
    const auto relocate_refs = [refs, is_relocated, id = part.manifest_id](auto& builder) {
      *is_relocated = false;
      for (const NamedRef& named : refs) *is_relocated |= builder.relocate_ref({named, id});
      return Status();
    };
    CO_ASSIGN_OR_RETURN(const CommitOutcome outcome,
                        co_await commit_queue_->commit(
                            {.build = relocate_refs, .pins = {pin}, .is_in_burst = true}));
    runtime_.record_probe(*is_relocated ? "part_repacked" : "repacked_part_was_dropped");
    part.pin.reset();
    if (*is_relocated) runtime_.spawn(publish_parts(services_, {std::move(part)}, outcome));
    co_return Status();
  }

  Services& services_;
  Runtime& runtime_ = services_.runtime;
  std::shared_ptr<CommitQueue> commit_queue_;
  ReusedBlobs& reused_blobs_;
  std::vector<BlobKey> sparse_blobs_;
  std::map<ManifestId, std::vector<NamedRef>> parts_;
};

}  // namespace

Task<> run_repacker(Services& services) {
  ReusedBlobs reused_blobs;
  for (Generation generation = 0;;) {
    generation = co_await services.collector->wait_for_dead_space(generation);
    const Result<std::shared_ptr<CommitQueue>> commit_queue =
        services.follower.get_live_commit_queue();
    if (!commit_queue) continue;
    RepackPass pass(services, *commit_queue, reused_blobs);
    if (const Status status = co_await pass.run(); !status) {
      log_event(LogLevel::info, "repack_interrupted", "{}", status.error());
    }
  }
}

}  // namespace blobpool
