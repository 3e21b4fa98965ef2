#include "replication/relink_resolution.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "base/log.h"

namespace blobpool {
namespace {

/// Moves the replica of `source_ref`, if there is one, to the greater of their manifests.
void resolve_manifest(const NamedRef& source_ref, const RefTable& own_refs,
                      Transaction& transaction) {
  const std::optional<Ref> replica = own_refs.find_version(source_ref);
  if (!replica || replica->manifest >= source_ref.ref.manifest) return;
  transaction.relocations.push_back(
      {{source_ref.table, source_ref.part, *replica}, source_ref.ref.manifest});
}

void skip_versions(const std::string& table, const Version& last, const NamespaceSummary& own,
                   Transaction& transaction) {
  const Sequence seen_sequence = own.get_seen_sequence(table, last.origin);
  if (seen_sequence < last.sequence)
    transaction.skipped_versions.push_back({table, last, seen_sequence});
}

using VersionedName = std::tuple<std::string_view, std::string_view, Version>;

absl::btree_set<VersionedName> index_refs(const std::vector<NamedRef>& refs) {
  absl::btree_set<VersionedName> index;
  for (const auto& [table, part, ref] : refs) index.emplace(table, part, ref.version);
  return index;
}

/// The source logs no drop for a version that it skipped, but this member may have its ref.
void resolve_skipped_versions(const Transaction& source_transaction, const TableFilter& filter,
                              const NamespaceState& own, Transaction& transaction) {
  if (source_transaction.skipped_versions.empty()) return;
  auto logged_refs = index_refs(source_transaction.puts);
  logged_refs.merge(index_refs(source_transaction.drops));
  for (const auto& [table, last, previous_sequence] : source_transaction.skipped_versions) {
    if (!filter.matches_table(table)) continue;
    const Version previous{last.origin, previous_sequence.value()};
    for (const PartEntry& entry : own.refs.get_parts(table)) {
      for (const Ref& ref : entry.get_refs()) {
        if (ref.version > previous && ref.version <= last &&
            !logged_refs.contains({table, entry.get_name(), ref.version})) {
          transaction.drops.push_back({table, std::string(entry.get_name()), ref});
        }
      }
    }
    skip_versions(table, last, own.summary, transaction);
  }
}

}  // namespace

Transaction resolve_transaction(const Transaction& source_transaction, const TableFilter& filter,
                                const NamespaceState& own, const Runtime& runtime) {
  Transaction transaction;
  transaction.handovers =
      own.summary.get_handover_set().select_unknown(source_transaction.handovers);
  for (const NamedRef& drop : source_transaction.drops) {
    // The replica's manifest differs if a relocation has reached only one of the two members.
    std::optional<Ref> replica = own.refs.find_version(drop);
    if (replica && filter.matches_table(drop.table)) {
      transaction.drops.push_back({drop.table, drop.part, *std::move(replica)});
    }
  }
  for (const NamedRef& put : source_transaction.puts) {
    if (!filter.matches_table(put.table)) continue;
    const bool is_repeated_by_mistake =
        !runtime.is_enforced(SafetyRule::skip_seen_versions) && !own.refs.find_version(put);
    if (!own.summary.has_seen(put.table, put.ref.version) || is_repeated_by_mistake) {
      transaction.puts.push_back(put);
    } else {
      resolve_manifest(put, own.refs, transaction);
    }
  }
  for (const Relocation& relocation : source_transaction.relocations) {
    if (!filter.matches_table(relocation.previous.table)) continue;
    resolve_manifest(relocation.get_result(), own.refs, transaction);
  }
  resolve_skipped_versions(source_transaction, filter, own, transaction);
  return transaction;
}

void resolve_table(const std::string& table, const NamespaceState& source, const Version& reissued,
                   const NamespaceState& own, Transaction& transaction) {
  for (const PartEntry& entry : own.refs.get_parts(table)) {
    for (const Ref& ref : entry.get_refs()) {
      NamedRef replica{table, std::string(entry.get_name()), ref};
      if (const std::optional<Ref> source_ref = source.refs.find_version(replica)) {
        replica.ref.manifest = source_ref->manifest;
        resolve_manifest(replica, own.refs, transaction);
      } else if (source.summary.has_seen(table, ref.version) ||
                 (ref.version.origin == reissued.origin && ref.version <= reissued)) {
        transaction.drops.push_back(std::move(replica));
      }
    }
  }
  for (const PartEntry& entry : source.refs.get_parts(table)) {
    const std::string part(entry.get_name());
    for (const Ref& ref : entry.get_refs()) {
      if (!own.summary.has_seen(table, ref.version)) transaction.puts.push_back({table, part, ref});
    }
  }
  const auto vector = source.summary.get_version_vectors().find(table);
  if (vector == source.summary.get_version_vectors().end()) return;
  for (const auto& [origin, sequence] : vector->second) {
    skip_versions(table, {origin, sequence}, own.summary, transaction);
  }
}

void add_retained_refs(Transaction& transaction, const RefTable& own_refs) {
  const auto dropped_refs = index_refs(transaction.drops);
  absl::btree_set<std::pair<std::string_view, std::string_view>> names;
  for (const auto* refs : {&transaction.drops, &transaction.puts}) {
    for (const NamedRef& named : *refs) names.emplace(named.table, named.part);
  }
  for (const auto& [table, part] : names) {
    for (Ref& ref : own_refs.get_refs(table, part)) {
      if (dropped_refs.contains({table, part, ref.version})) continue;
      transaction.retained_refs.push_back({std::string(table), std::string(part), std::move(ref)});
    }
  }
}

std::size_t count_conflicts(const Transaction& transaction, const RefTable& own_refs) {
  std::size_t conflict_count = 0;
  std::set<std::tuple<std::string_view, std::string_view, Version>> dropped;
  for (const NamedRef& drop : transaction.drops)
    dropped.emplace(drop.table, drop.part, drop.ref.version);
  for (const NamedRef& put : transaction.puts) {
    const RefList refs = own_refs.get_refs(put.table, put.part);
    const auto* const other = std::ranges::find_if(refs, [&](const Ref& ref) {
      return ref.content_hash != put.ref.content_hash &&
             !dropped.contains({put.table, put.part, ref.version});
    });
    if (other == refs.end()) continue;
    ++conflict_count;
    log_event(LogLevel::warning, "relink_conflict",
              "table={} part={} from origin={} differs from the part from origin={}", put.table,
              put.part, put.ref.version.origin, other->version.origin);
  }
  return conflict_count;
}

}  // namespace blobpool
