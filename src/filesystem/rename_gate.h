#pragma once

#include <map>
#include <string>

#include "base/concurrency.h"
#include "filesystem/types.h"

namespace blobpool::filesystem {

/// Lets an agent decide on a rename while the engine waits for that call, and so holds its locks.
/// The policy selects the renames. Each fails unless the agent allows it.
class RenameGate {
 public:
  /// A rename without a decision fails after this time.
  static constexpr Duration kDecisionTimeout = 8s;

  explicit RenameGate(Runtime& runtime) : runtime_(runtime) {}

  /// Fails with EBUSY, unless hold_rename() is pending and finish_rename() then allows it.
  Task<FileStatus> request_rename(std::string new_name);

  [[nodiscard]] bool is_holding(const std::string& new_name) const {
    return attempts_.contains(new_name) && attempts_.at(new_name).has_arrived.is_ready();
  }

  /// As in ViewHost.
  Task<bool> hold_rename(std::string new_name);
  bool finish_rename(const std::string& new_name, bool is_allowed);

 private:
  struct Attempt {
    Future<bool> has_arrived;
    Future<bool> is_allowed;
  };

  Runtime& runtime_;
  std::map<std::string, Attempt> attempts_;
};

}  // namespace blobpool::filesystem
