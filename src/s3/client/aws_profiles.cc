#include "s3/client/aws_profiles.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <aws/common/file.h>
#include <aws/common/string.h>

#include <filesystem>
#include <fstream>

#include "base/errors.h"

namespace blobpool::s3 {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

using IniSections = std::map<std::string, std::map<std::string, std::string>>;

std::string get_file_path(const char* variable, std::string_view default_path) {
  std::string path = get_first_variable({variable});
  if (path.empty()) path = default_path;
  const std::unique_ptr<aws_string, decltype(&aws_string_destroy)> home(
      aws_get_home_directory(aws_default_allocator()), aws_string_destroy);
  if (home && path.starts_with("~/")) path.replace(0, 1, aws_string_c_str(home.get()));
  return path;
}

std::string_view strip_comment(std::string_view value) {
  for (const std::string_view marker : {" #", "\t#", " ;", "\t;"}) {
    value = value.substr(0, value.find(marker));
  }
  return absl::StripAsciiWhitespace(value);
}

/// An error does not quote the line, which can hold a secret.
Result<IniSections> parse_ini(std::istream& input, const std::string& path) {
  IniSections sections;
  IniSections::mapped_type* section = nullptr;
  std::string parent_key;
  std::size_t parent_indent = 0;
  std::string buffer;
  for (int line_number = 1; std::getline(input, buffer); ++line_number) {
    const std::string_view line = absl::StripPrefix(buffer, kByteOrderMark);
    const std::string_view text = absl::StripAsciiWhitespace(line);
    if (text.empty() || text.starts_with('#') || text.starts_with(';')) continue;
    if (const std::string_view header = strip_comment(text);
        header.starts_with('[') && header.contains(']')) {
      section = &sections[std::string(
          absl::StripAsciiWhitespace(header.substr(1, header.rfind(']') - 1)))];
      parent_key.clear();
      continue;
    }
    const std::size_t indent = line.find_first_not_of(" \t");
    const std::size_t separator = text.find_first_of("=:");
    const bool is_indented = !parent_key.empty() && indent > parent_indent;
    // The continuation of a value. No property that is used here has several lines.
    if (is_indented && separator == std::string_view::npos) continue;
    if (section == nullptr || separator == std::string_view::npos) {
      return make_error(ErrorCode::invalid_argument, "AWS file={:?} line={}: expected {}", path,
                        line_number, section == nullptr ? "a [section]" : "KEY = VALUE");
    }
    std::string key = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text.substr(0, separator)));
    if (is_indented && section->at(parent_key).empty()) {
      key.insert(0, parent_key + ".");
    } else {
      parent_key = key;
      parent_indent = indent;
    }
    (*section)[key] = strip_comment(text.substr(separator + 1));
  }
  return sections;
}

std::pair<std::string, std::string> parse_config_header(std::string_view header) {
  if (header == "default") return {"profile", "default"};
  const std::pair<std::string, std::string_view> words =
      absl::StrSplit(header, absl::MaxSplits(absl::ByAnyChar(" \t"), 1));
  std::string_view name = absl::StripAsciiWhitespace(words.second);
  for (const std::string_view quote : {"\"", "'"}) {
    if (absl::ConsumePrefix(&name, quote)) name = absl::StripSuffix(name, quote);
  }
  return {words.first, std::string(name)};
}

/// The library neither ends the command nor returns its process id.
std::string add_command_timeout(std::string_view command) {
  // After white space, the library would take "#" and ";" for the start of a comment.
  return fmt::format(
      "exec timeout -s KILL {} sh -c '{}'", kCredentialQueryTimeout.count(),
      absl::StrReplaceAll(command, {{"'", R"('\'')"}, {" #", " ''#"}, {" ;", " '';"}}));
}

}  // namespace

std::string get_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return {};
}

Result<AwsProfiles> AwsProfiles::load_files() {
  AwsProfiles profiles;
  profiles.config_path_ = get_file_path("AWS_CONFIG_FILE", "~/.aws/config");
  profiles.credentials_path_ = get_file_path("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials");
  RETURN_IF_ERROR(profiles.merge_file(profiles.config_path_, /*is_credentials_file=*/false));
  RETURN_IF_ERROR(profiles.merge_file(profiles.credentials_path_, /*is_credentials_file=*/true));
  const std::string name = get_first_variable({"AWS_PROFILE", "AWS_DEFAULT_PROFILE"});
  if (!name.empty() && !profiles.sections_.contains({"profile", name})) {
    return make_error(ErrorCode::invalid_argument, "the selected AWS profile={:?} is not in {}",
                      name, profiles.describe_files());
  }
  profiles.selected_name_ = name.empty() ? "default" : name;
  return profiles;
}

Status AwsProfiles::merge_file(const std::string& path, bool is_credentials_file) {
  std::ifstream input(path);
  if (std::error_code error; !input && std::filesystem::exists(path, error)) {
    return make_error(ErrorCode::invalid_argument, "AWS file={:?} is not readable", path);
  }
  ASSIGN_OR_RETURN(IniSections sections, parse_ini(input, path));
  const auto defaults = sections.extract("DEFAULT");
  for (auto& [header, properties] : sections) {
    if (defaults) properties.insert(defaults.mapped().begin(), defaults.mapped().end());
    Properties& merged =
        sections_[is_credentials_file ? SectionId{"profile", header} : parse_config_header(header)];
    properties.merge(merged);
    merged = std::move(properties);
  }
  return {};
}

std::string AwsProfiles::describe_files() const {
  return fmt::format("{:?} or {:?}", config_path_, credentials_path_);
}

std::string AwsProfiles::get_property(const std::string& name) const {
  return get_property({"profile", selected_name_}, name);
}

std::string AwsProfiles::get_property(const SectionId& section, const std::string& name) const {
  const auto found = sections_.find(section);
  return found != sections_.end() && found->second.contains(name) ? found->second.at(name) : "";
}

std::string AwsProfiles::get_s3_endpoint() const {
  std::string endpoint = get_property({"services", get_property("services")}, "s3.endpoint_url");
  return endpoint.empty() ? get_property("endpoint_url") : endpoint;
}

std::string AwsProfiles::get_ca_bundle() const {
  std::string path = get_first_variable({"AWS_CA_BUNDLE"});
  return path.empty() ? get_property("ca_bundle") : path;
}

std::string AwsProfiles::format_canonical_file(const std::string& region) const {
  std::string text;
  for (auto [id, properties] : sections_) {
    text += fmt::format("[{} {}]\n", id.first,
                        id.first == "profile" ? encode_name(id.second) : id.second);
    properties["region"] = region;
    if (std::string& command = properties["credential_process"]; !command.empty()) {
      command = add_command_timeout(command);
    }
    for (const auto& [key, value] : properties) {
      if (value.empty()) continue;
      text += fmt::format("{} = {}\n", key, key == "source_profile" ? encode_name(value) : value);
    }
  }
  return text;
}

std::string AwsProfiles::encode_name(std::string_view name) { return absl::BytesToHexString(name); }

}  // namespace blobpool::s3
