#include "member/position.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace blobpool {
namespace {

constexpr Duration kPositionTimeout = 10s;

}  // namespace

std::string format_position(const Services& services, Sequence sequence) {
  return fmt::format("{}-{}", services.own_namespace.get_id().value(), sequence);
}

Result<Version> parse_position(std::string_view position) {
  const std::pair<std::string_view, std::string_view> fields =
      absl::StrSplit(position, absl::MaxSplits('-', 1));
  const std::optional<NamespaceId> id = parse_namespace_id(fields.first);
  Sequence sequence = 0;
  if (id && absl::SimpleAtoi(fields.second, &sequence)) return Version{*id, sequence};
  return make_error(ErrorCode::invalid_argument, "position={:?} is malformed", position);
}

Task<Result<const NamespaceState*>> wait_for_position(Services& services, std::string min_position,
                                                      std::string table) {
  if (min_position.empty()) co_return services.get_live_state();
  CO_ASSIGN_OR_RETURN(const Version position, parse_position(min_position));
  const auto is_decided = [&] {
    const Result<const NamespaceState*> state = services.get_live_state();
    if (!state) return true;
    if (position.origin == services.own_namespace.get_id()) {
      return (*state)->sequence >= position.sequence;
    }
    // For an origin that is followed through another member there is only the version vector.
    return services.follower.get_applied_sequence(position.origin) >= position.sequence ||
           (*state)->summary.has_seen(table, position);
  };
  if (co_await services.own_namespace.get_memory().get_changed().wait_until(
          is_decided, services.runtime.get_time() + kPositionTimeout)) {
    co_return services.get_live_state();
  }
  co_return make_error(ErrorCode::unproven,
                       "min_position={} was not applied within {} s; it must come from this member "
                       "or from one that it follows",
                       min_position, to_seconds(kPositionTimeout));
}

}  // namespace blobpool
