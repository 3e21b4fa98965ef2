find_library(ISAL_LIBRARY isal REQUIRED)
blobpool_add_module(base Boost::headers Boost::json OpenSSL::Crypto fmt::fmt spdlog::spdlog Threads::Threads
                    absl::btree absl::flat_hash_map absl::strings absl::time ${XXHASH_LIBRARY}
  absl::crc32c ${ISAL_LIBRARY})
target_include_directories(blobpool_base PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_precompile_headers(blobpool_base PRIVATE
  <algorithm> <chrono> <deque> <expected> <filesystem> <functional> <map> <memory> <optional>
  <ranges> <set> <string> <variant> <vector> <fmt/format.h> <absl/container/btree_map.h>
  <absl/container/flat_hash_map.h> <boost/asio/awaitable.hpp> <boost/asio/co_spawn.hpp>
  <boost/asio/io_context.hpp> <boost/asio/post.hpp> <boost/asio/use_awaitable.hpp>)
