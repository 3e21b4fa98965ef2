#pragma once

#include <boost/asio/dispatch.hpp>
#include <memory>

#include "base/runtime.h"

namespace blobpool {

/// Returns a pointer that any thread may release, while the object is destroyed on the runtime's.
template <typename T, typename... Arguments>
std::shared_ptr<T> make_shared_on(Runtime& runtime, Arguments&&... arguments) {
  const auto destroy = [executor = runtime.get_executor()](T* object) {
    asio::dispatch(executor, [owned = std::unique_ptr<T>(object)] {});
  };
  return {new T(std::forward<Arguments>(arguments)...), destroy};
}

}  // namespace blobpool
