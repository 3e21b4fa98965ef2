#include "http/slow_clients/reply_writer.h"

#include "base/errors.h"

namespace blobpool::http {
namespace {

// The allowance of a reply that finds the budget used up by others that wait for their clients,
// and of a listing, for whose memory others may be queued.
constexpr Duration kUnbudgetedWaitTime = 20ms;

}  // namespace

Task<Status> ReplyWriter::reserve_memory(std::uint64_t size) {
  if (budget_ == nullptr) co_return Status();
  reserved_size_ = size;
  if (size == 0) memory_ = nullptr;
  if (size == 0 || memory_) co_return Status();
  CO_ASSIGN_OR_RETURN(memory_, co_await ClientBudget::acquire_memory(budget_->listings, size));
  co_return Status();
}

Task<Status> ReplyWriter::write_all(ByteChain content, ByteSource* stream) {
  if (budget_ == nullptr) co_return co_await connection_.write_all(std::move(content));
  const std::uint64_t size = content.size();
  const auto wait = [this](Duration timeout) { return connection_.wait_until_writable(timeout); };
  ByteChain output;
  while (!content.empty() || !output.empty()) {
    if (output.empty()) CO_RETURN_IF_ERROR(co_await connection_.encode_output(content, output));
    if (!spool_) {
      CO_RETURN_IF_ERROR(connection_.send_output(output));
      if (output.empty()) continue;
      if (!memory_) memory_ = budget_->replies.try_acquire(size);
      const Duration limit =
          memory_ && reserved_size_ == 0 ? WaitAllowance::kMaxDuration : kUnbudgetedWaitTime;
      if (co_await allowance_.spend_time(wait, limit)) continue;
    }
    CO_RETURN_IF_ERROR(co_await write_to_slow_client(std::exchange(output, {}),
                                                     std::exchange(content, {}), stream));
  }
  allowance_.record_transfer(size);
  if (stream == nullptr) co_return Status();
  co_return co_await reserve_memory(reserved_size_);
}

Task<Status> ReplyWriter::write_to_slow_client(ByteChain output, ByteChain content,
                                               ByteSource* stream) {
  BodySpool& spool = spool_ ? *spool_ : spool_.emplace(*budget_);
  while (!output.empty() && co_await spool.append_bytes(output)) {
    output = {};
    CO_RETURN_IF_ERROR(co_await connection_.encode_output(content, output));
  }
  // Until here, the stream's budget has accounted for the bytes.
  if (stream != nullptr) stream->release_memory();
  memory_ = nullptr;
  // A listing retains its version of the table until it has been generated.
  const bool is_generated = reserved_size_ > 0;
  if (is_generated && output.empty() && spool.get_size() < BodySpool::kTargetSize)
    co_return Status();
  CO_RETURN_IF_ERROR(co_await send_spool());
  // What the spool has refused.
  while (!output.empty()) {
    co_await connection_.wait_until_writable();
    CO_RETURN_IF_ERROR(connection_.send_output(output));
  }
  co_return co_await connection_.write_all(std::move(content));
}

Task<Status> ReplyWriter::send_spool() {
  if (!spool_) co_return Status();
  memory_ = nullptr;
  BodySpool& spool = *spool_;
  while (spool.get_size() > 0) {
    co_await connection_.wait_until_writable();
    const SharedSemaphore::Permit transfer = co_await budget_->spool_transfers.acquire(1);
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await spool.read_prefix(ClientBudget::kTransferSize));
    ByteChain output(bytes);
    CO_RETURN_IF_ERROR(connection_.send_output(output));
    spool.remove_prefix(bytes.size() - output.size());
  }
  spool_.reset();
  co_return Status();
}

}  // namespace blobpool::http
