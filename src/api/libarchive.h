#pragma once

#include <archive.h>
#include <archive_entry.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "blobpool/bytes.h"

namespace blobpool::api {

using ArchiveHandle = std::unique_ptr<archive, int (*)(archive*)>;

/// Takes over `block`, which libarchive has lent. It is a slice of `buffer` if libarchive passed
/// that buffer through, and otherwise a copy.
inline Bytes share_or_copy(const Bytes& buffer, std::string_view block) {
  constexpr std::less_equal<const char*> kIsAtOrBefore;
  if (kIsAtOrBefore(buffer.data(), block.data()) &&
      kIsAtOrBefore(block.data() + block.size(), buffer.data() + buffer.size())) {
    return buffer.get_slice(block.data() - buffer.data(), block.size());
  }
  return Bytes(std::string(block));
}

}  // namespace blobpool::api
