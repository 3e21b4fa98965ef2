#include "server/routes/transaction_parser.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace blobpool::server {
namespace {

/// Returns the values of `names`, which with "op" must be the object's only fields.
template <std::size_t kCount>
Result<std::array<std::string, kCount>> get_fields(
    const json::object& object, const std::array<std::string_view, kCount>& names) {
  for (const auto& [name, value] : object) {
    if (name == "op" || std::ranges::contains(names, std::string_view(name))) continue;
    return make_error(ErrorCode::invalid_argument, "has the field {:?}, which is not one of {}",
                      std::string_view(name).substr(0, kMaxNameSize), names);
  }
  std::array<std::string, kCount> values;
  for (std::size_t index = 0; index < kCount; ++index) {
    const json::value* value = object.if_contains(names[index]);
    if (value == nullptr || !value->is_string()) {
      return make_error(ErrorCode::invalid_argument, "needs the string field {:?}", names[index]);
    }
    values[index] = value->get_string();
  }
  return values;
}

Result<Operation> parse_operation(const json::value& value) {
  const json::object* object = value.if_object();
  const json::value* kind = object != nullptr ? object->if_contains("op") : nullptr;
  if (kind != nullptr && *kind == "drop") {
    ASSIGN_OR_RETURN(const auto fields, get_fields<2>(*object, {"table", "part"}));
    return DropOperation{fields[0], fields[1]};
  }
  if (kind != nullptr && *kind == "rename") {
    ASSIGN_OR_RETURN(const auto fields,
                     get_fields<4>(*object, {"table", "part", "to_table", "to_part"}));
    return RenameOperation{fields[0], fields[1], fields[2], fields[3]};
  }
  if (kind != nullptr && *kind == "relink") {
    ASSIGN_OR_RETURN(const auto fields, get_fields<3>(*object, {"source", "table", "part"}));
    return RelinkOperation{fields[0], fields[1], fields[2]};
  }
  return make_error(ErrorCode::invalid_argument,
                    R"(is not an object whose "op" is "drop", "rename" or "relink")");
}

}  // namespace

Result<std::vector<Operation>> parse_operations(const json::value& document) {
  boost::system::error_code error;
  const json::value* list = document.find_pointer("/operations", error);
  if (list == nullptr || !list->is_array()) {
    return make_error(ErrorCode::invalid_argument, R"(the body needs the array "operations")");
  }
  std::vector<Operation> operations;
  for (const json::value& value : list->get_array()) {
    Result<Operation> operation = parse_operation(value);
    if (!operation) {
      return make_error(operation.error().code, "operations[{}] {}", operations.size(),
                        operation.error().message);
    }
    operations.push_back(*std::move(operation));
  }
  return operations;
}

}  // namespace blobpool::server
