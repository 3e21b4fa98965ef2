#pragma once

#include <optional>
#include <stop_token>
#include <string>

#include "blobpool/options.h"
#include "s3/signature.h"

// The standard AWS environment variables, profiles and credential sources.

namespace blobpool::s3 {

/// Fills an empty region and endpoint from the environment and the profile.
StoreOptions apply_aws_environment(StoreOptions options);

/// False with an endpoint or AWS_EC2_METADATA_DISABLED=true, unless `options` ask for the service.
bool is_instance_metadata_allowed(const StoreOptions& options);

struct ExpiringCredentials {
  Credentials credentials;
  std::optional<WallTime> expires_at;
};

/// Blocks while it tries, in order: the environment, the profile (with its role), a web identity
/// token, credential_process, single sign-on, the container's endpoint, and instance metadata.
/// Fails with `access_denied` if no source is configured, and with `storage_unavailable` if the
/// first that is configured fails.
Result<ExpiringCredentials> fetch_credentials(bool uses_instance_metadata,
                                              const std::stop_token& stop_token);

}  // namespace blobpool::s3
