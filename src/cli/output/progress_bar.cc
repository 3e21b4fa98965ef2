#include "cli/output/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <indicators/progress_bar.hpp>
#include <iostream>

#include "base/clock.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

constexpr Duration kInitialDelay = 300ms;
constexpr Duration kDrawInterval = 100ms;
constexpr std::size_t kBarWidth = 24;
// At 100% the library ends the line, which could then not be erased.
constexpr std::uint64_t kMaxShownPercent = 99;

}  // namespace

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)),
      start_time_(get_boot_time()),
      next_draw_time_(isatty(STDERR_FILENO) != 0 ? start_time_ + kInitialDelay : kNoDeadline) {}

ProgressBar::~ProgressBar() {
  if (bar_) std::cerr << "\r\x1b[2K" << std::flush;
}

void ProgressBar::set_progress(std::uint64_t done_count, std::uint64_t total_count,
                               std::string_view detail) {
  namespace option = indicators::option;
  const std::scoped_lock lock(mutex_);
  if (get_boot_time() < next_draw_time_) return;
  next_draw_time_ = get_boot_time() + kDrawInterval;
  if (!bar_) {
    bar_ = std::make_unique<indicators::ProgressBar>(
        option::PrefixText{label_ + " "}, option::BarWidth{kBarWidth}, option::ShowPercentage{true},
        option::Stream{std::cerr});
  }
  bar_->set_option(option::PostfixText{std::string(detail)});
  bar_->set_progress(
      std::min(100 * done_count / std::max<std::uint64_t>(total_count, 1), kMaxShownPercent));
}

void ProgressBar::set_byte_progress(std::uint64_t done_bytes, std::uint64_t total_bytes) {
  const Duration elapsed = std::max(get_boot_time() - start_time_, kDrawInterval);
  const double rate = static_cast<double>(done_bytes) / to_seconds(elapsed);
  set_progress(done_bytes, total_bytes,
               fmt::format("{} of {}, {}/s", format_size(done_bytes), format_size(total_bytes),
                           format_size(static_cast<std::uint64_t>(rate))));
}

}  // namespace blobpool::cli
