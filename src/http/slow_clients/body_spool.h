#pragma once

#include "base/scratch_file.h"
#include "http/slow_clients/client_budget.h"

namespace blobpool::http {

/// A queue of bytes on the disk.
class BodySpool {
 public:
  /// Where its user stops appending: one large pack, so that a slow upload costs few more PUTs than
  /// a fast one.
  static constexpr std::uint64_t kTargetSize = 36 * kMiB;

  explicit BodySpool(ClientBudget& budget)
      : budget_(budget), file_(budget.disk, budget.spool_directory) {}

  [[nodiscard]] std::uint64_t get_size() const { return range_.length; }
  /// Returns false if the disk is full, stalled or has failed. Append nothing afterwards.
  Task<bool> append_bytes(ByteChain content);
  /// Returns up to `max_size` of the first bytes, without removing them.
  Task<Result<Bytes>> read_prefix(std::uint64_t max_size);
  void remove_prefix(std::uint64_t size) { range_ = {range_.offset + size, range_.length - size}; }

 private:
  ClientBudget& budget_;
  ScratchFile file_;
  ByteRange range_;
};

}  // namespace blobpool::http
