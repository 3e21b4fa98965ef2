#include "blobpool/names.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <boost/nowide/utf/utf.hpp>

#include "base/errors.h"
#include "blobpool/part.h"

namespace blobpool {
namespace {

bool is_utf8(std::string_view text) {
  namespace utf = boost::nowide::utf;
  for (const auto* position = text.begin(); position != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) return false;
  }
  return true;
}

}  // namespace

Status check_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) {
    return make_error(ErrorCode::invalid_argument,
                      "the {} name has {} bytes, and must have 1 to {}", kind, name.size(),
                      kMaxNameSize);
  }
  if (name.contains('\0') || !is_utf8(name)) {
    return make_error(ErrorCode::invalid_argument, "the {} name \"{}\" is not UTF-8 without NUL",
                      kind, absl::CHexEscape(name));
  }
  return {};
}

Status check_part_name(std::string_view table, std::string_view part) {
  RETURN_IF_ERROR(check_name("table", table));
  return check_name("part", part);
}

Status check_file_path(std::string_view path) {
  RETURN_IF_ERROR(check_name("file", path));
  if (path.starts_with('/')) {
    return make_error(ErrorCode::invalid_argument, "path=\"{}\" is absolute", path);
  }
  for (const std::string_view component : absl::StrSplit(path, '/')) {
    if (component.empty() || component == "." || component == "..") {
      return make_error(ErrorCode::invalid_argument, R"(path="{}" has the component "{}")", path,
                        component);
    }
  }
  return {};
}

Status check_member_name(std::string_view name) {
  RETURN_IF_ERROR(check_name("member", name));
  if (!name.contains(':')) return {};
  return make_error(ErrorCode::invalid_argument,
                    R"(member="{}" contains ":", which separates the parts of a follow rule)",
                    name);
}

Status check_follow_rules(const std::vector<FollowRule>& rules, std::string_view own_name) {
  for (const FollowRule& rule : rules) {
    RETURN_IF_ERROR(check_member_name(rule.member));
    RETURN_IF_ERROR(check_name("followed table", rule.table_pattern));
    if (rule.member == own_name) {
      return make_error(ErrorCode::invalid_argument, "member={} cannot follow itself", own_name);
    }
  }
  return {};
}

}  // namespace blobpool
