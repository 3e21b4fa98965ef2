#include "clickhouse/disk/file_text.h"

#include "clickhouse/sql/classifier.h"
#include "clickhouse/sql/definition_syntax.h"

namespace blobpool::clickhouse {
namespace {

// Each clause of a definition has its own line.
std::string remove_settings_clause(std::string text) {
  const std::size_t start = text.find("\nSETTINGS ");
  if (start != std::string::npos) text.erase(start, text.find('\n', start + 1) - start);
  return text;
}

}  // namespace

std::optional<std::string> find_text(const Node& file) {
  return (file.content ? file.content->find_in_memory() : std::nullopt)
      .transform([](const ByteChain& bytes) { return std::string(bytes.flatten().get_view()); });
}

bool is_alter_reverted_on_error(const Node& old_definition, const Node& new_definition) {
  const std::optional<std::string> old_text = find_text(old_definition);
  const std::optional<std::string> new_text = find_text(new_definition);
  return old_text && new_text &&
         (old_text == new_text || extract_structure(*old_text) != extract_structure(*new_text));
}

bool is_alter_invisible_on_error(const Node& old_definition, const Node& new_definition) {
  const auto old_text = find_text(old_definition).transform(remove_settings_clause);
  return (old_text && old_text == find_text(new_definition).transform(remove_settings_clause)) ||
         is_alter_reverted_on_error(old_definition, new_definition);
}

}  // namespace blobpool::clickhouse
