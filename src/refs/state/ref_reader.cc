#include "refs/state/ref_reader.h"

#include "refs/runs/record_sum.h"

namespace blobpool {
namespace {

constexpr Duration kLookupTimeout = 10s;
constexpr std::size_t kNoRecordLimit = std::numeric_limits<std::size_t>::max();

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
  std::vector<RefRecord> records;
  for (const Bytes& leaf : find_leaves(layers, part)) {
    if (is_complete()) records.append_range(take_records(decode_leaf(leaf, part)));
  }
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
  for (RefRecord& record :
       read_sum(RecordSum::from_difference(refs_.get_table(table), refs_.get_table(other_table)))) {
    if (parts.empty() || parts.back() != record.named.part) {
      parts.push_back(std::move(record.named.part));
    }
  }
  return parts;
}

void RefReader::require_table(std::string_view table) {
  const RecordPage page(nodes_, RecordSum::from_table({refs_.get_table(table).get_stored_part()}),
                        {}, kNoRecordLimit);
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
