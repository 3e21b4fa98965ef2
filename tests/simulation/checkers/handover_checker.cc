#include "simulation/checkers/handover_checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "simulation/checkers/recovery_checker.h"

namespace blobpool::simulation {
namespace {

/// True if a chain of requested promotions of `table` leads from `first` to `last`.
bool is_requested(const PoolHistory& history, const std::string& table, const std::string& first,
                  const std::string& last) {
  std::vector reached{first};
  for (std::size_t index = 0; index < reached.size(); ++index) {
    for (const auto& [old_writer, new_writer, pattern] : history.requested_promotions) {
      if (old_writer == reached[index] && matches_pattern(pattern, table) &&
          !std::ranges::contains(reached, new_writer))
        reached.push_back(new_writer);
    }
  }
  return std::ranges::contains(reached, last);
}

/// Returns the first state of `member` that has the entry of `table` at `epoch`, or nullptr.
const CommittedState* find_release(const NamespaceHistory& member, const std::string& table,
                                   std::uint64_t epoch) {
  const auto release = std::ranges::find_if(member.states, [&](const CommittedState& state) {
    return state.get_entry_epoch(table) >= epoch;
  });
  return release == member.states.end() ? nullptr : &*release;
}

void check_completion(Recorder& recorder, const PoolHistory& history, const std::string& table,
                      const std::string& new_writer, const PendingMove& move) {
  const NamespaceHistory* own = history.find_namespace(new_writer);
  for (const std::string& old_writer : move.old_writers) {
    const NamespaceHistory* old = history.find_namespace(old_writer);
    // An operator who drops a member discards what only it has.
    if (own == nullptr || old == nullptr) continue;
    const CommittedState* release = find_release(*old, table, move.epoch);
    const RefSet table_refs = history.catalog.get_table_refs(table);
    // A member that was created again after the release has never had the table.
    if (release == nullptr && (old->states.back().seen & table_refs).none() &&
        history.has_retired_namespace(old_writer))
      continue;
    if (release == nullptr) {
      recorder.report_violation("accepted_without_release", "member={} old_writer={} table={}",
                                new_writer, old_writer, table);
      continue;
    }
    const RefState& state = own->states.back();
    const RefSet difference = state.live ^ state.merge_with(*release, table_refs).live;
    if (difference.none()) continue;
    recorder.report_violation("accepted_without_state", "member={} old_writer={} refs={}",
                              new_writer, old_writer, history.catalog.describe_refs(difference));
  }
}

void check_removed_writer(Recorder& recorder, const PoolHistory& history, const std::string& table,
                          const std::string& writer, const TableEntry& before,
                          const TableEntry& after) {
  if (const auto former = after.former_writers.find(writer); former != after.former_writers.end()) {
    const std::string& successor = former->second.successor;
    if (!after.moves.contains(successor) ||
        !after.moves.at(successor).old_writers.contains(writer) ||
        !after.links.contains({writer, successor})) {
      recorder.report_violation("incomplete_move", "table={} old_writer={}", table, writer);
    } else if (before.moves.contains(writer)) {
      // The move takes the writer's own pending one over, unless the same PUT has completed that.
      PendingMove completed = before.moves.at(writer);
      std::erase_if(completed.old_writers, [&](const std::string& member) {
        return member == successor || after.moves.at(successor).old_writers.contains(member);
      });
      check_completion(recorder, history, table, writer, completed);
    }
    return;
  }
  recorder.record_probe(writer, "claim_released");
  const NamespaceHistory* member = history.find_namespace(writer);
  if (member != nullptr &&
      history.select_written_refs(*member, history.table_catalogs.end()[-2], table).any())
    recorder.report_violation("used_claim_released", "member={} table={}", writer, table);
}

/// True if `state` has had a ref of `table` that `writer` writes, before or after the last change.
bool has_seen_writer(const PoolHistory& history, const RefState& state, const std::string& table,
                     const std::string& writer) {
  const RefSet refs = state.seen & history.catalog.get_table_refs(table);
  return std::ranges::any_of(history.catalog.list_ids(refs), [&](RefId id) {
    const std::string& origin =
        history.namespaces.at(history.catalog.get_ref(id).ref.version.origin).member;
    return history.table_catalogs.end()[-2].get_ref_writer(table, origin) == writer ||
           history.table_catalogs.back().get_ref_writer(table, origin) == writer;
  });
}

/// Returns the links that the completed moves may add: from the new writer to another writer, whose
/// refs both it and an old writer have had.
std::set<FollowLink> list_completion_links(const PoolHistory& history, const std::string& table,
                                           const TableEntry& before, const TableEntry& after) {
  std::set<std::string> writers = before.writers;
  writers.insert_range(after.writers);
  std::set<FollowLink> links;
  for (const auto& [new_writer, move] : before.moves) {
    if (after.moves.contains(new_writer) && after.moves.at(new_writer) == move) continue;
    for (const std::string& writer : writers) {
      const auto has_had_refs = [&](const std::string& name) {
        return std::ranges::any_of(
            history.namespaces | std::views::values, [&](const auto& member) {
              return member.member == name &&
                     has_seen_writer(history, member.states.back(), table, writer);
            });
      };
      // A follower shows the relinks from an old writer before it commits them.
      const auto has_pending_refs = [&](const NamespaceHistory& member) {
        return member.member == new_writer &&
               (has_seen_writer(history, member.observed, table, writer) ||
                std::ranges::any_of(move.old_writers, [&](const std::string& old_writer) {
                  return has_had_refs(old_writer) &&
                         is_followed(member.states.back().follow_rules.current, old_writer, table);
                }));
      };
      if (std::ranges::any_of(move.old_writers, has_had_refs) &&
          (has_had_refs(new_writer) ||
           std::ranges::any_of(history.namespaces | std::views::values, has_pending_refs)))
        links.insert({new_writer, writer});
    }
  }
  return links;
}

void check_new_links(Recorder& recorder, const PoolHistory& history, const std::string& table,
                     const TableEntry& before, const TableEntry& after) {
  std::set<FollowLink> known_links = list_completion_links(history, table, before, after);
  known_links.insert_range(before.links);
  for (const auto& promotion : history.requested_promotions)
    known_links.insert({promotion[0], promotion[0]});
  for (const auto& [followed, source] : after.links) {
    // A new writer takes over the links of the members that it has replaced.
    const auto is_predecessor = [&](const FollowLink& known) {
      return is_requested(history, table, known.followed, followed) &&
             is_requested(history, table, known.source, source);
    };
    if (std::ranges::none_of(known_links, is_predecessor)) {
      recorder.report_violation("unrequested_handover", "table={} from {} to {}", table, followed,
                                source);
    }
  }
}

/// The new writer must follow each other writer whose refs an old writer has had by a follow rule.
void check_other_writers_followed(Recorder& recorder, const PoolHistory& history,
                                  const std::string& table, const std::string& new_writer,
                                  const PendingMove& move, const TableEntry& after) {
  const NamespaceHistory* own = history.find_namespace(new_writer);
  for (const std::string& old_writer : move.old_writers) {
    const NamespaceHistory* old = history.find_namespace(old_writer);
    const CommittedState* release =
        old == nullptr ? nullptr : find_release(*old, table, move.epoch);
    if (own == nullptr || release == nullptr) continue;
    for (const std::string& writer : after.writers) {
      const auto has_rule = [&](const CommittedState& state) {
        return is_followed(state.follow_rules.current, writer, table);
      };
      const auto has_rule_or_earlier_epoch = [&](const CommittedState& state) {
        return state.sequence < release->sequence || has_rule(state);
      };
      const auto has_rule_or_linked_rule = [&](const CommittedState& state) {
        return has_rule(state) || std::ranges::any_of(after.links, [&](const FollowLink& link) {
                 return link.source == writer &&
                        is_followed(state.follow_rules.current, link.followed, table);
               });
      };
      if (writer == new_writer || !has_seen_writer(history, *release, table, writer) ||
          !std::ranges::all_of(old->states, has_rule_or_earlier_epoch) ||
          std::ranges::any_of(own->states, has_rule_or_linked_rule))
        continue;
      recorder.record_probe(new_writer, "move_with_other_writer");
      if (!after.links.contains({new_writer, writer})) {
        recorder.report_violation("other_writer_not_linked", "member={} table={} writer={}",
                                  new_writer, table, writer);
      }
    }
  }
}

void check_entry_change(Recorder& recorder, const PoolHistory& history, const std::string& table,
                        const TableEntry& before, const TableEntry& after) {
  recorder.record_event("  table={} epoch={} writers={} moves_to={}", table, after.epoch,
                        fmt::join(after.writers, ","),
                        fmt::join(after.moves | std::views::keys, ","));
  check_new_links(recorder, history, table, before, after);
  for (const std::string& writer : before.writers) {
    if (!after.writers.contains(writer)) {
      check_removed_writer(recorder, history, table, writer, before, after);
    } else if (before.moves.contains(writer) && !after.moves.contains(writer)) {
      check_completion(recorder, history, table, writer, before.moves.at(writer));
      check_other_writers_followed(recorder, history, table, writer, before.moves.at(writer),
                                   after);
    }
  }
  if (after.kind == TableKind::exclusive && after.writers.size() > 1)
    recorder.report_violation("exclusive_table_shared", "table={}", table);
  const Catalog& previous = history.table_catalogs.end()[-2];
  for (const std::string& writer : after.writers) {
    if (before.writers.contains(writer) || after.moves.contains(writer)) continue;
    // One PUT can have a move to the member, its claim, and a move of other tables from it.
    const auto is_new_right = [&](const Succession& succession) {
      return succession.epoch > previous.revision && succession.epoch < after.epoch &&
             succession.new_writer == writer && matches_pattern(succession.table_pattern, table);
    };
    // It can also remove another member's released claim.
    const bool is_new_entry = std::ranges::none_of(before.writers, [&](const std::string& member) {
      return after.writers.contains(member) || after.former_writers.contains(member);
    });
    if (is_new_entry
            ? previous.find_creator(table, writer) != nullptr &&
                  std::ranges::none_of(history.table_catalogs.back().successions, is_new_right)
            : !may_write_table(previous, table, writer))
      recorder.report_violation("old_writer_claimed", "member={} table={}", writer, table);
    for (const Succession& succession : previous.successions) {
      if (before.writers.empty() && succession.new_writer == writer &&
          matches_pattern(succession.table_pattern, table) &&
          (history.find_namespace(writer) == nullptr ||
           (history.find_namespace(writer)->states.back().seen &
            history.catalog.get_table_refs(table))
               .none()) &&
          !after.links.contains({succession.old_writer, writer}))
        recorder.report_violation("new_table_not_linked", "member={} table={}", writer, table);
    }
  }
}

/// True if `writer` was already a writer before its pending move.
bool has_other_writer_role(const TableEntry& entry, const std::string& writer) {
  return std::ranges::contains(entry.former_writers | std::views::values,
                               FormerWriter{writer, FormerRole::shared_writer});
}

/// True if the newest entry of `table` in the log of `member` lets it write.
bool is_writer_by_own_log(const PoolHistory& history, const NamespaceHistory& member,
                          const std::string& table) {
  return std::ranges::any_of(history.table_catalogs, [&](const Catalog& catalog) {
    const TableEntry* entry = catalog.find_entry(table);
    return entry != nullptr && entry->epoch == member.states.back().get_entry_epoch(table) &&
           entry->writers.contains(member.member) && !entry->moves.contains(member.member);
  });
}

/// True if `member` is `writer`, or has not released `table` in a move to `writer` yet.
bool acts_as_writer(const NamespaceHistory& member, const std::string& table,
                    const TableEntry& entry, const std::string& writer) {
  const auto move = entry.moves.find(writer);
  if (move == entry.moves.end()) return member.member == writer;
  return move->second.old_writers.contains(member.member) &&
         find_release(member, table, move->second.epoch) == nullptr;
}

}  // namespace

void check_catalog_change(Recorder& recorder, const PoolHistory& history) {
  const Catalog& previous = history.table_catalogs.end()[-2];
  const Catalog& current = history.table_catalogs.back();
  if (current.revision <= previous.revision && current != previous)
    recorder.report_violation("catalog_regressed", "revision={}", current.revision);
  for (const Succession& succession : current.successions) {
    const auto is_regained = [&](const Succession& other) {
      return other.new_writer == succession.old_writer &&
             other.table_pattern == succession.table_pattern;
    };
    // Of a requested pattern, the old writer may hold only a subpattern that it has regained.
    const auto is_request = [&](const auto& promotion) {
      const auto& [old_writer, new_writer, pattern] = promotion;
      return old_writer == succession.old_writer && new_writer == succession.new_writer &&
             (pattern == succession.table_pattern ||
              (matches_pattern(pattern, succession.table_pattern) &&
               std::ranges::any_of(current.successions, is_regained)));
    };
    if (succession.is_shared || std::ranges::any_of(history.requested_promotions, is_request))
      continue;
    recorder.report_violation("unrequested_handover", "epoch={}", succession.epoch);
  }
  std::set<std::string> tables(std::from_range, previous.tables | std::views::keys);
  tables.insert_range(current.tables | std::views::keys);
  for (const std::string& table : tables) {
    const auto get_entry = [&](const Catalog& catalog) {
      return catalog.tables.contains(table) ? catalog.tables.at(table) : TableEntry();
    };
    if (get_entry(previous) != get_entry(current))
      check_entry_change(recorder, history, table, get_entry(previous), get_entry(current));
  }
}

void check_table_writers(Recorder& recorder, const PoolHistory& history,
                         const NamespaceHistory& own, const Transaction& transaction) {
  if (transaction.cursor || is_drop_of_lost_parts(history, transaction)) return;
  const Catalog& catalog = history.table_catalogs.back();
  for (const NamedRef& put : transaction.puts) {
    if (is_hidden_table(put.table)) continue;
    const TableEntry* entry = catalog.find_entry(put.table);
    const auto is_writer = [&](const std::string& writer) {
      // A move to the member cannot recall the batch that it has sent as a writer.
      return acts_as_writer(own, put.table, *entry, writer) ||
             (writer == own.member &&
              (has_other_writer_role(*entry, writer) ||
               is_writer_by_own_log(history, own, put.table)) &&
              find_release(own, put.table, entry->moves.at(writer).epoch) == nullptr);
    };
    if (entry == nullptr || std::ranges::none_of(entry->writers, is_writer))
      recorder.report_violation("old_writer_wrote", "member={} table={}", own.member, put.table);
  }
  // A repair gives new versions to the refs of any writer.
  for (const NamedRef& drop : transaction.drops) {
    if (is_hidden_table(drop.table) || transaction.discarded_tables.contains(drop.table) ||
        !own.lost_states.empty())
      continue;
    const NamespaceHistory& origin = history.namespaces.at(drop.ref.version.origin);
    const TableEntry* entry = catalog.find_entry(drop.table);
    const std::string writer = catalog.get_ref_writer(drop.table, origin.member);
    if (entry == nullptr
            ? writer == own.member || origin.is_retired()
            : acts_as_writer(own, drop.table, *entry, writer) ||
                  (writer == own.member &&
                   find_release(own, drop.table, entry->moves.at(writer).epoch) == nullptr))
      continue;
    recorder.report_violation("replica_dropped", "member={} table={} part={} writer={}", own.member,
                              drop.table, drop.part, writer);
  }
}

void check_promotion(Recorder& recorder, const PoolHistory& history, const NamespaceHistory& own,
                     const CallStart& start, const Promotion& promotion) {
  for (const std::string& table : promotion.tables) {
    const auto is_accepted = [&](const Catalog& catalog) {
      const TableEntry* entry = catalog.find_entry(table);
      return entry != nullptr && entry->writers.contains(own.member) &&
             !entry->moves.contains(own.member);
    };
    if (std::ranges::any_of(history.list_catalogs_since(start), is_accepted)) continue;
    recorder.report_violation("promotion_not_durable", "member={} table={}", own.member, table);
  }
}

bool may_refuse_table(const PoolHistory& history, const NamespaceHistory& own,
                      const CallStart& start, const std::string& table) {
  const std::uint64_t known_epoch = own.states.at(start.get_index(own)).get_entry_epoch(table);
  return std::ranges::any_of(history.table_catalogs, [&](const Catalog& catalog) {
    const TableEntry* entry = catalog.find_entry(table);
    return catalog.revision >= known_epoch && (!may_write_table(catalog, table, own.member) ||
                                               (entry != nullptr && entry->is_ambiguous));
  });
}

}  // namespace blobpool::simulation
