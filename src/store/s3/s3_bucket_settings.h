#pragma once

#include <string>
#include <vector>

#include "s3/client/bucket_client.h"

namespace blobpool {

/// Implements S3Store::check_bucket_settings. A setting that cannot be read gives a warning.
/// `requested_encryption` is the algorithm that uploads name, or empty for the bucket's default.
Task<Result<std::vector<std::string>>> check_s3_bucket_settings(s3::BucketClient& client,
                                                                std::string requested_encryption,
                                                                TimePoint deadline);

}  // namespace blobpool
