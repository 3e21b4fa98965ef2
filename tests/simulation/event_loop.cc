#include "simulation/event_loop.h"

#include <algorithm>
#include <boost/asio/execution.hpp>

#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

constexpr std::chrono::sys_days kStartDate = std::chrono::January / 1 / 2030;
// The busiest instant of a correct run has a few thousand events.
constexpr std::uint64_t kMaxEventsPerInstant = 1'000'000;

}  // namespace

/// Queues functions as an io_context does, or after a delay as a pool of worker threads does.
class Process::QueueExecutor {
 public:
  /// Without `worker_pool`, functions go to the run queue.
  QueueExecutor(Process& process, std::optional<WorkerPool> worker_pool)
      : process_(&process), worker_pool_(worker_pool) {}

  [[nodiscard]] asio::execution_context& query(asio::execution::context_t /*tag*/) const noexcept {
    return process_->loop_.context_;
  }
  [[nodiscard]] QueueExecutor require(asio::execution::blocking_t::never_t /*tag*/) const {
    QueueExecutor executor = *this;
    executor.can_run_inline_ = false;
    return executor;
  }

  template <typename Function>
  void execute(Function function) const {
    if (worker_pool_) {
      const Duration delay = from_seconds(to_seconds(process_->options_.max_offload_delay) *
                                          process_->loop_.random_.generate_fraction());
      process_->offloaded_handlers_.emplace(process_->loop_.now_ + delay, std::move(function));
      if (worker_pool_ == WorkerPool::background) process_->loop_.record_background_delay(delay);
    } else if (can_run_inline_ && process_->is_running_handler_) {
      function();
    } else {
      process_->ready_handlers_.emplace_back(std::move(function));
    }
    std::vector<Process*>& active_processes = process_->loop_.active_processes_;
    if (process_->runtime_.is_stopped() && !std::ranges::contains(active_processes, process_)) {
      active_processes.push_back(process_);
    }
  }

  friend bool operator==(const QueueExecutor&, const QueueExecutor&) noexcept = default;

 private:
  Process* process_;
  std::optional<WorkerPool> worker_pool_;
  bool can_run_inline_ = true;
};

Process::Process(EventLoop& loop, const ProcessOptions& options)
    : loop_(loop),
      options_(options),

      random_(loop.random_.generate_bits()),
      runtime_(QueueExecutor(*this, std::nullopt), *this, random_,
               QueueExecutor(*this, WorkerPool::foreground),
               QueueExecutor(*this, WorkerPool::background)) {}

void Process::pause_for(Duration duration) {
  if (!runtime_.is_stopped()) resume_time_ = std::max(resume_time_, loop_.now_ + duration);
}

void Process::resume() {
  resume_time_ = loop_.now_;
  interrupt_countdown_ = 0;
}

void Process::shift_monotonic_clock(Duration offset) {
  options_.monotonic_offset += offset;
  if (alarm_time_ != kNoDeadline) set_alarm(local_alarm_time_, std::move(alarm_callback_));
}

void Process::stop() {
  resume();
  runtime_.stop();
}

void Process::set_interrupt(std::uint64_t handler_count, std::function<void()> interrupt) {
  interrupt_countdown_ = handler_count;
  interrupt_ = std::move(interrupt);
}

TimePoint Process::get_time() const {
  const double drift = static_cast<double>(loop_.now_.time_since_epoch().count()) *  //
                       options_.clock_drift;
  return loop_.now_ + options_.monotonic_offset + Duration(static_cast<Duration::rep>(drift));
}

WallTime Process::get_wall_time() const {
  const Duration period = options_.wall_clock_jitter_period;
  const std::int64_t sign = period == 0s ? draw_value(loop_.random_, {-1, 0, 1})
                                         : (loop_.now_.time_since_epoch() / period % 2 * 2) - 1;
  const Duration jitter = options_.wall_clock_jitter * sign;
  return std::chrono::floor<WallTime::duration>(
      kStartDate + (get_time() - options_.monotonic_offset).time_since_epoch() +
      options_.wall_clock_offset + jitter);
}

