#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "format/catalog.h"
#include "format/handover.h"

// Format versions 1 and 2 derive a table's writers from handovers. At first every member has the
// right to write every table. A handover moves the old writer's right, if it has one at that term,
// to the new writer.

namespace blobpool::upgrade {

/// A grant takes the right of an unused name, so that its new writer may create tables again.
bool is_grant(const Handover& handover);

/// The handovers that cover one table.
class TableHistory {
 public:
  TableHistory(std::string table, std::span<const Handover> handovers);

  /// The member that writes the table in place of `member`, or else `member`.
  [[nodiscard]] std::string get_writer(std::string member) const;
  /// Transitively closed.
  [[nodiscard]] std::set<FollowLink> list_links() const;
  /// The members whose state `member` lacks, because it has not accepted a handover.
  [[nodiscard]] std::set<std::string> list_pending_sources(const std::string& member) const;
  /// The members that have handed the table to one of `writers`. `origins` have put refs in it.
  [[nodiscard]] std::map<std::string, FormerWriter> list_former_writers(
      const std::set<std::string>& writers, const std::set<std::string>& origins) const;

 private:
  [[nodiscard]] FormerRole get_role(const std::string& member, const std::string& successor,
                                    std::set<std::string> origins) const;

  std::string table_;
  /// In the order of their terms.
  std::vector<const Handover*> handovers_;
  /// The members without a right, each with the member that it gave the right to.
  std::map<std::string, std::string> successors_;
  /// The table has got its name from a promoted one.
  bool is_renamed_ = false;
};

/// Sorts by term, keeps the accepted copy of each handover, and omits superseded ones.
std::vector<Handover> merge_handovers(std::vector<Handover> handovers);

/// Adds a succession, in a revision of its own, for each of the merged `handovers`.
void add_successions(Catalog& catalog, std::span<const Handover> handovers);

}  // namespace blobpool::upgrade
