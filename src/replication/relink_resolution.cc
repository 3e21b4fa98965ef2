#include "replication/relink_resolution.h"

#include "base/log.h"

namespace blobpool {
namespace {

bool contains_version(const RefList& refs, const Version& version) {
  return std::ranges::contains(refs, version, &Ref::version);
}

}  // namespace

Transaction resolve_transaction(const Transaction& source_transaction, const TableFilter& filter,
                                const NamespaceState& own, const Runtime& runtime) {
  const auto is_new = [&](const std::string& table, const Version& version) {
    return filter.matches_table(table) && !own.summary.has_seen(table, version);
  };
  Transaction transaction;
  for (const NamedRef& drop : source_transaction.drops) {
    if (filter.matches_table(drop.table) && own.refs.contains_ref(drop)) {
      transaction.drops.push_back(drop);
    }
  }
  for (const NamedRef& put : source_transaction.puts) {
    const bool is_repeated_by_mistake = !runtime.is_enforced(SafetyRule::skip_seen_versions) &&
                                        filter.matches_table(put.table) &&
                                        !own.refs.contains_ref(put);
    if (is_new(put.table, put.ref.version) || is_repeated_by_mistake)
      transaction.puts.push_back(put);
  }
  return transaction;
}

void resolve_table(const std::string& table, const NamespaceState& source,
                   const NamespaceState& own, Transaction& transaction) {
  for (const PartEntry& entry : own.refs.get_parts(table)) {
    const std::string part(entry.get_name());
    for (const Ref& ref : entry.get_refs()) {
      if (source.summary.has_seen(table, ref.version) &&
          !contains_version(source.refs.get_refs(table, part), ref.version)) {
        transaction.drops.push_back({table, part, ref});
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
