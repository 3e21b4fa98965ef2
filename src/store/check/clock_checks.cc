// The check of a store's Date headers.

#include "store/check/checks.h"

#include "base/concurrency.h"
#include "base/errors.h"

namespace blobpool::store_check {
namespace {

constexpr double kHeaderResolutionSeconds = 1;
constexpr std::size_t kReadingCount = 64;
// Several connections reach several nodes of the store.
constexpr std::size_t kConnectionCount = 16;
// Spreads the readings over a whole second of the store's clock.
constexpr Duration kMaxReadingDelay = 500ms;
// The protocol tolerates a skew of a quarter of the lease TTL, which is 20 s by default.
constexpr double kTtlToSkewRatio = 4;
constexpr double kMaxSkewSeconds = 5;

}  // namespace

Task<Result<StoreCheck>> measure_clocks(const Context& context) {
  Runtime& runtime = context.runtime;
  const std::string key = context.directory + "clocks";
  CO_RETURN_IF_ERROR(co_await context.put_object({key}));
  const TimePoint start_time = runtime.get_time();
  const WallTime start_date = runtime.get_wall_time();
  // Each reading bounds the offset of one node's clock. Disjoint bounds prove a skew.
  double max_lower_bound = -std::numeric_limits<double>::infinity();
  double min_upper_bound = std::numeric_limits<double>::infinity();
  const auto read_clock = [&](std::size_t /*index*/) -> Task<Status> {
    co_await runtime.sleep_for(runtime.get_random().add_jitter(kMaxReadingDelay));
    CO_ASSIGN_OR_RETURN(const GetReply reply, co_await context.get_object({key}));
    const auto get_offset = [&](TimePoint time) {
      return to_seconds(reply.store_date.date - start_date - (time - start_time));
    };
    max_lower_bound = std::max(max_lower_bound, get_offset(runtime.get_time()));
    min_upper_bound =
        std::min(min_upper_bound, get_offset(reply.store_date.sent_at) + kHeaderResolutionSeconds);
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await run_in_parallel(runtime, kReadingCount, kConnectionCount, read_clock));

  const double skew = std::max(0.0, max_lower_bound - min_upper_bound);
  const double offset = (max_lower_bound + min_upper_bound) / 2;
  StoreCheck check{
      .message = fmt::format(
          "Date differs by {:.1f} s between replies, and by {:+.1f} s from this machine", skew,
          offset),
      .measurements = {{"skew_seconds", skew}, {"offset_seconds", offset}}};
  if (skew > kHeaderResolutionSeconds) {
    check.outcome = skew > kMaxSkewSeconds ? CheckOutcome::failed : CheckOutcome::warning;
    check.message +=
        fmt::format("; --lease-ttl must exceed {:.0f}s", kTtlToSkewRatio * std::ceil(skew));
  }
  co_return check;
}

}  // namespace blobpool::store_check
