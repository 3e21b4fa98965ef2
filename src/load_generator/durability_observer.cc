#include "load_generator/durability_observer.h"

namespace blobpool::bench {
namespace {

// Bounds the delay at the end of a run.
constexpr Duration kPollTimeout = 250ms;

}  // namespace

Task<> DurabilityObserver::observe_replica(const api::Client& replica, const bool& is_finished) {
  std::string position;
  while (!is_finished) {
    const Result<api::ChangeListDocument> changes =
        co_await run_on(threads_.get_next_executor(), replica.read_changes(position, kPollTimeout));
    if (!changes) {
      if (!changes.error().is_transient()) position.clear();
      co_await runtime_.sleep_for(kPollTimeout);
      continue;
    }
    position = changes->position;
    for (const api::TransactionDocument& transaction : changes->transactions) {
      for (const api::ChangeDocument& insert : transaction.inserts)
        record_event(insert.part, false);
    }
  }
}

void DurabilityObserver::record_acknowledgement(const std::string& part) {
  ++acknowledgement_count_;
  record_event(part, true);
}

Task<> DurabilityObserver::wait_until_durable(TimePoint deadline) {
  co_await lag_recorded_.wait_until([this] { return lags_.size() >= acknowledgement_count_; },
                                    deadline);
}

void DurabilityObserver::record_event(const std::string& part, bool is_acknowledgement) {
  const auto [entry, is_first] = first_event_times_.try_emplace(part, runtime_.get_time());
  if (is_first) return;
  lags_.push_back(is_acknowledgement ? 0s : runtime_.get_time() - entry->second);
  first_event_times_.erase(entry);
  lag_recorded_.notify_all();
}

}  // namespace blobpool::bench
