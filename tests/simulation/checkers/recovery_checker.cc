#include "simulation/checkers/recovery_checker.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {
namespace {

std::set<std::pair<RefName, Hash>> list_contents(const std::vector<NamedRef>& refs) {
  std::set<std::pair<RefName, Hash>> contents;
  for (const NamedRef& ref : refs) contents.emplace(ref.get_name(), ref.ref.content_hash);
  return contents;
}

}  // namespace

bool is_drop_of_lost_parts(const PoolHistory& history, const Transaction& transaction) {
  const auto is_lost = [&](const BlobKey& blob) {
    return history.lost_keys.contains(make_blob_key(blob));
  };
  return !history.lost_keys.empty() && transaction.puts.empty() &&
         std::ranges::all_of(transaction.drops, [&](const NamedRef& drop) {
           const auto has_lost_chunk = [&](const ManifestFile& file) {
             return std::ranges::any_of(
                 file.chunks, [&](const Chunk& chunk) { return is_lost(chunk.location.blob); });
           };
           const auto manifest = history.manifest_contents.find(drop.ref.manifest);
           return is_lost(drop.ref.manifest.blob) ||
                  (manifest != history.manifest_contents.end() &&
                   std::ranges::any_of(manifest->second.files, has_lost_chunk));
         });
}

bool record_reissue(Recorder& recorder, const PoolHistory& history, NamespaceHistory& own,
                    const Transaction& transaction) {
  if (own.lost_states.empty() || transaction.reissued_sequence == 0 ||
      list_contents(transaction.drops) != list_contents(transaction.puts)) {
    return false;
  }
  CommittedState& state = own.states.back();
  const RefSet reissued = own.states.at(own.get_last_index() - 1).live & ~state.live;
  if (const RefSet unaffected = reissued & own.lost_states.rbegin()->second.live;
      unaffected.any()) {
    recorder.report_violation("unaffected_ref_reissued", "member={} refs={}", own.member,
                              history.catalog.describe_refs(unaffected));
  }
  for (const SkippedVersions& skipped : transaction.skipped_versions) {
    state.seen |= history.catalog.select_versions(skipped.table, skipped.version);
  }
  for (const RefId id : history.catalog.list_ids(state.seen)) {
    const NamedRef& named = history.catalog.get_ref(id);
    if (named.ref.version.origin == own.id && !is_hidden_table(named.table)) {
      state.seen |= history.catalog.select_versions(named.table, named.ref.version);
    }
  }
  return true;
}

}  // namespace blobpool::simulation
