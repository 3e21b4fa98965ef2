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

bool has_versions_of(const Transaction& transaction, NamespaceId origin) {
  const auto get_put_origin = [](const NamedRef& put) { return put.ref.version.origin; };
  const auto get_skipped_origin = [](const SkippedVersions& skipped) {
    return skipped.version.origin;
  };
  return std::ranges::contains(transaction.puts, origin, get_put_origin) ||
         std::ranges::contains(transaction.skipped_versions, origin, get_skipped_origin);
}

void RelinkQueue::push_relink(PendingRelink relink, std::set<std::string> created_tables) {
  const std::uint64_t index = popped_count_ + relinks_.size();
  QueuedRelink queued{.encoded_transaction = encode_transaction(relink.transaction),
                      .is_uploaded = std::move(relink.is_uploaded),
                      .applied_at = relink.applied_at,
                      .created_tables = std::move(created_tables)};
  if (relink.has_own_versions) own_versions_end_ = index + 1;
  if (relink.transaction.needs_evidence()) queued.evidence = relink.evidence;
  queued.name_checksums.reserve(relink.transaction.get_change_count());
  relink.transaction.visit_refs([&](const NamedRef& ref) {
    queued.name_checksums.push_back(compute_name_checksum(ref.table, ref.part));
    newest_indexes_[queued.name_checksums.back()] = index;
  });
  for (const std::string& table : queued.created_tables) creation_indexes_[table] = index;
  change_count_ += queued.name_checksums.size();
  relinks_.push_back(std::move(queued));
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
    const QueuedRelink& relink = relinks_.front();
    for (const std::uint64_t checksum : relink.name_checksums) {
      const auto entry = newest_indexes_.find(checksum);
      if (entry != newest_indexes_.end() && entry->second == popped_count_) {
        newest_indexes_.erase(entry);
      }
    }
    for (const std::string& table : relink.created_tables) {
      if (creation_indexes_.at(table) == popped_count_) creation_indexes_.erase(table);
    }
    change_count_ -= relink.name_checksums.size();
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
    return !relink.evidence || is_in_window(*relink.evidence, generation);
  });
}

}  // namespace blobpool
