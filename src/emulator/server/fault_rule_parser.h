#pragma once

#include <boost/json/object.hpp>

#include "blobpool/result.h"
#include "emulator/fault_rule.h"

namespace blobpool::emulator {

/// Parses the body of POST /_admin/faults. Fails with `invalid_argument`, naming the field.
Result<FaultRule> parse_fault_rule(const boost::json::object& document);

}  // namespace blobpool::emulator
