#pragma once

#include <string>

#include "gc/tuning.h"

namespace blobpool {

struct CollectorOptions {
  std::string member_name;
  /// Whether to compete for the collector's lease and run rounds in the background.
  bool is_enabled = true;
  CollectorTuning tuning;
};

}  // namespace blobpool
