#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "blobpool/time.h"

namespace indicators {
class ProgressBar;
}  // namespace indicators

namespace blobpool::cli {

/// A progress bar on standard error. It appears only on a terminal, and only once the work has
/// lasted a moment; it is erased on destruction. Thread-safe.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  /// `detail` follows the bar.
  void set_progress(std::uint64_t done_count, std::uint64_t total_count, std::string_view detail);
  /// Shows both sizes and the rate as the detail.
  void set_byte_progress(std::uint64_t done_bytes, std::uint64_t total_bytes);

 private:
  std::string label_;
  TimePoint start_time_;
  std::mutex mutex_;
  TimePoint next_draw_time_;
  std::unique_ptr<indicators::ProgressBar> bar_;
};

}  // namespace blobpool::cli
