#pragma once

#include <vector>

#include "api/documents.h"
#include "blobpool/transaction.h"

namespace blobpool::server {

/// Converts the body of POST /v1/transactions. An error names the operation and the field.
Result<std::vector<Operation>> parse_operations(const json::value& document);

}  // namespace blobpool::server
