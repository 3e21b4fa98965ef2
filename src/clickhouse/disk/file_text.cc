#include "clickhouse/disk/file_text.h"

#include "clickhouse/sql/classifier.h"
#include "clickhouse/sql/definition_syntax.h"

namespace blobpool::clickhouse {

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

}  // namespace blobpool::clickhouse
