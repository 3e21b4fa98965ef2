#pragma once

#include "blobpool/options.h"
#include "blobpool/result.h"

namespace blobpool::s3 {

/// Fills an empty region, endpoint and tls_ca_file from the standard AWS environment variables and
/// the selected profile. Fails as AwsProfiles::load_files() does.
Result<StoreOptions> apply_aws_environment(StoreOptions options);

/// False with an endpoint or AWS_EC2_METADATA_DISABLED=true, unless `options` ask for the service.
bool is_instance_metadata_allowed(const StoreOptions& options);

}  // namespace blobpool::s3
