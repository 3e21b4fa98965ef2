#pragma once

#include "base/runtime.h"
#include "blobpool/bytes.h"

namespace blobpool {

/// Hashing or decoding this many bytes takes about as long as two thread switches.
inline constexpr std::uint64_t kMaxInlineComputationSize = 16 * kKiB;

/// Calls `function`, which processes `byte_count` bytes, on a worker thread of `pool` if
/// `byte_count` exceeds kMaxInlineComputationSize. A chain of small steps therefore never waits in
/// the queue of busy workers.
template <typename Function>
Task<std::invoke_result_t<Function>> run_computation(Runtime& runtime, std::uint64_t byte_count,
                                                     Function function,
                                                     WorkerPool pool = WorkerPool::foreground) {
  if (byte_count <= kMaxInlineComputationSize) co_return function();
  co_return co_await runtime.offload(std::move(function), pool);
}

}  // namespace blobpool
