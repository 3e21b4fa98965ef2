#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "blobpool/bytes.h"

struct archive;

namespace blobpool::api {

/// Produces a GNU tar archive incrementally. Its output shares the buffers of the file content.
class TarWriter {
 public:
  TarWriter();
  TarWriter(const TarWriter&) = delete;
  TarWriter& operator=(const TarWriter&) = delete;
  ~TarWriter();

  /// Exactly `size` bytes must be appended before the next file or the end.
  void begin_file(const std::string& path, std::uint64_t size);
  void append_bytes(Bytes bytes);
  /// Adds the end-of-archive marker.
  void finish();

  [[nodiscard]] std::size_t get_output_size() const { return output_.size(); }
  /// Returns the output since the previous call.
  ByteChain take_output();

 private:
  Bytes input_;
  ByteChain output_;
  std::uint64_t remaining_file_size_ = 0;
  std::unique_ptr<archive, int (*)(archive*)> archive_;
};

}  // namespace blobpool::api
