#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

namespace blobpool {

enum class LogLevel : std::uint8_t { debug, info, warning, error, off };

void set_log_level(LogLevel level);
bool is_log_enabled(LogLevel level);

/// Writes one JSON line to standard error. Lines are rate-limited per `event`. Thread-safe.
void write_log(LogLevel level, std::string_view event, std::string_view message);

/// `event` is a constant snake_case name; the message names its values as key=value.
template <typename... Arguments>
void log_event(LogLevel level, std::string_view event, fmt::format_string<Arguments...> format,
               Arguments&&... arguments) {
  if (!is_log_enabled(level)) return;
  write_log(level, event, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace blobpool
