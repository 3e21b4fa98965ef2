#include "maintenance/reachability.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "blobs/read/fetch.h"
#include "gc/index/sorter.h"
#include "gc/round/blob_listing.h"
#include "gc/round/manifest_reader.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kMaxDefectCount = 10'000;
// With this weight for a small chunk, at most 256 reads are in flight.
constexpr std::uint64_t kMinDeepReadSize = kMiB;
constexpr std::size_t kChunkConcurrency = 32;
constexpr std::size_t kProbeConcurrency = 64;
constexpr int kMaxScanAttemptCount = 8;

/// A manifest with one of its owners, or a blob with one of its owner sets.
template <IndexRecord Record>
struct Owned {
  Record record;
  std::uint64_t owner_index = 0;

  [[nodiscard]] const ContentKey& get_shard_key() const { return record.get_shard_key(); }
  [[nodiscard]] auto get_identity() const {
    return std::pair<decltype(record.get_identity()), std::uint64_t>(record.get_identity(),
                                                                     owner_index);
  }
  void add_change(const Owned& /*duplicate*/) {}
};

/// Distinct records, each with the index of its owner set.
template <typename Record>
struct GroupedWindow {
  std::vector<Record> records;
  std::vector<std::size_t> set_indices;
};

class ReachabilityScanner {
 public:
  ReachabilityScanner(IndexStore& store, bool is_deep) : store_(store), is_deep_(is_deep) {}

  Task<Result<ReachabilityReport>> run() {
    Pool& pool = job_.get_pool();
    CO_ASSIGN_OR_RETURN(const PoolState state,
                        co_await pool.read_state(make_request_options(pool)));
    job_.begin_phase("reading refs", state.registrations.size());
    CO_RETURN_IF_ERROR(co_await run_in_parallel(
        runtime_, state.registrations.size(), kNamespaceConcurrency,
        [&](std::size_t index) { return scan_member(state.registrations[index]); }));
    job_.begin_phase(is_deep_ ? "verifying parts" : "reading manifests");
    CO_RETURN_IF_ERROR(co_await manifests_.merge_records(
        [&](KeyRange, const auto& window) { return scan_manifests(window); }));
    const std::uint64_t max_blob_count = blobs_.get_record_count();
    is_small_ =
        max_blob_count < job_.get_tuning().small_pool_blob_count && blobs_.get_runs().empty();
    job_.begin_phase("listing blobs", max_blob_count);
    CO_RETURN_IF_ERROR(co_await blobs_.merge_records(
        [&](KeyRange range, const auto& window) { return scan_blobs(range, window); }));
    co_return std::move(reachability_);
  }

 private:
  Task<Status> scan_member(const Registration& registration) {
    const Status status = co_await scan_current_head(
        job_, registration, [&](const MemberHead& member) { return add_refs(member); });
    job_.add_progress(1);
    if (status || !is_unreadable_error(status.error())) co_return status;
    reachability_.namespace_problems.push_back(
        {make_head_key(registration.namespace_id), status.error().message});
    co_return Status();
  }

  /// The owners of a scan that fails keep no parts, which makes their records void.
  Task<Status> add_refs(const MemberHead& member) {
    std::vector<std::pair<std::size_t, Owner>> tables;
    CO_RETURN_IF_ERROR(co_await scan_member_log(job_, member, find_sequence_before(member.head, 0),
                                                [](Batch) -> Task<Status> { co_return Status(); }));
    CO_RETURN_IF_ERROR(
        co_await scan_member_refs(job_, member, [&](const std::vector<NamedRef>& refs) {
          std::vector<Owned<ManifestRecord>> records;
          for (const NamedRef& named : refs) {
            if (tables.empty() || tables.back().second.table != named.table) {
              tables.emplace_back(reachability_.owners.size(), Owner{.table = named.table});
              reachability_.owners.emplace_back();
            }
            auto& [owner_index, owner] = tables.back();
            ++owner.part_count;
            owner.logical_bytes += named.ref.byte_count;
            records.push_back({ManifestRecord::from_id(named.ref.manifest, 1, 0), owner_index});
          }
          return manifests_.add_records(std::move(records));
        }));
    for (auto& [owner_index, owner] : tables) {
      owner.member_index = reachability_.members.size();
      reachability_.owners[owner_index] = std::move(owner);
    }
    reachability_.members.push_back(member);
    co_return Status();
  }

