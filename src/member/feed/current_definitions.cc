#include "member/feed/current_definitions.h"

#include <algorithm>

namespace blobpool {
namespace {

bool supersedes_definition(const TableWriters& writers, const std::string& table, Version version,
                           Version other) {
  // Sequences follow the store's clock, so a re-created member's are above its predecessor's.
  if (writers.get_writer(table, version.origin) == writers.get_writer(table, other.origin))
    return version.sequence > other.sequence;
  return writers.is_live_origin(table, version.origin) &&
         !writers.is_live_origin(table, other.origin);
}

}  // namespace

TableIdentity CurrentDefinitions::get_identity(const TrackedPart& part) const {
  return parse_table_id_ == nullptr ? TableIdentity()
                                    : parse_table_id_(part.get_table(), part.get_info());
}

void CurrentDefinitions::observe_part(const TrackedPart& part) {
  if (get_identity(part).is_definition) definition_names_.insert(part.get_info().name);
}

bool CurrentDefinitions::update_table(const TableWriters& writers, const std::string& table,
                                      std::vector<std::shared_ptr<TrackedPart>> definitions) {
  std::erase_if(definitions, [](const auto& part) { return part->get_info().is_conflicted; });
  std::vector<Definition> current;
  for (const auto& part : definitions) {
    const auto is_successor = [&](const auto& other) {
      return supersedes_definition(writers, table, other->get_version(), part->get_version());
    };
    if (std::ranges::none_of(definitions, is_successor))
      current.emplace_back(part->get_version().origin, get_identity(*part).id);
  }
  const auto previous = definitions_.extract(table);
  if (current.size() != 1 || current.front().table_id.empty()) return !previous.empty();
  const std::string writer = writers.get_writer(table, current.front().origin);
  for (const auto& part : definitions) {
    const NamespaceId origin = part->get_version().origin;
    if (writers.get_writer(table, origin) != writer) current.front().dropped_origins.insert(origin);
  }
  definitions_.emplace(table, current.front());
  return previous.empty() || previous.mapped() != current.front();
}

bool CurrentDefinitions::is_superseded(const TrackedPart& part) const {
  const auto current = definitions_.find(part.get_table());
  if (current == definitions_.end() || current->second.origin == part.get_version().origin)
    return false;
  const std::string table_id = get_identity(part).id;
  return !table_id.empty() && (table_id != current->second.table_id ||
                               current->second.dropped_origins.contains(part.get_version().origin));
}

bool CurrentDefinitions::has_several_writers(const TableWriters& writers, const TrackedPart& part,
                                             const RefList& refs) const {
  if (refs.size() < 2) return false;
  const TableIdentity identity = get_identity(part);
  if (identity.id.empty() || identity.is_definition) return false;
  std::set<std::string> writer_names;
  for (const Ref& ref : refs) {
    if (writers.is_live_origin(part.get_table(), ref.version.origin))
      writer_names.insert(writers.get_writer(part.get_table(), ref.version.origin));
  }
  return writer_names.size() > 1;
}

}  // namespace blobpool
