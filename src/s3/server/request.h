#pragma once

#include <memory>
#include <pugixml.hpp>
#include <string>
#include <vector>

#include "s3/server/action.h"
#include "s3/server/backend.h"
#include "s3/server/payload.h"

namespace blobpool::s3 {

inline constexpr std::size_t kMaxKeySize = 1024;
inline constexpr std::uint64_t kMaxPartNumber = 10'000;

/// An authenticated request. The http::ServerRequest must outlive it.
struct Request {
  Action action = Action::list_buckets;
  std::string access_key;
  ObjectName name;
  http::Target target;
  /// With the x-amz-* fields that a presigned URL has in its query.
  http::Headers headers;
  WriteCondition condition;
  /// Unread for put_object and upload_part. For other actions it has been read into `document`.
  std::unique_ptr<Payload> payload;
  Bytes document;
  /// The keys of delete_object or delete_objects.
  std::vector<KeyDelete> deletes;
  bool is_quiet_delete = false;

  /// Returns an empty string if the parameter is absent.
  [[nodiscard]] std::string get_parameter(std::string_view parameter) const {
    return std::string(target.find_parameter(parameter).value_or(""));
  }
  /// Returns a non-negative parameter, reduced to `limit`.
  [[nodiscard]] Reply<std::uint64_t> parse_count(std::string_view parameter,
                                                 std::uint64_t default_value,
                                                 std::uint64_t limit) const;
  [[nodiscard]] Reply<std::uint32_t> parse_part_number() const;
  /// Fails with MalformedXML unless `document` has the root element `root_name`.
  [[nodiscard]] Reply<pugi::xml_document> parse_document(std::string_view root_name) const;
};

/// Authenticates and routes a request, and reads its body unless that is object content.
Task<Reply<Request>> parse_request(const http::ServerRequest& http_request,
                                   const SecretLookup& find_secret);

/// Splits "/BUCKET/KEY", where the key or both may be empty.
Reply<ObjectName> parse_object_name(std::string_view path);

}  // namespace blobpool::s3
