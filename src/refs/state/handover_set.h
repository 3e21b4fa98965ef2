#pragma once

#include <span>
#include <string>
#include <vector>

#include "blobpool/result.h"
#include "format/handover.h"

namespace blobpool {

/// The handovers that a namespace knows, in the order of their terms.
///
/// At first every member has the right to write every table. A handover moves the old writer's
/// right, if it has one at that term, to the new writer. The result depends only on the set, so a
/// handover that arrives late, or again, undoes no newer one. Followers copy all handovers of their
/// sources, so whoever knows one also knows those that led to it.
class HandoverSet {
 public:
  [[nodiscard]] const std::vector<Handover>& get_handovers() const { return handovers_; }
  [[nodiscard]] std::uint64_t get_max_term() const {
    return handovers_.empty() ? 0 : handovers_.back().term;
  }
  /// Grows with every change of this object.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }

  /// Removes the handovers that another supersedes, in whatever order the two arrive.
  void add_handovers(std::span<const Handover> handovers);
  /// Returns those of `handovers` that add_handovers() would not ignore.
  [[nodiscard]] std::vector<Handover> select_unknown(std::span<const Handover> handovers) const;

  /// Returns the member that writes `table` in place of `member`, or nullptr if `member` has a
  /// right to write it: its first one, or one that it has received. Ignores the handovers that
  /// `acceptor` has yet to accept.
  [[nodiscard]] const std::string* find_successor(const std::string& table, std::string_view member,
                                                  std::string_view acceptor = {}) const;
  /// Fails with `conflict` if `member` has a successor, and with a transient error if it has yet to
  /// accept the table.
  [[nodiscard]] Status check_write(const std::string& table, std::string_view member) const;

  /// The handovers to `member` that it has not accepted.
  [[nodiscard]] std::vector<Handover> list_unaccepted(std::string_view member) const;
  /// `handover`, and those whose state its old writer lacked because it died before accepting them.
  /// The new writer needs the state of each one's old writer.
  [[nodiscard]] std::vector<Handover> list_prerequisites(const Handover& handover) const;

 private:
  [[nodiscard]] bool is_known(const Handover& handover) const;

  std::vector<Handover> handovers_;
  std::uint64_t revision_ = 0;
};

}  // namespace blobpool
