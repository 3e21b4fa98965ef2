#pragma once

#include "member/request_services.h"

// The lookups of Member.

namespace blobpool {

PartInfo make_part_info(std::string part, const Ref& ref);
std::unexpected<Error> make_part_not_found(const RefName& name);

Task<Result<std::vector<TableInfo>>> list_tables(const CatalogServices& services,
                                                 ListOptions options);
Task<Result<std::vector<CatalogTable>>> list_catalog(const CatalogServices& services);
/// Waits for `min_position`, and returns the name under which a read finds `table` of `snapshot`.
Task<Result<std::string>> wait_for_table(const CatalogServices& services, std::string table,
                                         std::string min_position, std::string snapshot);
/// Fails unless the member is live.
Task<Result<RefList>> read_live_refs(const CatalogServices& services, RefName name);
/// Returns the part's visible ref.
Task<Result<Ref>> find_ref(const CatalogServices& services, RefName name, ReadOptions options);

}  // namespace blobpool
