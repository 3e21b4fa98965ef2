#include "upgrade/handover_history.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/hashing.h"

namespace blobpool::upgrade {
namespace {

/// A rename record is a grant that covers no table, and whose pattern is the escaped new name.
bool is_rename_record(const Handover& handover, const std::string& table) {
  return is_grant(handover) && handover.old_writer.ends_with("/rename") &&
         handover.table_pattern ==
             absl::StrReplaceAll(table, {{"\\", "\\\\"}, {"*", "\\*"}, {"?", "\\?"}, {"[", "\\["}});
}

}  // namespace

bool is_grant(const Handover& handover) { return handover.old_writer.starts_with("failback/"); }

TableHistory::TableHistory(std::string table, std::span<const Handover> handovers)
    : table_(std::move(table)) {
  for (const Handover& handover : handovers) {
    is_renamed_ = is_renamed_ || is_rename_record(handover, table_);
    if (!handover.covers_table(table_)) continue;
    if (!is_grant(handover)) handovers_.push_back(&handover);
    if (successors_.emplace(handover.old_writer, handover.new_writer).second)
      successors_.erase(handover.new_writer);
  }
}

std::string TableHistory::get_writer(std::string member) const {
  while (successors_.contains(member)) member = successors_.at(member);
  return member;
}

std::set<FollowLink> TableHistory::list_links() const {
  std::set<FollowLink> links;
  for (const Handover* handover : handovers_) {
    for (const FollowLink& link : auto(links)) {
      if (link.source == handover->old_writer && link.followed != handover->new_writer)
        links.insert({link.followed, handover->new_writer});
    }
    links.insert({handover->old_writer, handover->new_writer});
  }
  return links;
}

std::set<std::string> TableHistory::list_pending_sources(const std::string& member) const {
  std::vector<const Handover*> pending;
  std::set<std::string> sources;
  for (const Handover* handover : handovers_ | std::views::reverse) {
    // The old writer of `later` died before it had accepted `handover`.
    const auto lacks_state = [&](const Handover* later) {
      return handover->new_writer == later->old_writer &&
             (handover->accepted_sequence == 0 || handover->accepted_sequence > later->sequence);
    };
    if ((handover->new_writer == member && handover->accepted_sequence == 0) ||
        std::ranges::any_of(pending, lacks_state)) {
      pending.push_back(handover);
      sources.insert(handover->old_writer);
    }
  }
  sources.erase(member);
  return sources;
}

std::map<std::string, FormerWriter> TableHistory::list_former_writers(
    const std::set<std::string>& writers, const std::set<std::string>& origins) const {
  std::map<std::string, FormerWriter> former_writers;
  for (const Handover* handover : handovers_) {
    const std::string& member = handover->old_writer;
    const std::string successor = get_writer(member);
    if (successor != member && writers.contains(successor))
      former_writers[member] = {successor, get_role(member, successor, origins)};
  }
  return former_writers;
}

FormerRole TableHistory::get_role(const std::string& member, const std::string& successor,
                                  std::set<std::string> origins) const {
  origins.erase(successor);
  const bool is_renamed = origins.empty() && is_renamed_;
  const Handover* last_promotion = nullptr;
  for (const Handover* handover : handovers_) {
    if (handover->new_writer == successor) last_promotion = handover;
    if (handover->old_writer != member && origins.erase(handover->old_writer) > 0)
      origins.insert(handover->new_writer);
  }
  BLOBPOOL_ASSERT(last_promotion != nullptr);
  const std::uint64_t checksum = compute_checksum(table_);
  if (!is_renamed && !origins.contains(member) &&
      !std::ranges::binary_search(last_promotion->returned_tables, checksum))
    return FormerRole::none;
  return std::ranges::binary_search(last_promotion->shared_tables, checksum)
             ? FormerRole::shared_writer
             : FormerRole::writer;
}

std::vector<Handover> merge_handovers(std::vector<Handover> handovers) {
  std::ranges::sort(handovers, std::greater(), &Handover::accepted_sequence);
  std::ranges::stable_sort(handovers, {}, &Handover::get_key);
  handovers.erase(std::ranges::unique(handovers, {}, &Handover::get_key).begin(), handovers.end());
  std::vector<Handover> merged;
  for (Handover& handover : handovers) {
    std::erase_if(merged, std::bind_front(&Handover::supersedes_handover, &handover));
    merged.push_back(std::move(handover));
  }
  return merged;
}

void add_successions(Catalog& catalog, std::span<const Handover> handovers) {
  for (const Handover& handover : handovers) {
    if (is_grant(handover)) continue;
    // A failback has such a grant in the same transaction.
    const auto restores_right = [&](const Handover& grant) {
      return is_grant(grant) && grant.new_namespace_id == handover.old_namespace_id &&
             grant.accepted_sequence == handover.sequence &&
             grant.table_pattern == handover.table_pattern;
    };
    catalog.add_succession({++catalog.revision, handover.old_writer, handover.new_writer,
                            handover.table_pattern,
                            std::ranges::any_of(handovers, restores_right)});
  }
}

}  // namespace blobpool::upgrade
