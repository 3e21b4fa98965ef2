#pragma once

#include <string>

#include "blobpool/options.h"
#include "http/url.h"

namespace blobpool::s3 {

/// Where the requests for a pool go.
struct BucketAddress {
  http::Origin origin;
  std::string bucket;
  /// "/BUCKET" in path style, and empty in virtual-host style.
  std::string bucket_path;
  /// Empty, or ends with "/".
  std::string key_prefix;

  /// The canonical s3://BUCKET/PREFIX.
  [[nodiscard]] std::string get_location() const;
  /// `key` is relative to `key_prefix`.
  [[nodiscard]] std::string get_object_target(std::string_view key) const;
  [[nodiscard]] std::string get_bucket_target(const http::QueryParameters& parameters) const;
};

/// `options.region` must be set. Fails with `invalid_argument`.
Result<BucketAddress> resolve_bucket_address(const StoreOptions& options);

}  // namespace blobpool::s3
