#include "format/catalog.h"

#include <algorithm>

#include "base/errors.h"
#include "format/catalog.pb.h"
#include "format/envelope.h"
#include "format/private_table.h"
#include "format/proto_conversion.h"

namespace blobpool {
namespace {

void write_entry(const TableEntry& entry, proto::TableEntry& message) {
  message.set_epoch(entry.epoch);
  message.set_kind(static_cast<proto::TableEntry::Kind>(entry.kind));
  for (const std::string& writer : entry.writers) message.add_writers(writer);
  for (const auto& [member, former] : entry.former_writers) {
    proto::FormerWriter& added = *message.add_former_writers();
    added.set_member(member);
    added.set_successor(former.successor);
    added.set_role(static_cast<proto::FormerWriter::Role>(former.role));
  }
  for (const auto& [new_writer, move] : entry.moves) {
    proto::PendingMove& added = *message.add_moves();
    added.set_new_writer(new_writer);
    added.set_epoch(move.epoch);
    for (const std::string& writer : move.old_writers) added.add_old_writers(writer);
  }
  for (const FollowLink& link : entry.links) {
    proto::FollowLink& added = *message.add_links();
    added.set_followed(link.followed);
    added.set_source(link.source);
  }
  message.set_has_late_links(entry.has_late_links);
  message.set_is_ambiguous(entry.is_ambiguous);
}

TableEntry read_entry(const proto::TableEntry& message) {
  TableEntry entry{.epoch = message.epoch(),
                   .kind = static_cast<TableKind>(message.kind()),
                   .writers = {std::from_range, message.writers()},
                   .has_late_links = message.has_late_links(),
                   .is_ambiguous = message.is_ambiguous()};
  for (const proto::FormerWriter& former : message.former_writers()) {
    entry.former_writers[former.member()] = {former.successor(),
                                             static_cast<FormerRole>(former.role())};
  }
  for (const proto::PendingMove& move : message.moves())
    entry.moves[move.new_writer()] = {move.epoch(), {std::from_range, move.old_writers()}};
  for (const proto::FollowLink& link : message.links())
    entry.links.insert({link.followed(), link.source()});
  return entry;
}

}  // namespace

bool is_cataloged_table(std::string_view table) {
  return !is_hidden_table(table) && !table.starts_with(kPrivateTablePrefix);
}

const TableEntry* Catalog::find_entry(std::string_view table) const {
  const auto entry = tables.find(table);
  return entry == tables.end() || entry->second.writers.empty() ? nullptr : &entry->second;
}

const std::string* Catalog::find_creator(const std::string& table,
                                         const std::string& member) const {
  if (!is_cataloged_table(table)) return nullptr;
  // Each member starts with the right to create every name. This has those that gave it away. It
  // has no cycle, because an added pair ends at a member that is not a key.
  std::map<std::string_view, const std::string*> successors;
  for (const Succession& succession : successions) {
    if (!matches_table_pattern(succession.table_pattern, table)) continue;
    const auto matches_table = [&](const std::string& pattern) {
      return matches_table_pattern(pattern, table);
    };
    // Not for every name: add_succession() may have replaced the one that gave the old writer its
    // right.
    if (successors.contains(succession.old_writer) &&
        std::ranges::any_of(succession.withheld_patterns, matches_table))
      continue;
    successors.erase(succession.new_writer);
    if (!succession.is_shared) successors.emplace(succession.old_writer, &succession.new_writer);
  }
  const std::string* creator = nullptr;
  for (auto entry = successors.find(member); entry != successors.end();
       entry = successors.find(*creator)) {
    creator = entry->second;
  }
  return creator;
}

const std::string* Catalog::find_successor(const std::string& table,
                                           const std::string& member) const {
  const TableEntry* entry = find_entry(table);
  if (entry == nullptr) return find_creator(table, member);
  const auto former = entry->former_writers.find(member);
  return former == entry->former_writers.end() ? nullptr : &former->second.successor;
}

std::string Catalog::get_ref_writer(std::string_view table, const std::string& origin) const {
  const TableEntry* entry = find_entry(table);
  if (entry == nullptr) return origin;
  const auto former = entry->former_writers.find(origin);
  return former == entry->former_writers.end() ? origin : former->second.successor;
}

void Catalog::add_succession(const Succession& succession) {
  BLOBPOOL_ASSERT(succession.old_writer != succession.new_writer);
  const auto earlier = std::ranges::find_if(successions, [&](const Succession& other) {
    return other.old_writer == succession.old_writer && other.new_writer == succession.new_writer &&
           other.table_pattern == succession.table_pattern;
  });
  if (earlier != successions.end()) {
    if (earlier->epoch >= succession.epoch) return;
    successions.erase(earlier);
  }
  successions.insert(
      std::ranges::upper_bound(successions, succession.epoch, {}, &Succession::epoch), succession);
}

void write_message(const Catalog& catalog, proto::Catalog& message) {
  message.set_revision(catalog.revision);
  message.set_move_revision(catalog.move_revision);
  for (const auto& [table, entry] : catalog.tables) {
    proto::TableEntry& added = *message.add_tables();
    added.set_table(table);
    write_entry(entry, added);
  }
  for (const Succession& succession : catalog.successions) {
    proto::Succession& added = *message.add_successions();
    added.set_epoch(succession.epoch);
    added.set_old_writer(succession.old_writer);
    added.set_new_writer(succession.new_writer);
    added.set_table_pattern(succession.table_pattern);
    added.set_is_shared(succession.is_shared);
    for (const std::string& pattern : succession.withheld_patterns)
      added.add_withheld_patterns(pattern);
  }
  for (const auto& [member, id] : catalog.namespace_ids) {
    proto::NamespaceBinding& added = *message.add_namespace_ids();
    added.set_member(member);
    added.set_namespace_id(std::to_underlying(id));
  }
}

Catalog read_message(const proto::Catalog& message) {
  Catalog catalog{message.revision(), message.move_revision()};
  for (const proto::TableEntry& entry : message.tables())
    catalog.tables.emplace_hint(catalog.tables.end(), entry.table(), read_entry(entry));
  for (const proto::Succession& succession : message.successions()) {
    catalog.successions.push_back({succession.epoch(),
                                   succession.old_writer(),
                                   succession.new_writer(),
                                   succession.table_pattern(),
                                   succession.is_shared(),
                                   {std::from_range, succession.withheld_patterns()}});
  }
  for (const proto::NamespaceBinding& binding : message.namespace_ids())
    catalog.namespace_ids[binding.member()] = NamespaceId{binding.namespace_id()};
  return catalog;
}

Bytes encode_catalog(const Catalog& catalog, std::uint64_t write_id) {
  proto::Catalog message;
  write_message(catalog, message);
  message.set_write_id(write_id);
  return seal_envelope(ObjectType::pool_catalog, message, Compression::zstd);
}

Result<Catalog> decode_catalog(const Bytes& object) {
  proto::Catalog message;
  RETURN_IF_ERROR(open_envelope(ObjectType::pool_catalog, object, message));
  return read_message(message);
}

}  // namespace blobpool
