#pragma once

#include <functional>

#include "base/runtime.h"

namespace blobpool {

/// Stops a runtime from another thread, and blocks until its tasks have ended. `cancel_io` runs on
/// the runtime's thread, and ends the waits that the runtime does not control.
void stop_runtime(Runtime& runtime, const std::function<void()>& cancel_io);

}  // namespace blobpool
