#include "refs/state/ref_reader.h"

#include "refs/runs/record_scanner.h"

namespace blobpool {
namespace {

constexpr Duration kLookupTimeout = 10s;
constexpr std::size_t kNoRecordLimit = std::numeric_limits<std::size_t>::max();

bool are_same_runs(const std::vector<RefRun>& left, const std::vector<RefRun>& right) {
  return std::ranges::equal(left, right, {}, &RefRun::index, &RefRun::index);
}

}  // namespace

RequestOptions make_lookup_options(const Runtime& runtime) {
  return {RequestClass::metadata, runtime.get_time() + kLookupTimeout};
}

Error make_node_error_transient(Error error) {
  if (error.code == ErrorCode::not_found) error.code = ErrorCode::storage_unavailable;
  return error;
}

RefList RefReader::get_refs(std::string_view table, std::string_view part) {
  const LayeredTable& layers = refs_.get_table(table);
  std::vector<RefRecord> records = read_run_records(table, layers, part);
  RefList refs = layers.changes ? get_part_refs(layers.changes->puts, part) : RefList();
  if (records.empty() && refs.size() <= 1) return refs;
  for (Ref& ref : std::exchange(refs, {}))
    records.push_back({{{}, std::string(part), std::move(ref)}, 1});
  for (Ref& ref : layers.changes ? get_part_refs(layers.changes->drops, part) : RefList()) {
    records.push_back({{{}, std::string(part), std::move(ref)}, -1});
  }
  for (auto& [named, weight] : consolidate_records(std::move(records))) {
    if (weight > 0) refs.push_back(std::move(named.ref));
  }
  std::ranges::stable_sort(refs, {}, &Ref::modified_at);
  return refs;
}

std::optional<Ref> RefReader::find_version(const NamedRef& named) {
  for (Ref& ref : get_refs(named.table, named.part)) {
    if (ref.version == named.ref.version) return std::move(ref);
  }
  return std::nullopt;
}

std::vector<NamedRef> RefReader::list_refs(const std::string& table) {
  std::vector<NamedRef> refs;
  for (auto& [named, weight] : read_sum(RecordSum::from_table(refs_.get_table(table)))) {
    if (weight > 0) refs.emplace_back(std::move(named)).table = table;
  }
  return refs;
}

std::vector<std::string> RefReader::list_differing_parts(std::string_view table,
                                                         std::string_view other_table) {
  std::vector<std::string> parts;
  const auto add_difference = [&](const LayeredTable& left, const LayeredTable& right) {
    if (left.is_same_view(right)) return;
    for (RefRecord& record : read_sum(RecordSum::from_difference(left, right))) {
      if (parts.empty() || parts.back() != record.named.part)
        parts.push_back(std::move(record.named.part));
    }
  };
  const auto preloaded = differences_.find({std::string(table), std::string(other_table)});
  if (preloaded == differences_.end()) {
    add_difference(refs_.get_table(table), refs_.get_table(other_table));
  } else {
    parts = preloaded->second.parts;
    add_difference(preloaded->second.table, refs_.get_table(table));
    add_difference(preloaded->second.other_table, refs_.get_table(other_table));
  }
  return parts;
}

Task<Result<std::size_t>> RefReader::preload_difference(std::string table,
                                                        std::string other_table) {
  PreloadedDifference difference{refs_.get_table(table), refs_.get_table(other_table)};
  RecordSum sum = RecordSum::from_difference(difference.table, difference.other_table);
  if (sum.get_record_count() <= kLookupsPerStep) co_return 0;
  std::vector<RefName> names;
  for (RecordScanner scanner(refs_.get_cache(), std::move(sum)); scanner.has_next_page();) {
    const RequestOptions options = make_lookup_options(refs_.get_cache()->get_pool().get_runtime());
    CO_ASSIGN_OR_RETURN(
        const auto records,
        (co_await scanner.read_page(options)).transform_error(make_node_error_transient));
    for (const auto& [named, weight] : records) {
      if (!difference.parts.empty() && difference.parts.back() == named.part) continue;
      difference.parts.push_back(named.part);
      names.insert(names.end(), {{table, named.part}, {other_table, named.part}});
    }
  }
  const std::size_t part_count = difference.parts.size();
  differences_[{table, other_table}] = std::move(difference);
  CO_RETURN_IF_ERROR(co_await preload_names(std::move(names)));
  co_return part_count;
}

void RefReader::require_table(std::string_view table) {
  const RecordPage page(nodes_, RecordSum::from_table({refs_.get_table(table).get_stored_part()}),
                        {}, kNoRecordLimit);
}

Task<Status> RefReader::preload_names(std::vector<RefName> names) {
  if (names.size() <= kLookupsPerStep) co_return Status();
  Runtime& runtime = refs_.get_cache()->get_pool().get_runtime();
  const auto visit_names = [&](auto visit) -> Task<> {
    for (const auto step : names | std::views::chunk(kLookupsPerStep)) {
      for (const auto& [table, part] : step) visit(table, part);
      co_await runtime.sleep_for(0s);
    }
  };
  while (true) {
    co_await visit_names(std::bind_front(&RefReader::require_name, this));
    if (is_complete()) break;
    CO_RETURN_IF_ERROR(co_await load_missing_nodes(make_lookup_options(runtime)));
  }
  co_await visit_names([this](const std::string& table, const std::string& part) {
    const StoredTable& stored = refs_.get_table(table);
    std::vector<RefRecord> records = read_run_records(table, stored, part);
    if (records.empty() || !is_complete()) return;
    PreloadedTable& preloaded = preloaded_tables_[table];
    if (!are_same_runs(preloaded.runs, stored.runs)) preloaded = {stored.runs};
    preloaded.records_by_part[part] = std::move(records);
  });
  co_return Status();
}

std::vector<RefRecord> RefReader::read_run_records(std::string_view table,
                                                   const StoredTable& stored,
                                                   std::string_view part) {
  if (const auto preloaded = preloaded_tables_.find(table);
      preloaded != preloaded_tables_.end() && are_same_runs(preloaded->second.runs, stored.runs)) {
    const auto& records_by_part = preloaded->second.records_by_part;
    if (const auto entry = records_by_part.find(part); entry != records_by_part.end())
      return entry->second;
  }
  std::vector<RefRecord> records;
  for (const Bytes& leaf : find_leaves(stored, part)) {
    if (is_complete()) records.append_range(take_records(decode_leaf(leaf, part)));
  }
  return records;
}

Task<Status> RefReader::load_missing_nodes(RequestOptions options) {
  co_return (co_await nodes_.load_missing_packs(options))
      .transform_error(make_node_error_transient);
}

std::vector<Bytes> RefReader::find_leaves(const StoredTable& table, std::string_view part) {
  std::vector<Bytes> nodes;
  for (const RefRun& run : table.runs) {
    const RunIndex* index = nodes_.find_index(run);
    if (index == nullptr) continue;
    const auto leaves = index->get_leaves_from(part);
    if (leaves.empty() || !leaves.front().may_have_part(part)) continue;
    if (auto node = nodes_.find_leaf(run, leaves.front(), 0)) nodes.push_back(*std::move(node));
  }
  return nodes;
}

std::vector<RefRecord> RefReader::read_sum(const RecordSum& sum) {
  RecordPage page(nodes_, sum, {}, kNoRecordLimit);
  return is_complete() ? take_records(page.merge_records()) : std::vector<RefRecord>();
}

std::vector<RefRecord> RefReader::take_records(Result<std::vector<RefRecord>> records) {
  if (!records) nodes_.set_error(records.error());
  return std::move(records).value_or({});
}

}  // namespace blobpool
