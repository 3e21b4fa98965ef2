#include "replication/follow/table_comparison.h"

#include <ranges>

#include "refs/state/name_changes.h"

namespace blobpool {
namespace {

constexpr RequestOptions kOptions{RequestClass::metadata};

void record_seen_version(const std::string& table, const Version& last, const NamespaceSummary& own,
                         Comparison& comparison) {
  const Version seen{last.origin, own.get_seen_sequence(table, last.origin)};
  if (seen < last) comparison.seen_versions.push_back({table, seen});
}

/// `records` are the source's refs minus this member's.
void add_differences(const std::string& table, std::vector<RefRecord> records,
                     const NamespaceSummary& source, NamespaceId own_id,
                     const NamespaceSummary& own, Comparison& comparison) {
  Transaction& transaction = comparison.transaction;
  for (const auto group : records | std::views::chunk_by(is_same_ref)) {
    const bool is_relocated = group.size() > 1;
    const auto& [named, weight] = *std::ranges::max_element(group, {}, &RefRecord::weight);
    const Version& version = named.ref.version;
    if (weight > 0 && (is_relocated || version.origin == own_id || !own.has_seen(table, version))) {
      transaction.puts.push_back({table, named.part, named.ref});
    } else if (weight < 0 && source.has_seen(table, version)) {
      transaction.drops.push_back({table, named.part, named.ref});
    }
  }
}

}  // namespace

bool is_same_ref(const RefRecord& left, const RefRecord& right) {
  return left.named.part == right.named.part && left.named.ref.version == right.named.ref.version;
}

bool Comparison::is_current(const NamespaceSummary& own) const {
  return std::ranges::all_of(seen_versions, [&](const TableVersion& seen) {
    return own.get_seen_sequence(seen.table, seen.version.origin) == seen.version.sequence;
  });
}

Task<Result<Comparison>> expand_skipped_versions(Transaction transaction, const TableFilter& filter,
                                                 const NamespaceState& own) {
  Comparison comparison{transaction};
  std::vector<SkippedVersions> ranges;
  std::vector<RecordSum> sums;
  for (const SkippedVersions& skipped : transaction.skipped_versions) {
    if (!filter.matches_table(skipped.table)) continue;
    record_seen_version(skipped.table, skipped.version, own.summary, comparison);
    if (own.summary.get_seen_sequence(skipped.table, skipped.version.origin) >
        skipped.previous_sequence) {
      ranges.push_back(skipped);
      sums.push_back(RecordSum::from_table(own.refs.get_table(skipped.table)));
    }
  }
  auto logged_refs = index_refs(transaction.puts);
  logged_refs.merge(index_refs(transaction.drops));
  CO_RETURN_IF_ERROR(co_await visit_sums(
      own.refs.get_cache(), std::move(sums), kOptions,
      [&](std::size_t index, RecordScanner& scanner) -> Task<Status> {
        const auto& [table, last, previous_sequence] = ranges[index];
        const Version previous{last.origin, previous_sequence.value()};
        while (scanner.has_next_page()) {
          CO_ASSIGN_OR_RETURN(const auto records, co_await scanner.read_page(kOptions));
          for (const auto& [named, weight] : records) {
            const Version& version = named.ref.version;
            if (version > previous && version <= last &&
                !logged_refs.contains({table, named.part, version})) {
              comparison.transaction.drops.push_back({table, named.part, named.ref});
            }
          }
        }
        co_return Status();
      }));
  co_return comparison;
}

Task<Status> compare_tables(std::vector<std::string> tables, const NamespaceState& source,
                            NamespaceId own_id, const NamespaceState& own,
                            std::size_t max_change_count, ComparisonVisitor visit) {
  std::vector<Comparison> versions(tables.size());
  std::vector<RecordSum> sums;
  for (auto&& [table, comparison] : std::views::zip(tables, versions)) {
    sums.push_back(
        RecordSum::from_difference(source.refs.get_table(table), own.refs.get_table(table)));
    comparison.transaction.skipped_versions = source.summary.list_versions(table);
    for (const SkippedVersions& skipped : comparison.transaction.skipped_versions) {
      record_seen_version(table, skipped.version, own.summary, comparison);
    }
  }
  Comparison step;
  std::size_t table_count = 0;
  CO_RETURN_IF_ERROR(co_await visit_sums(
      own.refs.get_cache(), std::move(sums), kOptions,
      [&](std::size_t index, RecordScanner& scanner) -> Task<Status> {
        if (step.transaction.get_change_count() >= max_change_count) {
          CO_RETURN_IF_ERROR(
              co_await visit(std::exchange(step, {}), std::exchange(table_count, 0)));
        }
        while (scanner.has_next_page()) {
          CO_ASSIGN_OR_RETURN(auto records, co_await scanner.read_page(kOptions));
          add_differences(tables[index], std::move(records), source.summary, own_id, own.summary,
                          step);
        }
        step.transaction.skipped_versions.append_range(
            versions[index].transaction.skipped_versions);
        step.seen_versions.append_range(versions[index].seen_versions);
        ++table_count;
        co_return Status();
      }));
  co_return co_await visit(std::move(step), table_count);
}

}  // namespace blobpool
