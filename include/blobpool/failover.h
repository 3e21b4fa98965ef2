#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "blobpool/handover.h"
#include "blobpool/time.h"

namespace blobpool {

class Member;

/// An engine that has not answered for this time counts as down.
inline constexpr Duration kEngineTimeout = std::chrono::seconds(10);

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
  /// The tables whose changes the engine does not refuse by itself. Their next writer waits until
  /// they have left this set, or the engine has been down since their handover.
  [[nodiscard]] virtual std::set<std::string> list_writable_tables() const { return {}; }
  /// How long ago the engine was last known to be down, unless it has answered since.
  [[nodiscard]] virtual std::optional<Duration> get_time_since_failure() const { return {}; }
  /// Returns `options`, in whose `excluded_tables` are also those that must stay with `old_writer`.
  virtual Task<Result<PromotionOptions>> plan_failover(Member& member, std::string old_writer,
                                                       PromotionOptions options) = 0;
};

}  // namespace blobpool
