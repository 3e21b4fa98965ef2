#pragma once

#include <string>

#include "blobpool/bytes.h"

namespace blobpool {

/// Accumulates the bytes of one chunk. It shares large segments and copies small ones, because a
/// small slice can keep a much larger buffer allocated.
class ChunkBuffer {
 public:
  static constexpr std::size_t kMinSharedSize = 16 * kKiB;

  void append_bytes(const Bytes& bytes) {
    if (bytes.size() < kMinSharedSize) {
      copied_bytes_ += bytes.get_view();
      if (copied_bytes_.size() >= kMinSharedSize) flush_copied_bytes();
    } else {
      flush_copied_bytes();
      content_.append(bytes);
    }
  }

  [[nodiscard]] std::size_t get_size() const { return content_.size() + copied_bytes_.size(); }

  ByteChain take_content() {
    flush_copied_bytes();
    return std::exchange(content_, {});
  }

 private:
  void flush_copied_bytes() {
    if (copied_bytes_.empty()) return;
    copied_bytes_.shrink_to_fit();
    content_.append(Bytes(std::exchange(copied_bytes_, {})));
  }

  ByteChain content_;
  std::string copied_bytes_;
};

}  // namespace blobpool
