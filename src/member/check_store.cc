#include "member/host.h"
#include "store/check/checks.h"

namespace blobpool {

Result<std::vector<StoreCheck>> check_store(const StoreOptions& store_options,
                                            const StoreCheckOptions& options) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Host> host, Host::create(store_options));
  return host->run([&]() -> Task<Result<std::vector<StoreCheck>>> {
    co_return co_await store_check::run_checks(host->get_runtime(), host->get_store(), options);
  });
}

}  // namespace blobpool