// Rounding can make the alarm a nanosecond early, in which case the runtime sets it again.
void Process::set_alarm(TimePoint time, std::function<void()> callback) {
  alarm_callback_ = std::move(callback);
  local_alarm_time_ = time;
  const TimePoint now = get_time();
  if (time == kNoDeadline || time <= now) {
    alarm_time_ = time == kNoDeadline ? kNoDeadline : loop_.now_;
    return;
  }
  alarm_time_ =
      loop_.now_ +
      std::max(1ns, std::chrono::ceil<Duration>((time - now) / (1 + options_.clock_drift)));
}

TimePoint Process::get_next_event_time() const {
  TimePoint time = ready_handlers_.empty() ? alarm_time_ : loop_.now_;
  if (!offloaded_handlers_.empty()) time = std::min(time, offloaded_handlers_.begin()->first);
  return std::max(time, resume_time_);
}

void Process::run_next_event() {
  // After a pause, the order of the expired timers and the replies that have arrived is arbitrary.
  const bool is_alarm_first = alarm_time_ < loop_.now_ && loop_.random_.generate_below(2) == 0;
  if (!ready_handlers_.empty() && !is_alarm_first) {
    Handler handler = std::move(ready_handlers_.front());
    ready_handlers_.pop_front();
    is_running_handler_ = true;
    handler();
    is_running_handler_ = false;
  } else if (alarm_time_ <= loop_.now_) {
    alarm_time_ = kNoDeadline;
    std::exchange(alarm_callback_, {})();
  } else {
    offloaded_handlers_.extract(offloaded_handlers_.begin()).mapped()();
  }
  if (interrupt_countdown_ == 0) return;
  if (--interrupt_countdown_ == 0) std::exchange(interrupt_, {})();
}

Process& EventLoop::add_process(const ProcessOptions& options) {
  return *active_processes_.emplace_back(&processes_.emplace_back(*this, options));
}

WallTime EventLoop::get_wall_time() const {
  return std::chrono::floor<WallTime::duration>(kStartDate + now_.time_since_epoch());
}

void EventLoop::record_background_delay(Duration delay) {
  const TimePoint start_time = std::max(now_, background_end_time_);
  background_end_time_ = std::max(start_time, now_ + delay);
  background_busy_duration_ += background_end_time_ - start_time;
}

bool EventLoop::run_next_event() {
  Process* next_process = nullptr;
  TimePoint next_time = kNoDeadline;
  for (Process* process : active_processes_) {
    const TimePoint time = process->get_next_event_time();
    if (time < next_time) std::tie(next_process, next_time) = std::pair(process, time);
    if (next_time <= now_) break;
  }
  if (next_process == nullptr) return false;
  now_ = std::max(now_, next_time);
  next_process->run_next_event();
  if (next_process->runtime_.is_stopped() && next_process->get_next_event_time() == kNoDeadline) {
    std::erase(active_processes_, next_process);
  }
  return true;
}

bool EventLoop::run_until(const std::function<bool()>& is_finished) {
  std::uint64_t instant_event_count = 0;
  while (!is_finished()) {
    const TimePoint previous_time = now_;
    if (!run_next_event()) return false;
    instant_event_count = now_ == previous_time ? instant_event_count + 1 : 0;
    if (instant_event_count > kMaxEventsPerInstant) return false;
  }
  return true;
}

bool EventLoop::stop_processes() {
  // A handler that was ready can still add a process.
  std::size_t stopped_count = 0;
  std::ignore = run_until([&] {
    if (std::exchange(stopped_count, processes_.size()) < processes_.size())
      std::ranges::for_each(processes_, &Process::stop);
    return false;
  });
  return std::ranges::all_of(
      processes_, [](const Process& process) { return process.runtime_.get_task_count() == 0; });
}

}  // namespace blobpool::simulation
