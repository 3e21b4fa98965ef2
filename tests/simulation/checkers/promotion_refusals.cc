#include "simulation/checkers/promotion_refusals.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {
namespace {

/// Returns the word after `field` in the error's message.
std::string parse_field(const Error& error, std::string_view field) {
  const std::size_t begin = error.message.find(field) + field.size();
  return error.message.substr(begin, error.message.find_first_of(" ,;", begin) - begin);
}

/// True if a version of the catalog during the call has the old writer write no matching table.
bool writes_no_matching_table(const PoolHistory& history, const RefusedPromotion& call) {
  return std::ranges::any_of(history.list_catalogs_since(call.start), [&](const Catalog& catalog) {
    return std::ranges::none_of(catalog.tables, [&](const auto& named) {
      const auto& [table, entry] = named;
      const auto former = entry.former_writers.find(call.own.member);
      const bool was_taken = former != entry.former_writers.end() &&
                             former->second.successor == call.old_writer &&
                             former->second.role != FormerRole::none;
      return matches_pattern(call.table_pattern, table) &&
             entry.writers.contains(call.old_writer) && (was_taken || !call.is_failback);
    });
  });
}

/// True if another member writes the table that the error names, or would create it.
bool has_other_writer(const PoolHistory& history, const RefusedPromotion& call) {
  const std::string table = parse_field(call.error, "table=");
  const std::string writer = parse_field(call.error, " is member=");
  const auto names_writer = [&](const Catalog& catalog) {
    const TableEntry* entry = catalog.find_entry(table);
    const std::string* creator = catalog.find_creator(table, call.old_writer);
    return (entry != nullptr && entry->writers.contains(writer)) ||
           (creator != nullptr && *creator == writer);
  };
  return writer != call.old_writer && matches_pattern(call.table_pattern, table) &&
         std::ranges::any_of(history.list_catalogs_since(call.start), names_writer);
}

/// True if the member that the error names has had its part during the call, without a rule for
/// the member that has dropped it: one of the promotion's two, or another writer of the table.
bool has_retained_replica(const PoolHistory& history, const RefusedPromotion& call) {
  const RefName name(parse_field(call.error, "table="), parse_field(call.error, "part="));
  const std::string holder = parse_field(call.error, "which member=");
  const std::string writer = parse_field(call.error, "after member=");
  const auto names_writer = [&](const Catalog& catalog) {
    const TableEntry* entry = catalog.find_entry(name.first);
    return entry != nullptr &&
           (entry->writers.contains(writer) || entry->former_writers.contains(writer));
  };
  if (writer != call.own.member && writer != call.old_writer &&
      std::ranges::none_of(history.list_catalogs_since(call.start), names_writer))
    return false;
  RefSet retained_refs;
  RefSet dropped_refs;
  for (const NamespaceHistory& member : history.namespaces | std::views::values) {
    const auto states = member.states | std::views::drop(call.start.get_index(member));
    // A refused call commits nothing, so its member's relink of a source's drop may be pending.
    const bool is_own_source =
        writer == call.own.member &&
        is_followed(call.own.states.back().follow_rules.current, member.member, name.first);
    for (const CommittedState& state : states) {
      if (member.member == writer || is_own_source) dropped_refs |= state.seen & ~state.live;
      if (member.member == holder && !is_followed(state.follow_rules.current, writer, name.first))
        retained_refs |= state.live;
    }
  }
  return std::ranges::any_of(history.catalog.list_ids(retained_refs & dropped_refs), [&](RefId id) {
    return history.catalog.get_ref(id).get_name() == name;
  });
}

bool is_justified(const PoolHistory& history, const RefusedPromotion& call) {
  const std::string& message = call.error.message;
  if (message.contains("has retained")) return has_retained_replica(history, call);
  if (call.is_failback && !message.contains("is not registered"))
    return writes_no_matching_table(history, call);
  if (call.error.code == ErrorCode::conflict) {
    return message.contains("writes no table") && has_other_writer(history, call) &&
           writes_no_matching_table(history, call);
  }
  if (message.contains("is not registered")) {
    return std::ranges::none_of(
        history.namespaces | std::views::values, [&](const NamespaceHistory& member) {
          return member.member == call.old_writer && call.start.get_index(member) > 0;
        });
  }
  return message.contains("has no table") && call.table_pattern != "*" &&
         writes_no_matching_table(history, call);
}

}  // namespace

bool is_refused_for_retained_replica(const PoolHistory& history, const NamespaceHistory& own,
                                     const CallStart& start, const Error& error) {
  return error.code == ErrorCode::conflict && error.message.contains("new table would delete") &&
         has_retained_replica(history, {own, start, own.member, "*", error});
}

bool is_protected_replica(const PoolHistory& history, const NamespaceHistory& own,
                          const CallStart& start, const std::vector<Step>& steps,
                          const Error& error) {
  if (error.code != ErrorCode::conflict || !error.message.contains("change the part there"))
    return false;
  const RefName name(parse_field(error, "table="), parse_field(error, "part="));
  const std::string writer = parse_field(error, " is member=");
  const auto removes_part = [&](const Step& step) {
    if (const auto* drop = std::get_if<DropStep>(&step)) return drop->name == name;
    if (const auto* rename = std::get_if<RenameStep>(&step)) return rename->name == name;
    if (const auto* snapshot = std::get_if<SnapshotStep>(&step))
      return snapshot->kind == SnapshotStep::Kind::restore;
    const auto* insert = std::get_if<InsertStep>(&step);
    return insert != nullptr && insert->is_overwrite && insert->name == name;
  };
  if (std::ranges::none_of(steps, removes_part)) return false;
  RefSet replicas;
  for (const RefState& state : own.states | std::views::drop(start.get_index(own)))
    replicas |= state.live;
  // A refused request commits nothing, so the relinks that it has seen may still be pending.
  replicas |= ~own.states.back().seen;
  const auto is_replica = [&](RefId id) {
    const NamedRef& named = history.catalog.get_ref(id);
    if (named.get_name() != name) return false;
    // The member's copy of the catalog is not older than what its log had at the start.
    const std::uint64_t epoch = own.states.at(start.get_index(own)).get_entry_epoch(name.first);
    const std::string& origin = history.namespaces.at(named.ref.version.origin).member;
    return std::ranges::any_of(history.table_catalogs, [&](const Catalog& catalog) {
      return catalog.revision >= epoch && catalog.get_ref_writer(name.first, origin) == writer;
    });
  };
  return writer != own.member &&
         std::ranges::any_of(history.catalog.list_ids(replicas), is_replica);
}

void check_promotion_refusal(Recorder& recorder, const PoolHistory& history,
                             const RefusedPromotion& call) {
  recorder.record_probe(call.own.member, "promotion_refused");
  if (is_justified(history, call)) return;
  recorder.report_violation("wrong_promotion_refusal", "member={} old_writer={}: {}",
                            call.own.member, call.old_writer, call.error);
}

}  // namespace blobpool::simulation
