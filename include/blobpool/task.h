#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/awaitable.hpp>

namespace blobpool {

namespace asio = boost::asio;

/// A lazily started coroutine. It resumes its caller on the caller's executor.
template <typename T = void>
using Task = asio::awaitable<T>;

using Executor = asio::any_io_executor;

}  // namespace blobpool
