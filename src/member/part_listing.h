#pragma once

#include "member/request_services.h"

// The implementations of Member::open_listing() and Member::list_parts().

namespace blobpool {

Task<Result<std::shared_ptr<PartListing>>> open_listing(const CatalogServices& services,
                                                        std::string table, ListOptions options);
Task<Result<std::vector<PartInfo>>> list_parts(const CatalogServices& services, std::string table,
                                               ListOptions options);

}  // namespace blobpool
