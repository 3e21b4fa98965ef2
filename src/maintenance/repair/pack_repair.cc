#include "maintenance/repair/pack_repair.h"

#include "format/proto_conversion.h"
#include "gc/round/named_packs.h"
#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kPackConcurrency = 32;

/// Returns false if the pack is intact, or no member has it.
Task<Result<bool>> restore_pack(Job& job, MemberClient& members, const HeadSet& heads,
                                ContentKey key, bool is_dry_run) {
  ObjectStore& store = job.get_pool().get_store();
  const Result<Bytes> stored = co_await job.send_request([&](RequestOptions options) {
    return get_by_hash(job.get_runtime(), store, make_node_pack_key(key), key.hash, options);
  });
  if (stored) co_return false;
  if (!is_damage_error(stored.error())) co_return std::unexpected(stored.error());
  CO_ASSIGN_OR_RETURN(const HeadSet running_members,
                      co_await members.list_running_processes(heads));
  proto::CacheRequest request;
  write_message(key, *request.mutable_node_pack());
  CO_ASSIGN_OR_RETURN(
      const std::optional<Bytes> content,
      co_await members.search_caches(running_members, request, [&](const Bytes& candidate) {
        return compute_hash(candidate.get_view()) == key.hash;
      }));
  if (content && !is_dry_run) {
    const PutRequest put{make_node_pack_key(key), *content, key.hash};
    CO_RETURN_IF_ERROR(co_await job.send_request(
        [&](RequestOptions options) { return store.put_object(put, options); }));
  }
  co_return content.has_value();
}

}  // namespace

Task<Result<std::vector<std::string>>> restore_node_packs(Job& job, MemberClient& members,
                                                          const HeadSet& heads, bool is_dry_run) {
  CO_ASSIGN_OR_RETURN(const NamedPacks packs, co_await list_named_packs(job, heads));
  std::vector<ContentKey> keys(std::from_range, packs.keys);
  std::ranges::sort(keys);
  job.begin_phase("checking checkpoints", keys.size());
  std::vector<std::string> restored_keys;
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      job.get_runtime(), keys.size(), kPackConcurrency, [&](std::size_t index) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const bool is_restored,
                            co_await restore_pack(job, members, heads, keys[index], is_dry_run));
        if (is_restored) restored_keys.push_back(make_node_pack_key(keys[index]));
        job.add_progress(1);
        co_return Status();
      }));
  std::ranges::sort(restored_keys);
  co_return restored_keys;
}

}  // namespace blobpool::gc
