#pragma once

#include "member/part_bases.h"
#include "member/services.h"

namespace blobpool {

Result<std::shared_ptr<PartWriter>> begin_part(Services& services);

std::shared_ptr<const StagedPart> make_staged_part(Services& services, UploadedPart part,
                                                   PartBases bases = {});

/// Fails with `invalid_argument` unless a writer of this member has returned `part`.
Result<const UploadedPart*> get_uploaded_part(const Services& services, const StagedPart* part);
/// Requires that get_uploaded_part() accepts `part`.
const PartBases& get_part_bases(const StagedPart& part);

}  // namespace blobpool
