#include "gc/leader/shared_state.h"

#include <algorithm>

#include "gc/job.h"

namespace blobpool::gc {
namespace {

// A drift of 100 ppm adds 0.36 s in this time.
constexpr Duration kClockReadingLifetime = 1h;

}  // namespace

Result<State> State::decode(PoolState pool) {
  State state{std::move(pool)};
  if (state.collector.ParseFromString(state.pool.collector_state.get_view())) return state;
  return make_error(ErrorCode::corrupt, "key={} has an invalid collector_state", kPoolStateKey);
}

bool State::has_round_ended() const {
  return !collector.rounds().empty() &&
         collector.rounds().rbegin()->generation() >= pool.generation;
}

std::uint64_t State::get_delete_rate_limit() const {
  return collector.delete_rate_limit() > 0 ? collector.delete_rate_limit()
                                           : kDefaultDeleteRateLimit;
}

SharedState::SharedState(Pool& pool)
    : pool_(pool), changed_(pool.get_runtime()), update_lock_(pool.get_runtime(), 1) {
  pool.get_runtime().spawn([this]() -> Task<> {
    while (true) {
      changed_.notify_all();
      co_await pool_.get_state_changed().wait();
    }
  });
}

std::shared_ptr<const State> SharedState::get_cached() {
  if (decoded_version_ != pool_.get_cached_state()) {
    decoded_version_ = pool_.get_cached_state();
    if (Result<State> state = State::decode(*decoded_version_)) {
      cached_ = std::make_shared<const State>(*std::move(state));
    }
  }
  return cached_;
}

Task<Result<State>> SharedState::read_state() {
  co_return (co_await pool_.read_state(make_request_options(pool_))).and_then(State::decode);
}

Task<Result<State>> SharedState::update_state(std::function<Result<bool>(State&)> mutate) {
  const RequestOptions options = make_request_options(pool_);
  const auto permit = co_await update_lock_.acquire(1, options.deadline);
  if (!permit) {
    co_return make_error(ErrorCode::storage_unavailable, "an update of {} is still pending",
                         kPoolStateKey);
  }
  const auto mutate_pool_state = [&](PoolState& pool_state) -> Result<bool> {
    ASSIGN_OR_RETURN(State state, State::decode(pool_state));
    ASSIGN_OR_RETURN(const bool is_changed, mutate(state));
    if (!is_changed) return false;
    pool_state = std::move(state.pool);
    pool_state.collector_state = Bytes(state.collector.SerializeAsString());
    return true;
  };
  co_return (co_await pool_.update_state(mutate_pool_state, options)).and_then(State::decode);
}

Task<Status> SharedState::synchronize_clock() {
  const Runtime& runtime = pool_.get_runtime();
  if (clock_reading_ && runtime.get_time() < clock_reading_->second + kClockReadingLifetime) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const GetReply reply,
                      co_await pool_.get_store().get_object({.key = std::string(kPoolConfigKey)},
                                                            make_request_options(pool_)));
  clock_reading_.emplace(reply.store_date.date, runtime.get_time());
  co_return Status();
}

std::int64_t SharedState::get_store_time_ms() const {
  if (!clock_reading_) return 0;
  const auto& [date, received_at] = *clock_reading_;
  return to_milliseconds(date.time_since_epoch() + (pool_.get_runtime().get_time() - received_at));
}

TimePoint SharedState::to_local_time(std::int64_t store_time_ms, Duration max_delay) const {
  const std::int64_t delay_ms =
      std::clamp<std::int64_t>(store_time_ms - get_store_time_ms(), 0, to_milliseconds(max_delay));
  return pool_.get_runtime().get_time() + std::chrono::milliseconds(delay_ms);
}

}  // namespace blobpool::gc
