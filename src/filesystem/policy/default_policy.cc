#include "filesystem/policy/default_policy.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

namespace blobpool::filesystem {
namespace {

// A table's directory has this in place of each "/" of its name.
constexpr std::string_view kEscapedSlash = "%2F";

}  // namespace

std::string get_table_name(std::string_view directory_name) {
  return absl::StrReplaceAll(directory_name, {{kEscapedSlash, "/"}});
}

std::string get_directory_name(std::string_view table) {
  return absl::StrReplaceAll(table, {{"/", kEscapedSlash}});
}

std::optional<RefLocation> DefaultPolicy::locate_ref(const Node& unit) const {
  const Path path = unit.get_path();
  if (path.empty()) return std::nullopt;
  std::string name = absl::StrJoin(std::span(path).subspan(path.size() > 1 ? 1 : 0), "/");
  if (unit.is_plain_directory()) name += '/';
  return RefLocation{{find_table(*unit.parent, unit.name, "").value(), std::move(name)}};
}

std::optional<std::string> DefaultPolicy::find_table(const Node& directory,
                                                     std::string_view /*name*/,
                                                     std::string_view /*label*/) const {
  const Path path = directory.get_path();
  if (path.empty()) return private_table_;
  return get_table_name(path.front());
}

std::optional<RefPath> DefaultPolicy::find_ref_path(const VisibleChange& change) {
  const std::string& table = change.part->get_table();
  const std::string_view name = absl::StripSuffix(change.part->get_info().name, "/");
  if (table.starts_with(kPrivateTablePrefix)) return RefPath{std::string(name)};
  if (table.contains(kEscapedSlash)) return RefPath();
  return RefPath{fmt::format("{}/{}", get_directory_name(table), name)};
}

DirectoryRole DefaultPolicy::get_directory_role(const Path& path) const {
  if (path.size() < 2) return DirectoryRole::plain;
  if (path.back().starts_with("tmp_")) return DirectoryRole::staging;
  return path.back().starts_with("delete_tmp_") ? DirectoryRole::discarded : DirectoryRole::plain;
}

bool DefaultPolicy::can_become_part(const Node& directory) const {
  return directory.get_path().size() >= 2;
}

}  // namespace blobpool::filesystem
