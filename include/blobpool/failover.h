#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "blobpool/handover.h"

namespace blobpool {

class Member;

enum class EngineState : std::uint8_t {
  starting,     ///< It has not answered since the member's start.
  unreachable,  ///< It has stopped answering.
  stale,        ///< It answers, but lacks changes of the tables that the member follows.
  current,
};

/// The database server beside a member, as an automatic failover needs it. The methods are called
/// on the member's thread, and must not block it.
class FailoverEngine {
 public:
  virtual ~FailoverEngine() = default;

  /// A member loses its tables if its engine does not answer, and takes none unless it is current.
  [[nodiscard]] virtual EngineState get_state() const = 0;
  /// The tables whose changes the engine does not refuse by itself. While it answers, their next
  /// writer waits until they have left this set.
  [[nodiscard]] virtual std::set<std::string> list_writable_tables() const { return {}; }
  /// Returns `options`, in whose `excluded_tables` are also those that must stay with `old_writer`.
  virtual Task<Result<PromotionOptions>> plan_failover(Member& member, std::string old_writer,
                                                       PromotionOptions options) = 0;
};

}  // namespace blobpool
