#include "refs/head/successor_lease_grantor.h"

#include <algorithm>

#include "base/errors.h"

namespace blobpool {

Status SuccessorLeaseGrantor::grant_promise(std::uint64_t epoch, TimePoint end_time) {
  if (epoch <= refused_epoch_) {
    return make_error(ErrorCode::conflict, "the successor has claimed epoch={}", refused_epoch_);
  }
  promise_end_ = std::max(promise_end_, end_time);
  return {};
}

bool SuccessorLeaseGrantor::claim_succession(const Head& head, std::uint64_t instance_id,
                                             TimePoint now) {
  // The holder has replaced the claimed version, so the takeover cannot land.
  if (head.epoch > 0 && head.epoch == refused_epoch_ && head.write_id != claimed_write_id_)
    --refused_epoch_;
  if (head.successor_instance_id != instance_id || now < promise_end_) return false;
  refused_epoch_ = head.epoch;
  claimed_write_id_ = head.write_id;
  return true;
}

}  // namespace blobpool
