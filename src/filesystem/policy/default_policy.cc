#include "filesystem/policy/default_policy.h"

#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

namespace blobpool::filesystem {
namespace {

// A table's directory has this in place of each "/" of its name.
constexpr std::string_view kEscapedSlash = "%2F";
// And this in place of a "%" that starts an escape sequence. Any other "%" is literal, so that each
// directory name is also that of exactly one table.
constexpr std::string_view kEscapedPercent = "%25";

/// Matches "%2F", "%252F", "%25252F" and so on.
bool starts_with_escape_sequence(std::string_view text) {
  if (!absl::ConsumePrefix(&text, "%")) return false;
  while (text.starts_with(kEscapedPercent.substr(1))) text.remove_prefix(2);
  return text.starts_with(kEscapedSlash.substr(1));
}

}  // namespace

std::string get_table_name(std::string_view directory_name) {
  std::string table;
  for (std::string_view rest = directory_name; !rest.empty();) {
    table += rest.starts_with(kEscapedSlash) ? '/' : rest.front();
    rest.remove_prefix(starts_with_escape_sequence(rest) ? kEscapedSlash.size() : 1);
  }
  return table;
}

std::string get_directory_name(std::string_view table) {
  std::string name;
  for (std::string_view rest = table; !rest.empty(); rest.remove_prefix(1)) {
    if (starts_with_escape_sequence(rest)) {
      name += kEscapedPercent;
    } else {
      name += rest.starts_with('/') ? kEscapedSlash : rest.substr(0, 1);
    }
  }
  return name;
}

std::optional<RefLocation> DefaultPolicy::locate_ref(const Node& ref_root) const {
  const Path path = ref_root.get_path();
  if (path.empty()) return std::nullopt;
  std::string name = absl::StrJoin(std::span(path).subspan(path.size() > 1 ? 1 : 0), "/");
  if (ref_root.is_plain_directory()) name += '/';
  return RefLocation{
      {find_table(*ref_root.parent, ref_root.name, nullptr).value(), std::move(name)}};
}

std::optional<std::string> DefaultPolicy::find_table(const Node& directory,
                                                     std::string_view /*name*/,
                                                     const Node* /*node*/) const {
  const Path path = directory.get_path();
  if (path.empty()) return private_table_;
  return get_table_name(path.front());
}

std::optional<RefPath> DefaultPolicy::find_ref_path(const VisibleChange& change) {
  const std::string& table = change.part->get_table();
  const std::string_view name = absl::StripSuffix(change.part->get_info().name, "/");
  if (table.starts_with(kPrivateTablePrefix)) return RefPath{std::string(name)};
  return RefPath{fmt::format("{}/{}", get_directory_name(table), name)};
}

DirectoryRole DefaultPolicy::get_directory_role(const Path& path) const {
  if (path.size() < 2) return DirectoryRole::plain;
  if (path.back().starts_with("tmp_")) return DirectoryRole::staging;
  return path.back().starts_with("delete_tmp_") ? DirectoryRole::discarded : DirectoryRole::plain;
}

}  // namespace blobpool::filesystem
