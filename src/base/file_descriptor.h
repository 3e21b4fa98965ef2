#pragma once

#include <unistd.h>

#include <boost/scope/unique_fd.hpp>

namespace blobpool {

using FileDescriptor = boost::scope::unique_fd;

}  // namespace blobpool
