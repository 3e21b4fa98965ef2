#include "s3/client/bucket_address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/errors.h"

namespace blobpool::s3 {
namespace {

// A key has at most 1,024 bytes, of which the pool's own layout needs under 256.
constexpr std::size_t kMaxPrefixLength = 768;

bool is_host_name_part(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-._").contains(character);
  });
}

Result<BucketAddress> parse_pool_url(std::string_view url) {
  const auto make_url_error = [url](std::string_view reason) {
    return make_error(ErrorCode::invalid_argument, "pool={:?} is not s3://BUCKET/PREFIX: {}", url,
                      reason);
  };
  std::string_view path = url;
  if (!absl::ConsumePrefix(&path, "s3://")) return make_url_error("it does not start with s3://");
  while (path.ends_with('/')) path.remove_suffix(1);
  const std::vector<std::string_view> segments = absl::StrSplit(path, '/');
  if (!is_host_name_part(segments.front())) return make_url_error("the bucket name is invalid");
  BucketAddress address{.bucket = std::string(segments.front())};
  for (const std::string_view segment : segments | std::views::drop(1)) {
    if (segment.empty() || segment == "." || segment == ".." ||
        std::ranges::any_of(segment, absl::ascii_iscntrl)) {
      return make_url_error("the prefix has a control character, or an empty, . or .. segment");
    }
    address.key_prefix.append(segment).append("/");
  }
  if (address.key_prefix.size() > kMaxPrefixLength) {
    return make_url_error(fmt::format("the prefix exceeds {} bytes", kMaxPrefixLength));
  }
  return address;
}

std::string get_amazon_endpoint(std::string_view region) {
  return fmt::format("https://s3.{}.amazonaws.com{}", region,
                     region.starts_with("cn-") ? ".cn" : "");
}

}  // namespace

std::string BucketAddress::get_location() const {
  return std::string(absl::StripSuffix(fmt::format("s3://{}/{}", bucket, key_prefix), "/"));
}

std::string BucketAddress::get_object_target(std::string_view key) const {
  return fmt::format("{}/{}{}", bucket_path, http::encode_path(key_prefix), http::encode_path(key));
}

std::string BucketAddress::get_bucket_target(const http::QueryParameters& parameters) const {
  return (bucket_path.empty() ? "/" : bucket_path) + http::format_query(parameters);
}

Result<BucketAddress> resolve_bucket_address(const StoreOptions& options) {
  ASSIGN_OR_RETURN(BucketAddress address, parse_pool_url(options.pool_url));
  if (!is_host_name_part(options.region)) {
    return make_error(ErrorCode::invalid_argument, "region={:?} is invalid", options.region);
  }
  const bool is_amazon = options.endpoint.empty();
  ASSIGN_OR_RETURN(
      address.origin,
      http::parse_origin(is_amazon ? get_amazon_endpoint(options.region) : options.endpoint));
  // Amazon's wildcard certificate does not cover a bucket name with a dot.
  const bool is_dns_label = std::ranges::none_of(address.bucket, [](char character) {
    return character == '.' || character == '_' || absl::ascii_isupper(character);
  });
  if (options.use_virtual_host.value_or(is_amazon && is_dns_label)) {
    address.origin.address.host.insert(0, address.bucket + ".");
  } else {
    address.bucket_path = "/" + address.bucket;
  }
  return address;
}

}  // namespace blobpool::s3
