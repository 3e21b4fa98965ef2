#include "simulation/checkers/promotion_refusals.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {
namespace {

/// Returns the word after `field` in the error's message.
std::string parse_field(const Error& error, std::string_view field) {
  const std::size_t begin = error.message.find(field) + field.size();
  return error.message.substr(begin, error.message.find_first_of(" ,", begin) - begin);
}

const CommittedState& get_start_state(const NamespaceHistory& member, const CallStart& start) {
  return member.states.at(std::min(start.get_index(member), member.get_last_index()));
}

/// True if the old writer had the right to write a matching table throughout the call.
bool writes_matching_table(const PoolHistory& history, const RefusedPromotion& call) {
  const NamespaceHistory* old = history.find_namespace(call.old_writer);
  if (old == nullptr) return false;
  const CommittedState& state = get_start_state(*old, call.start);
  const std::vector<Handover> handovers = history.list_handovers();
  return std::ranges::any_of(history.catalog.list_ids(state.live), [&](RefId id) {
    const NamedRef& named = history.catalog.get_ref(id);
    const auto is_unknown = [&](const Handover& handover) {
      return is_covered(handover, named.table) &&
             !std::ranges::contains(state.handovers, handover.get_key(), &Handover::get_key);
    };
    std::set<std::string> writers = history.list_writers(named.ref.version.origin, named.table);
    std::erase_if(writers, [&](const std::string& member) {
      return has_handed_over(handovers, member, named.table);
    });
    return is_covered({.table_pattern = call.table_pattern}, named.table) &&
           std::ranges::none_of(handovers, is_unknown) && writers == std::set{call.old_writer};
  });
}

/// True if another member has written the table that the error names, or has taken it over.
bool has_other_writer(const PoolHistory& history, const RefusedPromotion& call) {
  const std::string table = parse_field(call.error, "table=");
  const std::string writer = parse_field(call.error, " is member=");
  const auto is_received = [&](const Handover& handover) {
    return handover.new_writer == writer && is_covered(handover, table);
  };
  const auto is_written = [&](RefId id) {
    return history.namespaces.at(history.catalog.get_ref(id).ref.version.origin).member == writer;
  };
  return writer != call.old_writer && is_covered({.table_pattern = call.table_pattern}, table) &&
         (std::ranges::any_of(history.list_handovers(), is_received) ||
          std::ranges::any_of(history.catalog.list_ids(history.catalog.get_table_refs(table)),
                              is_written));
}

/// True if an object of the log of `member` is lost, or has been corrupt during the call.
bool has_damaged_log(const PoolHistory& history, const NamespaceHistory& member,
                     const CallStart& start) {
  const auto is_lost = [&](const ContentKey& key) {
    return history.lost_keys.contains(make_log_key(member.id, key));
  };
  const auto is_corrupt = [&](const auto& entry) {
    const auto& [key, damage_end] = entry;
    const std::optional<ContentKey> content_key = parse_content_key(key);
    return start.time <= damage_end && content_key && key == make_log_key(member.id, *content_key);
  };
  return std::ranges::any_of(member.head.get_log_keys(), is_lost) ||
         std::ranges::any_of(history.damage_ends_by_key, is_corrupt);
}

/// True if the named part has a ref that the named holder, or a writer that it has replaced, had
/// during the call, that some member has dropped, and that its own writer, if the holder follows
/// it, had not dropped before the call.
bool has_dropped_replica(const PoolHistory& history, const RefusedPromotion& call) {
  const RefName name(parse_field(call.error, "table="), parse_field(call.error, "part="));
  const std::string holder = parse_field(call.error, "which member=");
  RefSet retained;
  RefSet dropped;
  for (const auto& [id, member] : history.namespaces) {
    dropped |= member.states.back().seen & ~member.states.back().live;
    if ((id == call.own.id && holder != call.own.member) ||
        !history.list_writers(id, name.first).contains(holder))
      continue;
    for (const RefState& state : member.states | std::views::drop(call.start.get_index(member)))
      retained |= state.live;
  }
  // A refused promotion commits nothing, so the relinks that it has seen may still be pending.
  if (holder == call.own.member) retained |= ~call.own.states.back().seen;
  const auto explains_error = [&](RefId id) {
    const NamedRef& named = history.catalog.get_ref(id);
    const NamespaceHistory& origin = history.namespaces.at(named.ref.version.origin);
    const RefState& state = get_start_state(origin, call.start);
    const NamespaceHistory* old = history.find_namespace(holder);
    const auto follows_origin = [&](const CommittedState& old_state) {
      return is_followed(old_state.follow_rules.current, origin.member, name.first);
    };
    const bool is_source =
        old != nullptr && !old->is_retired() &&
        std::ranges::all_of(old->states | std::views::drop(call.start.get_index(*old)),
                            follows_origin);
    // No promotion can read a drop from a damaged log.
    const bool is_damaged = has_damaged_log(history, origin, call.start);
    const bool is_obsolete = is_source && !is_damaged && !origin.is_retired() && state.seen[id] &&
                             !state.live[id] &&
                             history.list_writers(origin.id, name.first).size() == 1;
    return named.get_name() == name && !is_obsolete;
  };
  return is_covered({.table_pattern = call.table_pattern}, name.first) &&
         std::ranges::any_of(history.catalog.list_ids(retained & dropped), explains_error);
}

bool is_justified(const PoolHistory& history, const RefusedPromotion& call) {
  const std::string& message = call.error.message;
  if (call.error.code == ErrorCode::conflict) {
    if (message.contains("has dropped its replica")) return has_dropped_replica(history, call);
    return message.contains("writes no table") && has_other_writer(history, call) &&
           !writes_matching_table(history, call);
  }
  if (message.contains("is not registered")) {
    return std::ranges::none_of(
        history.namespaces | std::views::values, [&](const NamespaceHistory& member) {
          return member.member == call.old_writer && call.start.get_index(member) > 0;
        });
  }
  return message.contains("has no table") && call.table_pattern != "*" &&
         !writes_matching_table(history, call);
}

}  // namespace

bool is_protected_replica(const PoolHistory& history, const NamespaceHistory& own,
                          const CallStart& start, const std::vector<Step>& steps,
                          const Error& error) {
  if (error.code != ErrorCode::conflict || !error.message.contains("would lose part="))
    return false;
  const RefName name(parse_field(error, "table="), parse_field(error, "part="));
  const std::string writer = parse_field(error, " is member=");
  const auto removes_part = [&](const Step& step) {
    if (const auto* drop = std::get_if<DropStep>(&step)) return drop->name == name;
    if (const auto* rename = std::get_if<RenameStep>(&step)) return rename->name == name;
    if (const auto* relink = std::get_if<RelinkStep>(&step)) return relink->name == name;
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
    return named.get_name() == name && named.ref.version.origin != own.id;
  };
  const RefSet own_refs =
      history.catalog.select_versions(name.first, {own.id, get_start_state(own, start).sequence});
  const bool is_writer = own_refs.any() && history.list_writers(own.id, name.first).size() == 1;
  return !is_writer && std::ranges::any_of(history.catalog.list_ids(replicas), is_replica) &&
         list_permitted_sources({}, history.list_handovers(), writer, name.first)
             .contains(own.member);
}

void check_promotion_refusal(Recorder& recorder, const PoolHistory& history,
                             const RefusedPromotion& call) {
  recorder.record_probe(call.own.member, "promotion_refused");
  if (is_justified(history, call)) return;
  recorder.report_violation("wrong_promotion_refusal", "member={} old_writer={}: {}",
                            call.own.member, call.old_writer, call.error);
}

}  // namespace blobpool::simulation
