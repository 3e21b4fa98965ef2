#include "upgrade/frozen_pool.h"

#include <algorithm>

#include "base/log.h"
#include "blobpool/part.h"
#include "refs/head/verdict.h"
#include "refs/state/name_changes.h"

namespace blobpool::upgrade {

bool FrozenNamespace::follows_table(const std::string& source, const std::string& table,
                                    const std::set<FollowLink>& links) const {
  const auto has_rule = [&](const std::string& member) {
    return std::ranges::any_of(state.summary.get_follow_rules().current,
                               [&](const FollowRule& rule) {
                                 return matches_table_pattern(rule.member, member) &&
                                        matches_table_pattern(rule.table_pattern, table);
                               });
  };
  const auto is_linked = [&](const FollowLink& link) {
    return link.source == source && (link.followed == name || has_rule(link.followed));
  };
  return source != name && (has_rule(source) || std::ranges::any_of(links, is_linked));
}

std::string FrozenPool::get_origin_name(NamespaceId origin) const {
  if (const Registration* registration = state.find_registration(origin)) return registration->name;
  if (state.former_members.contains(origin)) return state.former_members.at(origin);
  for (const Handover& handover : handovers) {
    if (handover.old_namespace_id == origin) return handover.old_writer;
    if (handover.new_namespace_id == origin) return handover.new_writer;
  }
  return format_as(origin);
}

bool FrozenPool::is_dropped(NamespaceId id) const {
  const Registration* registration = state.find_registration(id);
  return registration == nullptr || registration->is_dropped;
}

bool FrozenPool::has_member(const std::string& name) const {
  const Registration* registration = state.find_registration(name);
  return registration != nullptr && !registration->is_dropped;
}

const FrozenNamespace* FrozenPool::find_member(const std::string& name) const {
  if (!has_member(name)) return nullptr;
  const auto entry = namespaces.find(state.find_registration(name)->namespace_id);
  return entry == namespaces.end() ? nullptr : &entry->second;
}

bool FrozenPool::is_live_origin(const TableHistory& history, NamespaceId origin) const {
  const std::string name = get_origin_name(origin);
  const std::string writer = history.get_writer(name);
  return writer == name ? !is_dropped(origin) : has_member(writer);
}

bool FrozenPool::has_dropped_origin(const FrozenNamespace& member, const std::string& table,
                                    const TableHistory& history) const {
  return std::ranges::any_of(
      member.state.summary.list_versions(table), [&](const SkippedVersions& entry) {
        return is_dropped(entry.version.origin) || !is_live_origin(history, entry.version.origin);
      });
}

TableIdentity FrozenPool::get_identity(const std::string& table, const NamedRef& named) const {
  if (parse_table_id == nullptr) return {};
  const Ref& ref = named.ref;
  return parse_table_id(table, {named.part, ref.byte_count, ref.content_hash, ref.attributes});
}

Task<Result<std::vector<NamedRef>>> read_table_refs(const FrozenNamespace& member,
                                                    std::string table) {
  const LayeredRefs& stored = member.state.refs;
  RecordScanner scanner(stored.get_cache(), RecordSum::from_table(stored.get_table(table)));
  std::vector<NamedRef> refs;
  while (scanner.has_next_page()) {
    CO_ASSIGN_OR_RETURN(std::vector<RefRecord> records, co_await scanner.read_page(kReadOptions));
    for (RefRecord& record : records) refs.emplace_back(std::move(record.named)).table = table;
  }
  co_return refs;
}

Task<Status> apply_upgrade_transaction(const FrozenPool& frozen, FrozenNamespace& member,
                                       Transaction transaction) {
  CO_RETURN_IF_ERROR(
      co_await read_with_nodes(member.state.refs, kReadOptions, [&](RefReader& reader) -> Status {
        transaction.retained_refs.clear();
        add_retained_refs(transaction, reader);
        return {};
      }));
  Head& head = member.head;
  transaction.sequence = head.get_next_sequence();
  CO_RETURN_IF_ERROR(
      co_await append_transaction(frozen.pool, head, transaction, head.generation, kReadOptions));
  member.state.apply_transaction(transaction);
  member.state.sequence = head.get_sequence();
  member.state.chain_checksum = head.get_chain_checksum();
  member.is_changed = true;
  co_return Status();
}

Status skip_damage(std::string_view member, Status status) {
  if (!has_error(status, ErrorCode::corrupt) && !has_error(status, ErrorCode::not_found))
    return status;
  log_event(LogLevel::warning, "upgrade_skips_damage", "member={}: {}; run `blobpool repair`",
            member, status.error());
  return {};
}

}  // namespace blobpool::upgrade
