#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <boost/json/serialize.hpp>
#include <map>
#include <mutex>
#include <utility>

#include "base/clock.h"

namespace blobpool {
namespace {

constexpr Duration kRateWindow = 10s;
constexpr std::uint64_t kMaxLinesPerWindow = 10;

std::atomic<LogLevel> min_level = LogLevel::info;

/// Returns the count of lines suppressed since the previous one, or nullopt to suppress this line.
std::optional<std::uint64_t> admit_line(std::string_view event) {
  struct EventRate {
    TimePoint window_end;
    std::uint64_t line_count = 0;
    std::uint64_t suppressed_count = 0;
  };
  static std::mutex mutex;
  static std::map<std::string, EventRate> rates;

  const std::scoped_lock lock(mutex);
  EventRate& rate = rates[std::string(event)];
  if (const TimePoint now = get_boot_time(); now >= rate.window_end) {
    rate.window_end = now + kRateWindow;
    rate.line_count = 0;
  }
  if (++rate.line_count <= kMaxLinesPerWindow) return std::exchange(rate.suppressed_count, 0);
  ++rate.suppressed_count;
  return std::nullopt;
}

spdlog::logger make_logger() {
  spdlog::logger logger("blobpool", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_level(spdlog::level::debug);
  logger.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v})",
                     spdlog::pattern_time_type::utc);
  return logger;
}

}  // namespace

void set_log_level(LogLevel level) { min_level = level; }

bool is_log_enabled(LogLevel level) { return level >= min_level.load(std::memory_order_relaxed); }

void write_log(LogLevel level, std::string_view event, std::string_view message) {
  static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info,
                                         spdlog::level::warn, spdlog::level::err};
  static spdlog::logger logger = make_logger();
  const auto suppressed_count = is_log_enabled(LogLevel::debug) ? 0 : admit_line(event);
  if (!suppressed_count) return;
  logger.log(
      kLevels.at(std::to_underlying(level)), R"("event":"{}","message":{}{})", event,
      boost::json::serialize(boost::json::string_view(message)),
      *suppressed_count > 0 ? fmt::format(R"(,"suppressed_count":{})", *suppressed_count) : "");
}

}  // namespace blobpool
