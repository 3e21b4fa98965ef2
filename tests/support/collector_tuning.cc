#include "support/collector_tuning.h"

#include "gc/index/index_builder.h"
#include "gc/index/index_digest.h"

namespace blobpool::testing {
namespace {

Task<Status> compare_with_full_build(gc::IndexStore& store, const gc::HeadSet& heads,
                                     const IndexRoot& root, Generation generation) {
  const gc::Job& round_job = store.get_job();
  gc::Job job(round_job.get_pool(), round_job.get_tuning(),
              {.check_active = [&] { return round_job.check_active(); }});
  gc::IndexStore scratch_store(job);
  CO_ASSIGN_OR_RETURN(const gc::BuiltIndex full,
                      co_await gc::build_index(scratch_store, heads, {.generation = generation}));
  if (full.damage.ByteSizeLong() > 0) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::uint64_t expected_digest,
                      co_await gc::compute_index_digest(scratch_store, full.root, generation));
  CO_ASSIGN_OR_RETURN(const std::uint64_t digest,
                      co_await gc::compute_index_digest(store, root, generation));
  job.get_runtime().record_probe(digest == expected_digest ? "gc_rounds_agree"
                                                           : "gc_rounds_disagree");
  co_return Status();
}

}  // namespace

CollectorTuning make_minimal_collector_tuning(bool is_verified) {
  return {.shard_record_count = 8,
          .block_record_count = 3,
          .window_shard_count = 2,
          .sort_buffer_size = kKiB,
          .max_merge_run_count = 4,
          .max_merge_record_count = 64,
          .delete_list_key_count = 8,
          .small_pool_blob_count = 0,
          .min_indexed_chunk_size = 1,
          .full_round_interval = 6,
          .progress_save_interval = 0s,
          .erasure_delay = 4,
          .observe_incremental_index = is_verified ? compare_with_full_build : nullptr};
}

}  // namespace blobpool::testing
