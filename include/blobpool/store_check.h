#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "blobpool/options.h"
#include "blobpool/result.h"

namespace blobpool {

/// In ascending severity.
enum class CheckOutcome : std::uint8_t {
  passed,
  warning,       ///< A pool works, but slower, at a higher price or with less protection.
  inconclusive,  ///< Transient errors or the time limit prevented the check.
  failed,        ///< The store cannot hold a pool.
};

/// Returns the enumerator's name.
std::string_view get_check_outcome_name(CheckOutcome outcome);

struct StoreCheck {
  std::string name;
  CheckOutcome outcome = CheckOutcome::passed;
  std::string message;
  std::map<std::string, double> measurements;
};

struct StoreCheckOptions {
  /// Called after each check, on another thread.
  std::function<void(const StoreCheck&)> observer;
  /// Skips the remaining checks, except the cleanup.
  std::stop_token stop_token;
};

/// Tests a bucket for what the protocol assumes and the tuning depends on. It blocks for a minute
/// at most, writes up to 512 MiB to a directory of its own under the pool's prefix, and deletes
/// that. The prefix may hold a pool that is in use, or none. Fails only if the options are invalid.
Result<std::vector<StoreCheck>> check_store(const StoreOptions& store_options,
                                            const StoreCheckOptions& options = {});

}  // namespace blobpool
