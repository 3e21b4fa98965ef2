#pragma once

#include <array>
#include <cstdint>

#include "store/object_store.h"

namespace blobpool {

struct RequestLimits {
  double max_concurrency = 256;
  /// Credits per second that accrue without any success: the attempt rate in an outage.
  double refill_rate = 0;
  /// Credits that a success earns. The limit falls once more than gain / (1 + gain) of the attempts
  /// fail, so on a saturated store a class with a higher gain displaces one with a lower gain.
  double success_gain = 0;
};

/// Every constant of the request scheduler. journal/request-scheduler.md has their measurements.
struct SchedulerTuning {
  /// The age at which an attempt is overdue: well above what a healthy store takes.
  [[nodiscard]] Duration get_overdue_age(std::uint64_t transfer_size) const {
    return small_overdue_age + from_seconds(static_cast<double>(transfer_size) / overdue_byte_rate);
  }

  /// Over twice the p99 of LIST, the slowest operation of Amazon S3.
  Duration small_overdue_age = 700ms;
  /// A tenth of what one connection to Amazon S3 transfers.
  double overdue_byte_rate = 9e6;
  /// Larger transfers have their own limiter, which also limits their bytes.
  std::uint64_t max_small_transfer_size = 512 * kKiB;
  /// Still larger ones have a third, because they hold their credits for too long for an insert.
  std::uint64_t max_short_transfer_size = 18 * kMiB;
  /// A late transfer that takes less than this multiple of a lone one is limited by its connection
  /// or by latency, not by a shared link, so more transfers raise the throughput.
  double max_uncongested_slowdown = 1.3;
  /// The fraction of its credits that any other late transfer returns.
  double congested_credit_factor = 0.5;

  /// In the order of RequestClass. Renewals bypass their limiter. The refill rates let a member
  /// notice the end of an outage within 250 ms.
  std::array<RequestLimits, kRequestClassCount> class_limits{{
      {.refill_rate = 1, .success_gain = 0},
      {.refill_rate = 4, .success_gain = 0.6},
      {.refill_rate = 1.5, .success_gain = 0.5},
      {.refill_rate = 1.5, .success_gain = 0.4},
      // A full round of the collector then reads 25,000 manifests a second.
      {.max_concurrency = 768, .refill_rate = 0.5, .success_gain = 0.2},
  }};

  struct Credits {
    /// A saturated store fails a third or more of the attempts, so it rarely yields such a run.
    std::uint64_t fast_growth_success_count = 8;
    /// After such a run, the limit grows fourfold per round trip.
    double fast_growth_gain = 3;
    /// Enough for a remount and the first operations; the successes supply the rest.
    double count_after_recovery = 16;
    /// A hedge requires this many unused credits.
    double spare_count = 4;
    /// A lone attempt's latency is the baseline until no attempt has matched it for this long.
    Duration baseline_retention = 10s;
    /// On a congested link, even the refill rate can exceed the capacity. Above zero, so that an
    /// attempt that hangs cannot block the others.
    double congested_refill_factor = 0.25;
  } credits;

  struct ByteCredits {
    /// 2 GB/s at the 1.5 s that the largest packs take.
    double max_in_flight_count = 3 * kGiB;
    /// Bounds what is sent between a loss of bandwidth and its detection.
    double max_count = 256 * kMiB;
    /// Of the bytes in flight that have been timely: longer than the pauses between a writer's
    /// bursts.
    Duration proof_half_life = 10s;
    double count_after_stall = 64 * kMiB;
    /// Per second, while no transfer is in flight.
    double idle_refill_rate = 64 * kMiB;
    /// The multiples of its credits that a timely, and a late but uncongested transfer returns.
    double timely_factor = 3;
    double uncongested_factor = 1.5;
  } byte_credits;

  struct Health {
    /// Failures that make a healthy store `throttled`, unless a run of successes separates them.
    std::uint64_t throttled_failure_count = 3;
    /// Failures in a row that make it `unavailable`. A store that fails 80% of the attempts yields
    /// such a run before 0.5% of its successes.
    std::uint64_t outage_failure_count = 24;
    /// Successes in a row that make it `healthy`. A store that fails half of the attempts yields
    /// such a run after 0.02% of its failures.
    std::uint64_t healthy_success_count = 12;
    /// A member with few requests reaches either state after a shorter run that lasts this long.
    Duration max_run_duration = 2s;
    /// If only one class is throttled, the successes of the others add 8 attempts/s to it at most.
    Duration min_recovery_interval = 2s;
    /// 24 members probe a stalled store with 96 requests/s in all.
    Duration probe_interval = 250ms;
    /// By the sixth probe, the first three are overdue, which a latency outlier does not explain.
    int stall_probe_count = 6;
  } health;

  struct Attempts {
    /// For each class: half a second of work for a healthy store.
    std::size_t max_queued_count = 4096;
    /// For a call without a deadline, and for one attempt: 16 MiB take this long at 280 KB/s.
    Duration max_timeout = 60s;
    /// Extends the timeout of an attempt above 40 MiB.
    double min_byte_rate = 700e3;
    /// If the bandwidth collapses, the transfers that were started together all end after this
    /// multiple of their overdue age, and are then repeated a few at a time, with the full timeout.
    int parallel_transfer_timeout_factor = 3;
    Duration initial_retry_delay = 20ms;
    /// Short, so that a retry adds little to the recovery time; the limiter bounds the rate.
    Duration max_retry_delay = 200ms;
    /// A duplicate that loses to its original shows congestion, which more duplicates would
    /// sustain. For this long, attempts are then repeated four times later.
    Duration repeat_penalty_duration = 5s;
    int max_repeat_doubling_count = 4;
    Duration overdue_poll_interval = 50ms;
    /// Renewal failures in a row that reduce every limit. A store that fails half of the attempts
    /// does this to 6% of the renewals.
    int max_renewal_failure_count = 4;
    /// Longer than the interval between a renewal's resends.
    Duration growth_suspension = 1s;
  } attempts;

  struct Hedges {
    /// A PUT costs 12.5 times as much as a GET, so fewer are hedged.
    double get_fraction = 0.05;
    double put_fraction = 0.02;
    /// On a faster store, the tail is this process's own scheduling, which a hedge only lengthens.
    Duration min_delay = 20ms;
    double max_budget = 10;
    /// After this long, one hedge tests whether the store still refuses overlapping writes.
    Duration conflict_retention = 1min;
  } hedges;

  struct Deletes {
    /// The store counts each key of a batch against its request rate. With this weight, 16 full
    /// batches can be in flight.
    double key_count_per_credit = 64;
    /// Amazon S3 takes up to a few seconds for 1,000 keys.
    Duration time_per_key = 3ms;
  } deletes;
};

}  // namespace blobpool
