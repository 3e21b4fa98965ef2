#pragma once

#include "member/services.h"

// The implementations of Member::open_listing() and Member::list_parts().

namespace blobpool {

Task<Result<std::shared_ptr<PartListing>>> open_listing(Services& services, std::string table,
                                                        ListOptions options);
Task<Result<std::vector<PartInfo>>> list_parts(Services& services, std::string table,
                                               ListOptions options);

}  // namespace blobpool
