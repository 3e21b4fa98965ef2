#include "upgrade/hidden_refs.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"

namespace blobpool::upgrade {
namespace {

/// Decides which refs of one table, or of a snapshot's copy of it, a member does not show.
class VisibilityRules {
 public:
  VisibilityRules(const FrozenPool& frozen, const FrozenNamespace& member, const std::string& table,
                  const TableHistory& history)
      : frozen_(frozen), summary_(member.state.summary), table_(table), history_(history) {}

  /// `refs` are sorted by part.
  [[nodiscard]] std::vector<NamedRef> list_hidden_refs(const std::vector<NamedRef>& refs) const {
    std::vector<NamedRef> definitions;
    std::ranges::copy_if(refs, std::back_inserter(definitions), [&](const NamedRef& named) {
      return frozen_.get_identity(table_, named).is_definition;
    });
    const NamedRef* current = find_current_definition(definitions);
    const auto has_same_part = [](const NamedRef& left, const NamedRef& right) {
      return left.part == right.part;
    };
    std::vector<NamedRef> hidden_refs;
    for (const auto group : refs | std::views::chunk_by(has_same_part)) {
      std::vector<NamedRef> remaining;
      for (const NamedRef& named : group) {
        const bool is_hidden = current != nullptr && is_superseded(named, *current, definitions);
        (is_hidden ? hidden_refs : remaining).push_back(named);
      }
      for (const NamedRef& named : remaining) {
        if (has_yielded(named, remaining)) hidden_refs.push_back(named);
      }
    }
    return hidden_refs;
  }

 private:
  [[nodiscard]] bool is_live(const NamedRef& named) const {
    return frozen_.is_live_origin(history_, named.ref.version.origin);
  }
  [[nodiscard]] std::string get_writer(const NamedRef& named) const {
    return history_.get_writer(frozen_.get_origin_name(named.ref.version.origin));
  }

  /// True if `other` is from a later namespace of the same member. Sequences follow the store's
  /// clock.
  [[nodiscard]] bool is_predecessor(const NamedRef& named, const NamedRef& other) const {
    const NamespaceId origin = named.ref.version.origin;
    const NamespaceId other_origin = other.ref.version.origin;
    return summary_.get_seen_sequence(table_, origin) <
               summary_.get_seen_sequence(table_, other_origin) &&
           frozen_.get_origin_name(origin) == frozen_.get_origin_name(other_origin);
  }

  /// `refs` are all those with its name.
  [[nodiscard]] bool has_yielded(const NamedRef& named, std::span<const NamedRef> refs) const {
    const auto is_equal = [&](const NamedRef& other) {
      return other.ref.content_hash == named.ref.content_hash &&
             other.ref.attributes == named.ref.attributes;
    };
    const auto has_priority = [&](const NamedRef& other) {
      return is_predecessor(named, other) ||
             (!is_live(named) && is_live(other) && !is_predecessor(other, named));
    };
    return !std::ranges::all_of(refs, is_equal) && std::ranges::any_of(refs, has_priority);
  }

  /// Returns nullptr if there is none, or if several writers have one.
  [[nodiscard]] const NamedRef* find_current_definition(
      std::span<const NamedRef> definitions) const {
    std::vector<const NamedRef*> current;
    for (const NamedRef& named : definitions) {
      const auto is_successor = [&](const NamedRef& other) {
        if (get_writer(other) != get_writer(named)) return is_live(other) && !is_live(named);
        return other.ref.version.sequence > named.ref.version.sequence;
      };
      if (std::ranges::none_of(definitions, is_successor)) current.push_back(&named);
    }
    return current.size() == 1 ? current.front() : nullptr;
  }

  [[nodiscard]] bool is_superseded(const NamedRef& named, const NamedRef& current,
                                   std::span<const NamedRef> definitions) const {
    const NamespaceId origin = named.ref.version.origin;
    if (origin == current.ref.version.origin) return false;
    // This member may only be behind that writer's own definition.
    if (is_live(named) && get_writer(named) != get_writer(current)) return false;
    const std::string table_id = frozen_.get_identity(table_, named).id;
    if (table_id.empty()) return false;
    // An explicit UUID can give the tables of two origins one id.
    const auto is_own_definition = [&](const NamedRef& definition) {
      return definition.ref.version.origin == origin;
    };
    return table_id != frozen_.get_identity(table_, current).id ||
           std::ranges::any_of(definitions, is_own_definition);
  }

  const FrozenPool& frozen_;
  const NamespaceSummary& summary_;
  const std::string& table_;
  const TableHistory& history_;
};

/// Builds the transaction that moves refs to snapshots.
class SnapshotBuilder {
 public:
  explicit SnapshotBuilder(Version version) : version_(version) {}

  /// Refs with one `group` belong together, and share a snapshot unless they have one name.
  void move_ref(const std::string& table, const std::string& group, NamedRef named) {
    transaction_.drops.push_back(named);
    if (!saved_refs_.emplace(table, named.part, named.ref.version).second) return;
    std::vector<Copy>& copies = copies_by_table_[table];
    auto copy = std::ranges::find_if(copies, [&](const Copy& candidate) {
      return candidate.group == group && !candidate.parts.contains(named.part);
    });
    if (copy == copies.end()) copy = copies.insert(copies.end(), {group});
    copy->parts.insert(named.part);
    const auto index = copy - copies.begin();
    named.table = fmt::format("{0}upgrade-{1}{2}{0}{3}", kHiddenTablePrefix, version_.sequence,
                              index == 0 ? "" : fmt::format("-{}", index + 1), table);
    named.ref.is_borrowed = true;
    named.ref.version = version_;
    transaction_.puts.push_back(std::move(named));
  }

  [[nodiscard]] const Transaction& get_transaction() const { return transaction_; }

 private:
  struct Copy {
    std::string group;
    std::set<std::string> parts;
  };

  Version version_;
  Transaction transaction_;
  std::set<std::tuple<std::string, std::string, Version>> saved_refs_;
  std::map<std::string, std::vector<Copy>> copies_by_table_;
};

}  // namespace

Task<Status> save_hidden_refs(const FrozenPool& frozen, FrozenNamespace& member) {
  const Sequence sequence = member.head.get_next_sequence();
  SnapshotBuilder builder({member.head.namespace_id, sequence});
  // The snapshots' tables sort first, and a current table should get the first snapshot.
  for (const std::string& stored_table :
       member.state.refs.get_tables() | std::views::keys | std::views::reverse) {
    const std::string table = stored_table.substr(stored_table.rfind(kHiddenTablePrefix) + 1);
    const TableHistory history(table, frozen.handovers);
    if (!frozen.has_dropped_origin(member, table, history)) continue;
    CO_ASSIGN_OR_RETURN(const auto refs, co_await read_table_refs(member, stored_table));
    for (const NamedRef& named :
         VisibilityRules(frozen, member, table, history).list_hidden_refs(refs)) {
      const std::string table_id = frozen.get_identity(table, named).id;
      const std::string group = table_id.empty() ? format_as(named.ref.version.origin) : table_id;
      builder.move_ref(table, stored_table + group, named);
    }
  }
  const Transaction& transaction = builder.get_transaction();
  if (transaction.drops.empty()) co_return Status();
  log_event(LogLevel::info, "upgrade_saves_refs", "member={} ref_count={} snapshot=upgrade-{}",
            member.name, transaction.puts.size(), sequence);
  co_return co_await apply_upgrade_transaction(frozen, member, transaction);
}

}  // namespace blobpool::upgrade
