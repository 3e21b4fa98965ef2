#include "filesystem/rename_gate.h"

namespace blobpool::filesystem {

Task<FileStatus> RenameGate::request_rename() {
  if (!attempt_ || attempt_->has_arrived.is_ready()) co_return make_errno(EBUSY);
  const Attempt attempt = *attempt_;
  attempt.has_arrived.set_value(true);
  co_await attempt.is_allowed.wait(runtime_.get_time() + kDecisionTimeout);
  attempt.is_allowed.set_value(false);
  co_return attempt.is_allowed.get_value() ? FileStatus() : make_errno(EBUSY);
}

Task<bool> RenameGate::hold_rename() {
  finish_rename(false);
  const Attempt attempt{Future<bool>(runtime_), Future<bool>(runtime_)};
  attempt_ = attempt;
  co_await attempt.has_arrived.wait();
  co_return attempt.has_arrived.get_value();
}

bool RenameGate::finish_rename(bool is_allowed) {
  const std::optional<Attempt> attempt = std::exchange(attempt_, std::nullopt);
  if (!attempt) return false;
  attempt->has_arrived.set_value(false);
  attempt->is_allowed.set_value(is_allowed && attempt->has_arrived.get_value());
  return attempt->is_allowed.get_value();
}

}  // namespace blobpool::filesystem
