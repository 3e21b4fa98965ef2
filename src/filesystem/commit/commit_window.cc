#include "filesystem/commit/commit_window.h"

#include <algorithm>
#include <cmath>

namespace blobpool::filesystem {
namespace {

// Of a commit's duration. At most this share of independent callers arrives in the window.
constexpr double kWindowShare = 0.4;
constexpr double kMinReturnedShare = 0.6;
constexpr Duration kMaxWindow = 50ms;
constexpr double kSmoothingFactor = 0.125;

}  // namespace

void CommitWindow::record_arrival(TimePoint now) {
  if (now <= end_time_ && returned_count_ < released_count_) ++returned_count_;
}

void CommitWindow::record_commit(TimePoint start_time, TimePoint now, std::size_t released_count) {
  const auto add_sample = [](double& average, auto sample) {
    average = std::lerp(average, static_cast<double>(sample), kSmoothingFactor);
  };
  const double seconds = to_seconds(now - start_time);
  commit_seconds_ = commit_seconds_ == 0 ? seconds : commit_seconds_;
  add_sample(commit_seconds_, seconds);
  add_sample(released_average_, std::exchange(released_count_, released_count));
  add_sample(returned_average_, std::exchange(returned_count_, 0));
  end_time_ = now + std::min(from_seconds(commit_seconds_ * kWindowShare), kMaxWindow);
}

TimePoint CommitWindow::get_end() const {
  const bool is_open = returned_count_ < released_count_ &&
                       returned_average_ > kMinReturnedShare * released_average_;
  return is_open ? end_time_ : TimePoint::min();
}

}  // namespace blobpool::filesystem
