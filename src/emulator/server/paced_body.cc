#include "emulator/server/paced_body.h"

#include "base/errors.h"

namespace blobpool::emulator {
namespace {

class PacedBody final : public ByteSource {
 public:
  PacedBody(Timer& timer, RequestPlan plan, std::shared_ptr<ByteSource> source)
      : timer_(timer), plan_(std::move(plan)), source_(std::move(source)) {}

  Task<Result<Bytes>> read_next() override {
    if (unsent_.empty()) {
      CO_ASSIGN_OR_RETURN(unsent_, co_await source_->read_next());
    }
    // Under a bandwidth rule, small slices let a failed write reveal a closed connection early.
    const Bytes slice = unsent_.get_slice(0, plan_.links.empty() ? kMiB : 64 * kKiB);
    unsent_ = unsent_.get_slice(slice.size());
    due_time_ += plan_.get_transfer_time(slice.size());
    co_await plan_.share_bandwidth(timer_, slice.size(), [] { return false; });
    co_await timer_.sleep_for(due_time_ - timer_.get_time());
    co_return slice;
  }

 private:
  Timer& timer_;
  RequestPlan plan_;
  std::shared_ptr<ByteSource> source_;
  Bytes unsent_;
  TimePoint due_time_ = timer_.get_time();
};

}  // namespace

std::shared_ptr<ByteSource> make_paced_body(Timer& timer, RequestPlan plan,
                                            std::shared_ptr<ByteSource> source) {
  return std::make_shared<PacedBody>(timer, std::move(plan), std::move(source));
}

}  // namespace blobpool::emulator
