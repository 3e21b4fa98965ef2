#pragma once

#include "http/connection.h"
#include "http/slow_clients/body_spool.h"
#include "http/slow_clients/wait_allowance.h"

namespace blobpool::http {

/// Sends one reply. While its client is slow, the reply's stream releases its memory, and the
/// unsent bytes wait in the spool.
class ReplyWriter {
 public:
  /// Without a `budget`, it keeps its memory.
  ReplyWriter(Connection& connection, ClientBudget* budget)
      : connection_(connection), budget_(budget) {}

  /// See ServerRequest::reserve_reply_memory.
  Task<Status> reserve_memory(std::uint64_t size);
  /// `stream` is null, or the source of the reply's body.
  Task<Status> write_all(ByteChain content, ByteSource* stream);
  /// Sends what write_all() has left in the spool. Call it last.
  Task<Status> send_spool();

 private:
  /// `output` is encoded, and `content` follows it.
  Task<Status> write_to_slow_client(ByteChain output, ByteChain content, ByteSource* stream);

  Connection& connection_;
  ClientBudget* budget_;
  WaitAllowance allowance_;
  std::uint64_t reserved_size_ = 0;
  SharedSemaphore::Permit memory_;
  std::optional<BodySpool> spool_;
};

}  // namespace blobpool::http
