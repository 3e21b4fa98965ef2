#pragma once

#include "blobs/blob_context.h"

// Most members upload little, so a scan's read-ahead and cache writes borrow their upload memory.

namespace blobpool {

/// Returns the bytes that can be borrowed now. Half of the upload memory is never lent.
inline std::uint64_t get_idle_memory(const BlobContext& context) {
  const std::uint64_t limit = context.budget.bulk_uploads / 2;
  return limit - std::min(limit, context.bulk_upload_memory.get_used_units());
}

inline std::optional<Semaphore::Permit> borrow_idle_memory(BlobContext& context,
                                                           std::uint64_t byte_count) {
  if (byte_count > get_idle_memory(context)) return std::nullopt;
  return context.bulk_upload_memory.try_acquire({}, byte_count);
}

}  // namespace blobpool
