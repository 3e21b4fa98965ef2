#include "refs/runs/record_sum.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"

namespace blobpool {
namespace {

// A page of this many records reads one more pack ahead. A point lookup reads none.
constexpr std::size_t kRecordsPerReadAheadExtent = 256;

auto get_identity(const RefRecord* record) {
  const NamedRef& named = record->named;
  return std::tie(named.part, named.ref.version, named.ref.manifest);
}

}  // namespace

RecordSum RecordSum::from_difference(const LayeredTable& minuend, const LayeredTable& subtrahend) {
  RecordSum sum;
  const auto add_terms = [&](const LayeredTable& table, const LayeredTable& other, int weight) {
    std::vector<RefRun> cancelling_runs = other.runs;
    for (const RefRun& run : table.runs) {
      if (const auto equal = std::ranges::find(cancelling_runs, run);
          equal != cancelling_runs.end()) {
        cancelling_runs.erase(equal);
      } else {
        sum.runs.emplace_back(run, weight);
      }
    }
    if (table.changes) sum.changes.emplace_back(table.changes, weight);
  };
  add_terms(minuend, subtrahend, 1);
  add_terms(subtrahend, minuend, -1);
  return sum;
}

std::uint64_t RecordSum::get_record_count() const {
  std::uint64_t count = 0;
  for (const auto& [run, weight] : runs) count += run.record_count;
  for (const auto& [term, weight] : changes) count += term->record_count;
  return count;
}

std::vector<RefRecord> consolidate_records(std::vector<RefRecord> records) {
  if (records.size() <= 1) return records;
  std::vector<RefRecord*> order;
  order.reserve(records.size());
  for (RefRecord& record : records) order.push_back(&record);
  std::ranges::stable_sort(order, {}, get_identity);
  std::vector<RefRecord> result;
  result.reserve(records.size());
  for (auto next = order.begin(); next != order.end();) {
    RefRecord* record = *next++;
    for (; next != order.end() && get_identity(*next) == get_identity(record); ++next) {
      record->weight += (*next)->weight;
    }
    if (record->weight != 0) result.push_back(std::move(*record));
  }
  return result;
}

RecordPage::RecordPage(NodeReader& reader, const RecordSum& sum, std::string first_part,
                       std::size_t record_count)
    : first_part_(std::move(first_part)) {
  const auto has_index = [&](const auto& term) { return reader.find_index(term.first) != nullptr; };
  // Without every index the range is unknown. Counting requests all that are missing.
  if (std::ranges::count_if(sum.runs, has_index) < std::ssize(sum.runs)) return;
  select_range(reader, sum, record_count);
  for (const auto& [run, weight] : sum.runs) {
    for (const RunIndex::Leaf& leaf : reader.find_index(run)->get_leaves_from(first_part_)) {
      if (auto node = reader.find_leaf(
              run, leaf, last_part_ ? record_count / kRecordsPerReadAheadExtent : 0)) {
        leaves_.emplace_back(*std::move(node), weight);
      }
      if (last_part_ && leaf.last_part >= *last_part_) break;
    }
  }
  if (!reader.is_complete()) return;
  for (const auto& [changes, weight] : sum.changes) {
    add_parts(changes->puts, weight);
    add_parts(changes->drops, -weight);
  }
}

void RecordPage::select_range(NodeReader& reader, const RecordSum& sum, std::size_t record_count) {
  for (const RefRun& run : sum.runs | std::views::keys) {
    const RunIndex& index = *reader.find_index(run);
    const auto leaves = index.get_leaves_from(first_part_);
    const std::size_t leaf_count =
        1 + ((record_count - 1) / (run.record_count / index.leaves.size()));
    if (leaf_count < leaves.size()) limit_range(leaves[leaf_count - 1].last_part);
  }
  for (const auto& changes : sum.changes | std::views::keys) {
    for (const PartSet* parts : {&changes->puts, &changes->drops}) {
      auto entry = parts->lower_bound(first_part_);
      for (std::size_t count = 1; entry != parts->end() && count < record_count; ++count) ++entry;
      if (entry != parts->end()) limit_range(entry->get_name());
    }
  }
}

void RecordPage::limit_range(std::string_view last_part) {
  if (is_in_range(last_part)) last_part_ = last_part;
}

bool RecordPage::is_in_range(std::string_view part) const {
  return part >= first_part_ && (!last_part_ || part <= *last_part_);
}

void RecordPage::add_parts(const PartSet& parts, int weight) {
  for (auto entry = parts.lower_bound(first_part_);
       entry != parts.end() && is_in_range(entry->get_name()); ++entry) {
    for (Ref& ref : entry->get_refs()) {
      records_.push_back({{{}, std::string(entry->get_name()), std::move(ref)}, weight});
    }
  }
}

std::optional<std::string> RecordPage::get_next_part() const {
  return last_part_.transform([](const std::string& part) { return part + '\0'; });
}

std::size_t RecordPage::get_size() const {
  std::size_t size = records_.size() * sizeof(RefRecord);
  for (const Bytes& node : leaves_ | std::views::keys) size += node.size();
  return size;
}

Result<std::vector<RefRecord>> RecordPage::merge_records() {
  for (const auto& [node, weight] : leaves_) {
    ASSIGN_OR_RETURN(std::vector<RefRecord> records, decode_leaf(node));
    for (RefRecord& record : records) {
      record.weight *= weight;
      if (is_in_range(record.named.part)) records_.push_back(std::move(record));
    }
  }
  return consolidate_records(std::move(records_));
}

}  // namespace blobpool
