#include "refs/state/handover_set.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/errors.h"

namespace blobpool {

bool HandoverSet::is_known(const Handover& handover) const {
  const auto known =
      std::ranges::equal_range(handovers_, handover.get_key(), {}, &Handover::get_key);
  if (!known.empty()) return known.front().accepted_sequence >= handover.accepted_sequence;
  return std::ranges::any_of(
      handovers_, [&](const Handover& later) { return later.supersedes_handover(handover); });
}

void HandoverSet::add_handovers(std::span<const Handover> handovers) {
  for (const Handover& handover : handovers) {
    BLOBPOOL_ASSERT(handover.old_writer != handover.new_writer);
    if (is_known(handover)) continue;
    std::erase_if(handovers_, [&](const Handover& known) {
      return known.get_key() == handover.get_key() || handover.supersedes_handover(known);
    });
    handovers_.insert(
        std::ranges::lower_bound(handovers_, handover.get_key(), {}, &Handover::get_key), handover);
    ++revision_;
  }
}

std::vector<Handover> HandoverSet::select_unknown(std::span<const Handover> handovers) const {
  std::vector<Handover> unknown;
  std::ranges::copy_if(handovers, std::back_inserter(unknown),
                       [&](const Handover& handover) { return !is_known(handover); });
  return unknown;
}

const std::string* HandoverSet::find_successor(const std::string& table, std::string_view member,
                                               std::string_view acceptor) const {
  // The members without a right, each with the member that it gave the right to.
  std::map<std::string_view, const std::string*> successors;
  for (const Handover& handover : handovers_) {
    if (handover.accepted_sequence == 0 && handover.new_writer == acceptor) continue;
    if (successors.contains(handover.old_writer) || !handover.covers_table(table)) continue;
    successors[handover.old_writer] = &handover.new_writer;
    successors.erase(handover.new_writer);
  }
  const std::string* successor = nullptr;
  for (auto entry = successors.find(member); entry != successors.end();
       entry = successors.find(*successor)) {
    successor = entry->second;
  }
  return successor;
}

Status HandoverSet::check_write(const std::string& table, std::string_view member) const {
  if (const std::string* successor = find_successor(table, member)) {
    return make_error(ErrorCode::conflict,
                      "member={} has handed table={} over; its writer is member={}", member, table,
                      *successor);
  }
  for (const Handover& handover : list_unaccepted(member)) {
    if (!handover.covers_table(table)) continue;
    return make_error(ErrorCode::not_mounted, "table={} is being handed over from member={}", table,
                      handover.old_writer);
  }
  return {};
}

std::vector<Handover> HandoverSet::list_unaccepted(std::string_view member) const {
  std::vector<Handover> unaccepted;
  std::ranges::copy_if(handovers_, std::back_inserter(unaccepted), [&](const Handover& handover) {
    return handover.accepted_sequence == 0 && handover.new_writer == member;
  });
  return unaccepted;
}

std::vector<Handover> HandoverSet::list_prerequisites(const Handover& handover) const {
  std::vector<Handover> prerequisites{handover};
  for (const Handover& earlier : handovers_ | std::views::reverse) {
    const auto lacks_state = [&](const Handover& later) {
      return earlier.get_key() < later.get_key() && earlier.new_writer == later.old_writer &&
             (earlier.accepted_sequence == 0 || earlier.accepted_sequence > later.sequence);
    };
    if (std::ranges::any_of(prerequisites, lacks_state)) prerequisites.push_back(earlier);
  }
  return prerequisites;
}

}  // namespace blobpool