  /// `add_owners(index, owners)` appends the owners that an `owner_index` stands for.
  template <typename Record, typename AddOwners>
  GroupedWindow<Record> group_by_record(const std::vector<Owned<Record>>& window,
                                        AddOwners add_owners) {
    GroupedWindow<Record> grouped;
    std::vector<std::uint32_t> owners;
    for (auto next = window.begin(); next != window.end();) {
      const Record& record = next->record;
      owners.clear();
      for (; next != window.end() && next->record.get_identity() == record.get_identity(); ++next) {
        add_owners(next->owner_index, owners);
      }
      if (owners.empty()) continue;
      std::ranges::sort(owners);
      owners.erase(std::ranges::unique(owners).begin(), owners.end());
      const auto [entry, is_new] =
          set_indices_.try_emplace(owners, reachability_.owner_sets.size());
      if (is_new) reachability_.owner_sets.push_back({owners});
      grouped.records.push_back(record);
      grouped.set_indices.push_back(entry->second);
    }
    return grouped;
  }

  Task<Status> scan_manifests(const std::vector<Owned<ManifestRecord>>& window) {
    const auto grouped = co_await job_.offload([&] {
      return group_by_record(window, [&](std::uint64_t index, std::vector<std::uint32_t>& owners) {
        if (reachability_.owners[index].part_count > 0) owners.push_back(index);
      });
    });
    reachability_.manifest_count += grouped.records.size();
    co_return co_await run_in_parallel(
        runtime_, grouped.records.size(), kManifestConcurrency, [&](std::size_t index) {
          return scan_manifest(grouped.records[index], grouped.set_indices[index]);
        });
  }

  Task<Status> scan_manifest(ManifestRecord record, std::size_t set_index) {
    Result<Manifest> manifest =
        co_await read_manifest(job_, reachability_.members, record.get_id());
    if (!manifest) {
      CO_RETURN_IF_ERROR(add_defect({record.blob, record.offset, manifest.error(), set_index}));
      manifest = Manifest();
    }
    if (is_deep_) CO_RETURN_IF_ERROR(co_await verify_chunks(*manifest, set_index));
    job_.add_progress(1);
    std::vector<Owned<BlobRecord>> blobs;
    for (const BlobRecord& blob : list_manifest_blobs(record, *manifest)) {
      blobs.push_back({blob, set_index});
    }
    co_return co_await blobs_.add_records(std::move(blobs));
  }

  Task<Status> verify_chunks(const Manifest& manifest, std::size_t set_index) {
    std::vector<const Chunk*> chunks;
    for (const ManifestFile& file : manifest.files) {
      for (const Chunk& chunk : file.chunks) {
        // The checksum of its head covers a carried blob.
        if (find_carried_blob(reachability_.members, chunk.location.blob) == nullptr)
          chunks.push_back(&chunk);
      }
    }
    co_return co_await run_in_parallel(
        runtime_, chunks.size(), kChunkConcurrency, [&](std::size_t index) -> Task<Status> {
          const Chunk& chunk = *chunks[index];
          const auto permit =
              co_await deep_reads_.acquire(std::max<std::uint64_t>(chunk.size, kMinDeepReadSize));
          const Result<Bytes> content = co_await job_.send_request([&](RequestOptions options) {
            return fetch_chunk(runtime_, job_.get_pool().get_store(), chunk, options);
          });
          if (content) co_return Status();
          co_return add_defect(
              {chunk.location.blob, chunk.location.offset, content.error(), set_index});
        });
  }

  Task<Status> scan_blobs(KeyRange range, const std::vector<Owned<BlobRecord>>& window) {
    const auto grouped = co_await job_.offload([&] {
      auto blobs =
          group_by_record(window, [&](std::uint64_t index, std::vector<std::uint32_t>& owners) {
            owners.append_range(reachability_.owner_sets[index].owner_indices);
          });
      for (std::size_t index = 0; index < blobs.records.size(); ++index) {
        OwnerSet& owners = reachability_.owner_sets[blobs.set_indices[index]];
        ++owners.blob_count;
        owners.byte_count += blobs.records[index].size;
      }
      return blobs;
    });
    std::vector<bool> is_intact(grouped.records.size());
    CO_RETURN_IF_ERROR(co_await list_blobs(
        job_, range, grouped.records, is_small_, [&](std::vector<ListedBlob> page) -> Task<Status> {
          for (const ListedBlob& blob : page) {
            if (blob.known_index) {
              is_intact[*blob.known_index] = blob.size == grouped.records[*blob.known_index].size;
              continue;
            }
            ++reachability_.unreferenced_blob_count;
            reachability_.unreferenced_bytes += blob.size;
          }
          job_.add_progress(page.size());
          co_return Status();
        }));
    std::vector<std::size_t> suspects;
    for (std::size_t index = 0; index < is_intact.size(); ++index) {
      if (!is_intact[index]) suspects.push_back(index);
    }
    co_return co_await run_in_parallel(
        runtime_, suspects.size(), kProbeConcurrency, [&](std::size_t index) {
          return probe_blob(grouped.records[suspects[index]], grouped.set_indices[suspects[index]]);
        });
  }

