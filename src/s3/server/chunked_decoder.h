#pragma once

#include <optional>
#include <string>

#include "base/hashing.h"
#include "s3/server/authentication.h"

namespace blobpool::s3 {

/// Removes the aws-chunked framing from a request body, and verifies its signatures if it has any.
class ChunkedDecoder {
 public:
  /// `source` must outlive the decoder.
  ChunkedDecoder(ByteSource& source, const Authentication& authentication);

  /// Returns empty Bytes at the end. A chunk's signature is verified by the call after the one
  /// that returned its last bytes.
  Task<Reply<Bytes>> read_next();
  /// Complete once read_next() has reached the end.
  [[nodiscard]] const http::Headers& get_trailers() const { return trailers_; }

 private:
  /// Returns false at the end of the source.
  Task<Reply<bool>> fill_input();
  /// Returns the line without its line break.
  Task<Reply<std::string>> read_line();
  Task<Reply<>> begin_chunk();
  Task<Reply<>> read_trailers();
  Reply<> verify_chunk();
  Reply<> verify_signature(std::string expected, std::string_view actual);

  ByteSource& source_;
  /// Absent if the chunks are unsigned.
  std::optional<Signer> signer_;
  std::string previous_signature_;
  std::string chunk_signature_;
  Hasher chunk_hasher_;
  Bytes input_;
  std::uint64_t remaining_chunk_size_ = 0;
  bool is_in_chunk_ = false;
  bool is_finished_ = false;
  http::Headers trailers_;
};

}  // namespace blobpool::s3
