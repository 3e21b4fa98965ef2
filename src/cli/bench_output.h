#pragma once

#include <string>

#include "bench/measurements.h"
#include "bench/workload.h"

namespace blobpool::cli {

/// The output of `blobpool bench` without --json.
std::string format_bench_report(const bench::Report& report, const bench::Workload& workload);

}  // namespace blobpool::cli
