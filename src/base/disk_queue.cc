#include "base/disk_queue.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <set>

#include "base/log.h"
#include "base/notification.h"

namespace blobpool {
namespace {

// How long the destructor waits for the calls in progress.
constexpr Duration kStopTimeout = 500ms;

}  // namespace

struct DiskQueue::Job {
  Call call;
  Notification ended;
  bool is_finished = false;
  bool is_overdue = false;
};

/// Shared with the threads.
struct DiskQueue::State {
  void run_jobs() {
    std::unique_lock lock(mutex);
    while (true) {
      job_queued.wait(lock, [this] { return is_stopping || !queued_jobs.empty(); });
      if (queued_jobs.empty()) break;
      const std::shared_ptr<Job> job = std::move(queued_jobs.front());
      queued_jobs.pop_front();
      const bool is_needed = !job->is_overdue;
      lock.unlock();
      if (is_needed) job->call();
      job->call = nullptr;
      lock.lock();
      job->is_finished = true;
      if (job->is_overdue) --overdue_count;
      job->ended.notify();
    }
    --thread_count;
    thread_ended.notify_all();
  }

  std::mutex mutex;
  std::condition_variable job_queued;
  std::condition_variable thread_ended;
  std::deque<std::shared_ptr<Job>> queued_jobs;
  std::set<std::shared_ptr<Job>> awaited_jobs;
  std::size_t thread_count = 0;
  std::size_t overdue_count = 0;
  bool is_closed = false;
  bool is_stopping = false;
};

DiskQueue::DiskQueue(std::size_t thread_count) : state_(std::make_shared<State>()) {
  state_->thread_count = thread_count;
  while (threads_.size() < thread_count) {
    pthread_setname_np(threads_.emplace_back(&State::run_jobs, state_).native_handle(), "disk");
  }
}

DiskQueue::~DiskQueue() {
  close();
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->job_queued.notify_all();
  const bool have_threads_ended = state_->thread_ended.wait_for(
      lock, kStopTimeout, [this] { return state_->thread_count == 0; });
  lock.unlock();
  for (std::thread& thread : threads_) have_threads_ended ? thread.join() : thread.detach();
}

void DiskQueue::post_call(Call call) {
  if (threads_.empty()) {
    call();
    return;
  }
  const std::scoped_lock lock(state_->mutex);
  state_->queued_jobs.push_back(std::make_shared<Job>(std::move(call)));
  state_->job_queued.notify_one();
}

bool DiskQueue::is_stalled() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->overdue_count > 0;
}

void DiskQueue::close() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_closed = true;
  for (const auto& job : state_->awaited_jobs) job->ended.notify();
}

Task<bool> DiskQueue::wait_for_call(Call call, Duration timeout) {
  const auto job = std::make_shared<Job>(std::move(call));
  std::unique_lock lock(state_->mutex);
  if (state_->is_closed) co_return false;
  state_->queued_jobs.push_back(job);
  state_->awaited_jobs.insert(job);
  lock.unlock();
  state_->job_queued.notify_one();

  co_await job->ended.wait(timeout);
  lock.lock();
  state_->awaited_jobs.erase(job);
  if (job->is_finished) co_return true;
  job->is_overdue = true;
  if (state_->overdue_count++ == 0 && !state_->is_closed) {
    log_event(LogLevel::warning, "disk_stalled",
              "a call on the state directory has exceeded timeout={}s", to_seconds(timeout));
  }
  co_return false;
}

}  // namespace blobpool
