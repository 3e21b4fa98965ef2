#include "clickhouse/system_logs.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <pugixml.hpp>

#include "base/errors.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {
namespace {

/// The text of each child element, by its name.
using Section = std::map<std::string, std::string, std::less<>>;
using Sections = std::map<std::string, Section, std::less<>>;

constexpr std::string_view kLogSuffix = "_log";

/// In the order in which ClickHouse merges them.
std::vector<std::filesystem::path> list_files(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> files;
  for (const auto& directory : {std::filesystem::path(path).replace_extension("d"),
                                std::filesystem::path(path).replace_filename("conf.d")}) {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
      const std::string name = entry.path().filename();
      if (name != "blobpool.xml" && !name.starts_with('.')) files.push_back(entry.path());
    }
  }
  std::ranges::sort(files);
  files.insert(files.begin(), path);
  return files;
}

void merge_section(const pugi::xml_node& element, Sections& sections) {
  const bool is_removed = !element.attribute("remove").empty();
  if (is_removed || !element.attribute("replace").empty()) sections.erase(element.name());
  if (is_removed) return;
  Section& section = sections[element.name()];
  for (const char* substitution : {"incl", "from_env", "from_zk"}) {
    if (!element.attribute(substitution).empty()) section.try_emplace("engine");
  }
  for (const pugi::xml_node& child : element.children()) {
    section[child.name()] = child.text().get();
    if (!child.attribute("remove").empty()) section.erase(child.name());
  }
}

Status merge_xml_file(const std::filesystem::path& path, Sections& sections) {
  pugi::xml_document document;
  if (const pugi::xml_parse_result result = document.load_file(path.c_str()); !result) {
    return make_error(ErrorCode::invalid_argument, "cannot read path={:?}: {}", path.string(),
                      result.description());
  }
  for (const pugi::xml_node& element : document.document_element().children()) {
    if (std::string_view(element.name()).ends_with(kLogSuffix)) merge_section(element, sections);
  }
  return {};
}

/// The file is not parsed, so each log that it mentions may have an engine.
void merge_yaml_file(const std::filesystem::path& path, Sections& sections) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    for (const std::string_view word : absl::StrSplit(line, absl::ByAnyChar(" :\"'{,"))) {
      if (word.ends_with(kLogSuffix)) sections[std::string(word)].try_emplace("engine");
    }
  }
}

bool names_disk(const Section::value_type& element) {
  const auto& [name, text] = element;
  if (name != "engine" && name != "settings") return name == "storage_policy";
  const auto tokens = split_tokens(text);
  return tokens && (std::ranges::contains(*tokens, "disk") ||
                    std::ranges::contains(*tokens, "storage_policy"));
}

}  // namespace

Result<SystemLogs> read_system_logs(const std::filesystem::path& path) {
  Sections sections;
  for (const std::filesystem::path& file : list_files(path)) {
    if (file.extension() == ".yaml" || file.extension() == ".yml") {
      merge_yaml_file(file, sections);
    } else if (file == path || file.extension() == ".xml" || file.extension() == ".conf") {
      RETURN_IF_ERROR(merge_xml_file(file, sections));
    }
  }
  SystemLogs logs;
  for (const auto& [name, section] : sections) {
    if (std::ranges::any_of(section, names_disk)) continue;
    (section.contains("engine") ? logs.custom : logs.configurable).push_back(name);
  }
  return logs;
}

}  // namespace blobpool::clickhouse
