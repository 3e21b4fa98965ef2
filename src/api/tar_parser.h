#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "blobpool/bytes.h"

namespace blobpool::api {

/// The holes of sparse entries cost the sender nothing and the member a hash pass.
inline constexpr std::uint64_t kMaxTarHoleBytes = 64 * kGiB;

/// Begins a regular file. `path` has no empty, "." or ".." component.
struct TarFile {
  std::string path;
};
/// The current file has the content of an earlier one.
struct TarHardLink {
  std::string target_path;
};
/// The current file continues with `size` zero bytes.
struct TarHole {
  std::uint64_t size = 0;
};
/// Bytes continue the current file.
using TarEvent = std::variant<TarFile, Bytes, TarHardLink, TarHole>;

/// Parses an uncompressed ustar, GNU or pax archive incrementally, without copying file content.
/// Names keep their exact bytes. Directory entries are checked and skipped.
class TarParser {
 public:
  TarParser();
  ~TarParser();

  /// Returns the events that `input` completes. Empty `input` marks the end of the stream, and the
  /// archive is valid only if that last call succeeds. The errors, `invalid_argument` and
  /// `too_large`, are final.
  Result<std::vector<TarEvent>> parse_next(Bytes input);

 private:
  class Fiber;
  std::unique_ptr<Fiber> fiber_;
};

}  // namespace blobpool::api
