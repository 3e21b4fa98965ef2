#include "replication/follow/relink_resolution.h"

#include <algorithm>

#include "base/log.h"
#include "base/safety_rule.h"
#include "format/private_table.h"
#include "refs/state/name_changes.h"

namespace blobpool {
namespace {

/// Moves the replica of `source_ref`, if there is one, to the greater of their manifests.
void resolve_manifest(const NamedRef& source_ref, RefReader& own_refs, Transaction& transaction) {
  const std::optional<Ref> replica = own_refs.find_version(source_ref);
  if (!replica || replica->manifest >= source_ref.ref.manifest) return;
  transaction.relocations.push_back(
      {{source_ref.table, source_ref.part, *replica}, source_ref.ref.manifest});
}

}  // namespace

Transaction resolve_transaction(const Transaction& source_transaction, const TableFilter& filter,
                                const NamespaceSummary& own, RefReader& own_refs,
                                const Runtime& runtime) {
  Transaction transaction;
  for (const NamedRef& drop : source_transaction.drops) {
    if (!filter.matches_table(drop.table) ||
        source_transaction.discarded_tables.contains(drop.table))
      continue;
    // The replica's manifest differs if a relocation has reached only one of the two members.
    std::optional<Ref> replica = own_refs.find_version(drop);
    if (replica) {
      transaction.drops.push_back({drop.table, drop.part, *std::move(replica)});
    }
  }
  for (const NamedRef& put : source_transaction.puts) {
    if (!filter.matches_table(put.table)) continue;
    const bool is_repeated_by_mistake =
        !runtime.is_enforced(SafetyRule::skip_seen_versions) && !own_refs.find_version(put);
    if (!own.has_seen(put.table, put.ref.version) || is_repeated_by_mistake) {
      transaction.puts.push_back(put);
    } else {
      resolve_manifest(put, own_refs, transaction);
    }
  }
  for (const Relocation& relocation : source_transaction.relocations) {
    if (!filter.matches_table(relocation.previous.table)) continue;
    resolve_manifest(relocation.get_result(), own_refs, transaction);
  }
  for (const SkippedVersions& skipped : source_transaction.skipped_versions) {
    const Sequence seen_sequence = own.get_seen_sequence(skipped.table, skipped.version.origin);
    if (seen_sequence < skipped.version.sequence && filter.matches_table(skipped.table)) {
      transaction.skipped_versions.push_back({skipped.table, skipped.version, seen_sequence});
    }
  }
  return transaction;
}

void replace_private_refs(Transaction& transaction, RefReader& own_refs) {
  const auto is_private = [](const NamedRef& put) {
    return put.table.starts_with(kPrivateTablePrefix);
  };
  if (std::ranges::none_of(transaction.puts, is_private)) return;
  std::set<std::pair<RefName, Version>> dropped_refs;
  for (const NamedRef& drop : transaction.drops)
    dropped_refs.emplace(drop.get_name(), drop.ref.version);
  std::erase_if(transaction.puts, [&](const NamedRef& put) {
    for (const Ref& ref : is_private(put) ? own_refs.get_refs(put.table, put.part) : RefList()) {
      if (ref.version.origin == put.ref.version.origin ||
          dropped_refs.contains({put.get_name(), ref.version}))
        continue;
      // Sequences follow the store's clock, so a re-created member's are above its predecessor's.
      if (ref.version.sequence > put.ref.version.sequence) return true;
      dropped_refs.emplace(put.get_name(), ref.version);
      transaction.drops.push_back({put.table, put.part, ref});
    }
    return false;
  });
  std::erase_if(transaction.relocations, [&](const Relocation& relocation) {
    return dropped_refs.contains({relocation.previous.get_name(), relocation.previous.ref.version});
  });
}

std::size_t count_conflicts(const Transaction& transaction) {
  if (transaction.retained_refs.empty()) return 0;
  const NameChanges changes = list_name_changes(transaction);
  std::size_t conflict_count = 0;
  for (const auto& [table, part, ref] : transaction.puts) {
    const RefList& refs = changes.at({table, part}).refs;
    const auto* const other = std::ranges::find_if(
        refs, [&](const Ref& candidate) { return candidate.content_hash != ref.content_hash; });
    if (other == refs.end()) continue;
    ++conflict_count;
    log_event(LogLevel::warning, "relink_conflict",
              "table={} part={} from origin={} differs from the part from origin={}", table, part,
              ref.version.origin, other->version.origin);
  }
  return conflict_count;
}

}  // namespace blobpool
