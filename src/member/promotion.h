#pragma once

#include "member/services.h"

namespace blobpool {

/// The implementation of Member::promote(). Fails with `conflict` if both members write a selected
/// table under different table IDs, because one table's parts would then replace the other's.
Task<Result<Promotion>> promote_member(Services& services, std::string old_writer,
                                       PromotionOptions options);
Task<Result<std::vector<WriterPart>>> list_writer_parts(const PartServices& services,
                                                        std::string writer,
                                                        std::vector<PartSelector> selectors);

}  // namespace blobpool
