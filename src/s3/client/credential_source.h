#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "blobpool/options.h"
#include "s3/signature.h"

struct aws_credentials_provider;  // NOLINT(readability-identifier-naming)

namespace blobpool::s3 {

struct CredentialSource {
  std::string_view name;
  std::shared_ptr<aws_credentials_provider> provider;
};

/// Returns the first source that has any setting, of: the environment, the profile (with its role),
/// a web identity token, credential_process, single sign-on, the container's endpoint, and instance
/// metadata. Fails if its settings are incomplete. `options.region` must be set. Sends no request.
Result<CredentialSource> select_credential_source(const StoreOptions& options);

struct ExpiringCredentials {
  Credentials credentials;
  std::optional<WallTime> expires_at;
};

/// Blocks while it queries the selected source. Fails with `access_denied` if there is no usable
/// source, and with `storage_unavailable` if the query fails.
Result<ExpiringCredentials> fetch_credentials(const StoreOptions& options,
                                              const std::stop_token& stop_token);

}  // namespace blobpool::s3
