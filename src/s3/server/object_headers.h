#pragma once

#include "s3/server/request.h"

// The header fields that describe an object.

namespace blobpool::s3 {

/// Returns the fields of a PUT, COPY or CreateMultipartUpload that are stored with the object.
Reply<Metadata> extract_metadata(const http::Headers& headers);

/// Returns the fields of a copy of an object with `source`, as the copy's directives select them.
Reply<Metadata> select_copy_metadata(const http::Headers& headers, const Metadata& source);

Reply<http::QueryParameters> parse_tags(const Metadata& metadata);

/// Adds the stored fields and the response-* overrides to the reply to a GET or HEAD.
void add_metadata_headers(const Request& request, const Metadata& metadata, bool is_whole_object,
                          http::Headers& headers);

struct UnmetCondition {
  std::string header_name;
  /// A GET answers 304 instead of 412.
  bool is_not_modified = false;
};

/// Evaluates If-Match and its three relatives, whose names begin with `header_prefix`.
std::optional<UnmetCondition> find_unmet_condition(const http::Headers& headers,
                                                   std::string_view header_prefix,
                                                   const ObjectInfo& info);

}  // namespace blobpool::s3
