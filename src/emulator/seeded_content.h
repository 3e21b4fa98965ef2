#pragma once

#include "blobpool/bytes.h"

namespace blobpool::emulator {

/// Collects an upload. It replaces the bytes that equal the payload of a seeded block by a slice of
/// the shared buffer, so the result is always exactly the upload.
class SeededContentBuilder {
 public:
  void append_bytes(Bytes bytes);
  ByteChain finish();

 private:
  void end_payload();

  ByteChain content_;
  /// Of the last header, until a byte differs from it.
  Bytes payload_;
  std::size_t matched_size_ = 0;
  /// The last bytes, if they are outside a block.
  std::string unmatched_tail_;
  bool has_header_ = false;
};

/// Reads `source` to its end through a SeededContentBuilder.
Task<Result<ByteChain>> read_seeded_content(ByteSource& source);

}  // namespace blobpool::emulator
