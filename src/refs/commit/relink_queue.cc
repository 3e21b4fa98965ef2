#include "refs/commit/relink_queue.h"

#include <algorithm>
#include <ranges>

#include "base/hashing.h"

namespace blobpool {
namespace {

std::uint64_t compute_name_checksum(std::string_view table, std::string_view part) {
  return compute_checksum(part, compute_checksum(table));
}

}  // namespace

void RelinkQueue::push_relink(PendingRelink relink) {
  relink.transaction.visit_refs([&](const NamedRef& ref) {
    newest_indexes_[compute_name_checksum(ref.table, ref.part)] = popped_count_ + relinks_.size();
  });
  for (const std::string& table : relink.created_tables)
    creation_indexes_[table] = popped_count_ + relinks_.size();
  change_count_ += relink.transaction.get_change_count();
  relinks_.push_back(std::move(relink));
}

void RelinkQueue::add_previous_cursor(const FollowCursor& cursor) {
  if (relinks_.empty()) return;
  auto& cursors = relinks_.back().previous_cursors;
  if (!std::ranges::contains(cursors, cursor.source, &FollowCursor::source)) {
    cursors.push_back(cursor);
  }
}

void RelinkQueue::pop_relinks(std::size_t count) {
  for (; count > 0; --count, ++popped_count_) {
    const Transaction& transaction = relinks_.front().transaction;
    transaction.visit_refs([&](const NamedRef& ref) {
      const auto entry = newest_indexes_.find(compute_name_checksum(ref.table, ref.part));
      if (entry != newest_indexes_.end() && entry->second == popped_count_) {
        newest_indexes_.erase(entry);
      }
    });
    for (const std::string& table : relinks_.front().created_tables) creation_indexes_.erase(table);
    change_count_ -= transaction.get_change_count();
    relinks_.pop_front();
  }
  if (newest_indexes_.empty()) newest_indexes_.clear();  // Frees the table of a large transaction.
}

bool RelinkQueue::changes_name(const RefName& name, std::size_t first_index) const {
  const auto entry = newest_indexes_.find(compute_name_checksum(name.first, name.second));
  return entry != newest_indexes_.end() && entry->second >= popped_count_ + first_index;
}

bool RelinkQueue::creates_table(const std::string& table, std::size_t first_index) const {
  const auto entry = creation_indexes_.find(table);
  return entry != creation_indexes_.end() && entry->second >= popped_count_ + first_index;
}

bool RelinkQueue::has_evidence_for(Generation generation, std::size_t first_index) const {
  return std::ranges::all_of(relinks_ | std::views::drop(first_index), [&](const auto& relink) {
    return !relink.transaction.needs_evidence() || is_in_window(relink.evidence, generation);
  });
}

}  // namespace blobpool
