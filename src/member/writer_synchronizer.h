#pragma once

#include <map>
#include <set>

#include "base/shared_call.h"
#include "blobpool/host.h"
#include "member/services.h"

namespace blobpool {

/// Both sides of Member::synchronize_with_writers().
///
/// A writer answers under its lease, so its log up to that position has either every acknowledged
/// write of a table, or the table's handover. After a handover, the round is repeated.
class WriterSynchronizer {
 public:
  /// `host` may be null.
  WriterSynchronizer(Services& services, std::shared_ptr<MemberHost> host);

  Task<Status> synchronize_with_writers(TimePoint deadline);

 private:
  struct Writers {
    /// For each writer, those of its tables that arrive only through another member.
    std::map<NamespaceId, std::vector<std::string>> relayed_tables;
    /// The other sources. Any that runs may have created a table.
    std::set<NamespaceId> other_sources;
    /// Of the newest move, which can be between two of these writers.
    std::uint64_t move_epoch = 0;

    friend bool operator==(const Writers&, const Writers&) = default;
  };

  Task<Result<Bytes>> report_position();
  Task<Status> run_round();
  /// Fails with a transient error while they are changing.
  [[nodiscard]] Result<Writers> list_writers() const;
  Task<Result<bool>> is_running(NamespaceId source, TimePoint deadline);
  Task<Result<Version>> fetch_position(NamespaceId writer, TimePoint deadline);
  Task<Status> catch_up_with(NamespaceId writer, const std::vector<std::string>& relayed_tables,
                             TimePoint deadline);

  Services& services_;
  std::shared_ptr<MemberHost> host_;
  SharedCall rounds_{services_.runtime, [this] { return run_round(); }};
};

}  // namespace blobpool