  /// A listing may omit keys, so only a GET proves that a blob is absent.
  Task<Status> probe_blob(BlobRecord blob, std::size_t set_index) {
    if (reachability_.is_truncated ||
        find_carried_blob(reachability_.members, blob.key) != nullptr) {
      co_return Status();
    }
    const Result<GetReply> reply = co_await job_.send_request([&](RequestOptions options) {
      return job_.get_pool().get_store().get_object({make_blob_key(blob.key), ByteRange{0, 1}},
                                                    options);
    });
    if (!reply && !has_error(reply, ErrorCode::invalid_range)) {
      co_return add_defect({blob.key, std::nullopt, reply.error(), set_index});
    }
    const std::uint64_t size = reply ? reply->object_size : 0;
    if (size == blob.size) co_return Status();
    co_return add_defect(
        {blob.key, std::nullopt,
         make_error(ErrorCode::corrupt, "size={}, expected_size={}", size, blob.size).error(),
         set_index});
  }

  /// Returns the error instead, unless it is damage.
  Status add_defect(BlobDefect defect) {
    if (!is_unreadable_error(defect.error)) return std::unexpected(defect.error);
    if (defect.error.code == ErrorCode::not_found) {
      defect.offset.reset();
      defect.error.message = "the blob is missing";
    }
    if (reachability_.defects.size() < kMaxDefectCount) {
      reachability_.defects.push_back(std::move(defect));
    } else {
      reachability_.is_truncated = true;
    }
    return {};
  }

  IndexStore& store_;
  Job& job_ = store_.get_job();
  Runtime& runtime_ = job_.get_runtime();
  bool is_deep_;
  bool is_small_ = false;
  ReachabilityReport reachability_;
  Sorter<Owned<ManifestRecord>> manifests_{store_};
  Sorter<Owned<BlobRecord>> blobs_{store_};
  absl::flat_hash_map<std::vector<std::uint32_t>, std::size_t> set_indices_;
  Semaphore deep_reads_{runtime_, job_.get_tuning().max_chunk_read_size};
};

}  // namespace

Task<Status> read_whole_namespace(Job& job, const MemberHead& member) {
  const auto ignore = [](auto) -> Task<Status> { co_return Status(); };
  CO_RETURN_IF_ERROR(
      co_await scan_member_log(job, member, find_sequence_before(member.head, 0), ignore));
  CO_RETURN_IF_ERROR(co_await scan_member_refs(job, member, ignore));
  co_return Status();
}

Task<Result<ReachabilityReport>> scan_reachability(IndexStore& store, bool is_deep) {
  ReachabilityScanner scanner(store, is_deep);
  co_return co_await scanner.run();
}

Task<Status> scan_current_head(Job& job, Registration registration,
                               std::function<Task<Status>(const MemberHead&)> scan) {
  CO_ASSIGN_OR_RETURN(MemberHead member, co_await read_member_head(job, registration));
  for (int attempt_count = 0; attempt_count < kMaxScanAttemptCount; ++attempt_count) {
    if (member.damage) {
      co_return make_error(ErrorCode::corrupt, "member={}: {}", member.name,
                           member.damage->error.message);
    }
    if (member.is_retired()) co_return Status();
    const Status status = co_await scan(member);
    if (!has_error(status, ErrorCode::not_found)) co_return status;
    const std::vector<ContentKey> scanned_keys = member.head.get_log_keys();
    CO_ASSIGN_OR_RETURN(member, co_await read_member_head(job, registration));
    const std::vector<ContentKey> keys = member.head.get_log_keys();
    const auto is_named = [&](const ContentKey& key) { return std::ranges::contains(keys, key); };
    if (!member.is_retired() && std::ranges::all_of(scanned_keys, is_named)) co_return status;
  }
  co_return make_error(ErrorCode::overloaded, "member={} changes faster than it can be read",
                       registration.name);
}

}  // namespace blobpool::gc
