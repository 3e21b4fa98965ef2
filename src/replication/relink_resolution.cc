#include "replication/relink_resolution.h"

#include "base/log.h"

namespace blobpool {
namespace {

/// Calls `visit` with the table, part and ref of every ref in the tables that match `filter`.
void visit_refs(const RefTable& refs, const TableFilter& filter, const auto& visit) {
  for (const auto& [table_name, table] : refs.get_tables()) {
    if (!filter.matches_table(table_name)) continue;
    for (const auto& [part, part_refs] : table.parts) {
      for (const Ref& ref : part_refs) visit(table_name, part, ref);
    }
  }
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

Transaction resolve_resynchronization(const NamespaceState& source, const TableFilter& filter,
                                      const NamespaceState& own) {
  Transaction transaction;
  visit_refs(own.refs, filter, [&](const auto& table, const auto& part, const Ref& ref) {
    if (source.summary.has_seen(table, ref.version) &&
        !std::ranges::contains(source.refs.get_refs(table, part), ref.version, &Ref::version)) {
      transaction.drops.push_back({table, part, ref});
    }
  });
  visit_refs(source.refs, filter, [&](const auto& table, const auto& part, const Ref& ref) {
    if (!own.summary.has_seen(table, ref.version)) transaction.puts.push_back({table, part, ref});
  });
  for (const auto& [table, versions] : source.summary.get_version_vectors()) {
    if (!filter.matches_table(table)) continue;
    for (const auto& [origin, sequence] : versions) {
      const Version version{origin, sequence};
      if (!own.summary.has_seen(table, version)) {
        transaction.skipped_versions.push_back({table, version});
      }
    }
  }
  return transaction;
}

std::size_t count_conflicts(const Transaction& transaction, const RefTable& own_refs) {
  std::size_t conflict_count = 0;
  for (const NamedRef& put : transaction.puts) {
    const RefList& refs = own_refs.get_refs(put.table, put.part);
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
