#include "mount_simulation/recording.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <boost/json.hpp>
#include <filesystem>
#include <fstream>

#include "base/errors.h"

namespace blobpool::simulation {
namespace {

namespace json = boost::json;

constexpr std::string_view kInstanceMarker = "ffffffffffff";

template <typename T>
void read_field(const json::value& object, std::string_view name, T& result) {
  if (const json::value* field = object.as_object().if_contains(name)) {
    result = json::value_to<T>(*field);
  }
}

Recording parse_recording(const json::value& document) {
  Recording recording{fmt::format("d{}", kInstanceMarker)};
  for (const json::value& object : document.at("statements").as_array()) {
    RecordedStatement& statement = recording.statements.emplace_back();
    read_field(object, "text", statement.text);
    for (const auto& [name, table] : object.at("tables").as_object()) {
      statement.tables[name].columns = extract_columns(table.at("definition").as_string());
      read_field(table, "rows", statement.tables[name].rows);
    }
  }
  for (const json::value& object : document.at("events").as_array()) {
    RecordedEvent& event = recording.events.emplace_back();
    std::string encoded_data;
    read_field(object, "operation", event.operation);
    read_field(object, "thread", event.thread);
    read_field(object, "paths", event.paths);
    read_field(object, "descriptor", event.descriptor);
    read_field(object, "flags", event.flags);
    read_field(object, "data", encoded_data);
    BLOBPOOL_ASSERT(absl::Base64Unescape(encoded_data, &event.data));
  }
  return recording;
}

}  // namespace

Recording Recording::make_instance(std::size_t number) const {
  const std::string digits = fmt::format("{:0{}}", number, kInstanceMarker.size());
  const auto replace_marker = [&](std::string& text) {
    absl::StrReplaceAll({{kInstanceMarker, digits}}, &text);
  };
  Recording instance = *this;
  replace_marker(instance.database);
  for (RecordedEvent& event : instance.events) {
    std::ranges::for_each(event.paths, replace_marker);
    replace_marker(event.data);
  }
  return instance;
}

std::vector<Recording> load_recordings() {
  std::vector<Recording> recordings;
  for (const auto& entry : std::set(
           std::from_range, std::filesystem::directory_iterator(BLOBPOOL_RECORDING_DIRECTORY))) {
    std::ifstream file(entry.path());
    recordings.push_back(parse_recording(json::parse(file)));
  }
  return recordings;
}

std::string extract_columns(std::string_view definition) {
  const std::size_t start = definition.find("(\n");
  return std::string(definition.substr(start, definition.find("\n)") - start));
}

}  // namespace blobpool::simulation
