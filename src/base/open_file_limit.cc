#include "base/open_file_limit.h"

#include <sys/resource.h>

#include "base/errors.h"

namespace blobpool {

std::size_t raise_open_file_limit() {
  rlimit limit{};
  BLOBPOOL_ASSERT(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

}  // namespace blobpool
