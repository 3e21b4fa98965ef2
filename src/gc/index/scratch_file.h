#pragma once

#include <cstdint>
#include <memory>

#include "blobpool/bytes.h"

namespace blobpool::gc {

/// An unnamed file in the system's temporary directory. Calls block, and are thread-safe.
class ScratchFile {
 public:
  static Result<std::unique_ptr<ScratchFile>> create();
  explicit ScratchFile(int descriptor) : descriptor_(descriptor) {}
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  [[nodiscard]] Status write_at(std::uint64_t offset, const Bytes& content) const;
  [[nodiscard]] Result<Bytes> read_range(ByteRange range) const;

 private:
  int descriptor_;
};

}  // namespace blobpool::gc
