#pragma once

#include <string>

#include "load_generator/measurements.h"

namespace blobpool::cli {

/// The output of `blobpool bench` without --json.
std::string format_bench_report(const bench::Report& report);

}  // namespace blobpool::cli
