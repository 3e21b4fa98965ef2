#pragma once

#include <string_view>
#include <vector>

namespace blobpool::sql_endpoint {

/// Both members are views of the body.
struct FormField {
  std::string_view name;
  std::string_view value;
};

/// Returns the fields in the start of a multipart/form-data body, without the files. The last value
/// can be incomplete. The first line is taken for the boundary.
std::vector<FormField> parse_form_fields(std::string_view body_start);

}  // namespace blobpool::sql_endpoint
