#include "http/slow_clients/body_spool.h"

#include "base/errors.h"
#include "base/log.h"

namespace blobpool::http {
namespace {

// After this, the request continues in memory.
constexpr Duration kWriteTimeout = 5s;
// After this, the request fails.
constexpr Duration kReadTimeout = 30s;

}  // namespace

Task<bool> BodySpool::append_bytes(ByteChain content) {
  const std::uint64_t size = content.size();
  if (budget_.disk.is_stalled()) co_return false;
  if (size == 0) co_return true;
  const auto status =
      co_await file_.write_bytes(range_.get_end(), std::move(content), kWriteTimeout);
  if (status) {
    range_.length += size;
  } else {
    log_event(LogLevel::warning, "spool_write_failed", "directory={} error={}",
              budget_.spool_directory.native(), status.error().message());
  }
  co_return status.has_value();
}

Task<Result<Bytes>> BodySpool::read_prefix(std::uint64_t max_size) {
  auto bytes =
      co_await file_.read_bytes({range_.offset, std::min(max_size, range_.length)}, kReadTimeout);
  if (bytes) co_return *std::move(bytes);
  co_return make_error(ErrorCode::overloaded, "cannot read the spool in directory={}: {}",
                       budget_.spool_directory.native(), bytes.error().message());
}

}  // namespace blobpool::http
