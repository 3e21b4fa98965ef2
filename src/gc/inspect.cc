#include "gc/inspect.h"

#include "base/errors.h"

namespace blobpool::gc {

Task<Result<std::string>> inspect_object(Pool& /*pool*/, std::string key) {
  co_return make_error(ErrorCode::unsupported, "key={} cannot be inspected yet", key);
}

}  // namespace blobpool::gc
