#pragma once

#include "member/part_bases.h"
#include "member/request_services.h"

namespace blobpool {

/// Runs before a writer reads a stored part by its name.
using BasePreparer = std::function<Task<Status>(RefName)>;

Result<std::shared_ptr<PartWriter>> begin_part(const PartServices& services, std::string table,
                                               BasePreparer prepare_base);

std::shared_ptr<const StagedPart> make_staged_part(const PartServices& services, UploadedPart part,
                                                   PartBases bases = {});

/// Fails with `invalid_argument` unless a writer of this member has returned `part`.
Result<const UploadedPart*> get_uploaded_part(const PartServices& services, const StagedPart* part);
/// Requires that get_uploaded_part() accepts `part`.
const PartBases& get_part_bases(const StagedPart& part);

}  // namespace blobpool
