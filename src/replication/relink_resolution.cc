#include "replication/relink_resolution.h"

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
  return transaction;
}

void resolve_table(const std::string& table, const NamespaceState& source,
                   const NamespaceState& own, Transaction& transaction) {
  for (const PartEntry& entry : own.refs.get_parts(table)) {
    for (const Ref& ref : entry.get_refs()) {
      NamedRef replica{table, std::string(entry.get_name()), ref};
      if (const std::optional<Ref> source_ref = source.refs.find_version(replica)) {
        replica.ref.manifest = source_ref->manifest;
        resolve_manifest(replica, own.refs, transaction);
      } else if (source.summary.has_seen(table, ref.version)) {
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
  for (const auto& [origin, sequence] : source.summary.get_version_vectors().at(table)) {
    const Version version{origin, sequence};
    if (!own.summary.has_seen(table, version)) {
      transaction.skipped_versions.push_back({table, version});
    }
  }
}

std::size_t count_conflicts(const Transaction& transaction, const RefTable& own_refs) {
  std::size_t conflict_count = 0;
  for (const NamedRef& put : transaction.puts) {
    const RefList refs = own_refs.get_refs(put.table, put.part);
    // An origin drops its own earlier ref in the transaction that replaces it.
    if (refs.empty() || refs.front().content_hash == put.ref.content_hash ||
        refs.front().version.origin == put.ref.version.origin) {
      continue;
    }
    ++conflict_count;
    log_event(LogLevel::warning, "relink_conflict",
              "table={} part={} from origin={} differs from the part from origin={}", put.table,
              put.part, put.ref.version.origin, refs.front().version.origin);
  }
  return conflict_count;
}

}  // namespace blobpool
