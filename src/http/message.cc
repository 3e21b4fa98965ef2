#include "http/message.h"

#include <absl/strings/match.h>

namespace blobpool::http {

std::optional<std::string_view> Headers::find(std::string_view name) const {
  for (const auto& [field_name, value] : fields_) {
    if (absl::EqualsIgnoreCase(field_name, name)) return value;
  }
  return std::nullopt;
}

void Headers::add(std::string name, std::string value) {
  fields_.emplace_back(std::move(name), std::move(value));
}

void Headers::set(std::string name, std::string value) {
  std::erase_if(fields_,
                [&](const Field& field) { return absl::EqualsIgnoreCase(field.first, name); });
  add(std::move(name), std::move(value));
}

}  // namespace blobpool::http
