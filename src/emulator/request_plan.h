#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "blobpool/bytes.h"
#include "emulator/shared_link.h"
#include "s3/list_page.h"

namespace blobpool::emulator {

/// Real or virtual time.
class Timer {
 public:
  virtual ~Timer() = default;
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  virtual Task<> sleep_until(TimePoint time) = 0;

  Task<> sleep_for(Duration duration) {
    if (duration > Duration::zero()) co_await sleep_until(get_time() + duration);
  }
};

/// The latency and faults of one request, decided on its arrival. The order is: upload,
/// `request_delay`, apply, `reply_delay`, reply, download.
struct RequestPlan {
  Duration request_delay{};
  Duration reply_delay{};
  /// 0 is unlimited.
  double connection_bytes_per_second = 0;
  bool is_applied = true;
  /// Replaces the reply.
  std::optional<int> error_status;
  bool is_reply_lost = false;
  bool is_body_truncated = false;
  bool is_body_corrupted = false;
  bool is_list_short = false;
  bool are_list_keys_omitted = false;
  bool is_delete_partial = false;
  std::vector<std::shared_ptr<SharedLink>> links;
  bool has_fault = false;
  /// Selects the bytes and keys that a fault affects.
  std::uint64_t seed = 0;

  /// The time that `byte_count` bytes take at `connection_bytes_per_second`.
  [[nodiscard]] Duration get_transfer_time(std::uint64_t byte_count) const;
  /// Waits for as long as the bandwidth rules require for `byte_count` bytes. Returns false if the
  /// client left meanwhile.
  Task<bool> share_bandwidth(Timer& timer, std::uint64_t byte_count,
                             std::function<bool()> is_client_gone) const;

  /// Each of these returns its argument unchanged unless the plan has the corresponding fault.
  [[nodiscard]] ByteChain corrupt_body(ByteChain body) const;
  [[nodiscard]] s3::ListQuery shorten_query(s3::ListQuery query) const;
  [[nodiscard]] s3::ListPage omit_keys(s3::ListPage page) const;
  [[nodiscard]] bool is_key_delete_failed(std::size_t key_index, std::size_t key_count) const;

 private:
  [[nodiscard]] bool is_selected(std::size_t index, std::size_t count) const;
};

}  // namespace blobpool::emulator
