#include "clickhouse/disk/statements/replacements.h"

#include <ranges>
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kThreadPollInterval = 500ms;
// A table's cleanup task lists its directory, and then takes the parts lock.
constexpr int kListingCountAroundLock = 2;

// The covering part of any other statement ends with the block of the part that it covers.
bool ends_with_reserved_block(const PartName& covering, const PartName& first_part,
                              const Node& directory) {
  return covering.partition == first_part.partition && covering.max_block < first_part.min_block &&
         std::ranges::none_of(
             list_parts(directory, covering.partition),
             [&](const NamedPart& part) { return part.name.max_block == covering.max_block; });
}

std::ptrdiff_t count_parts_below(const Node& directory, std::string_view partition,
                                 std::uint64_t block) {
  return std::ranges::count_if(list_parts(directory, partition),
                               [&](const NamedPart& part) { return part.name.max_block < block; });
}

std::vector<NodePointer> list_provisional_parts(const Tree& tree, std::span<const Inode> inodes) {
  std::vector<NodePointer> parts;
  for (const Inode inode : inodes) {
    const NodePointer part = tree.find_node(inode).value_or(nullptr);
    if (part && part->is_linked() && part->has_state<ProvisionalState>()) parts.push_back(part);
  }
  return parts;
}

}  // namespace

Replacements::Replacements(Runtime& runtime, Journal& journal, Tree& tree,
                           const EngineProcess& engine, QueryRunner run_query)
    : runtime_(runtime),
      tree_(tree),
      engine_(engine),
      run_query_(std::move(run_query)),
      counters_(journal, "block_counters"),
      statements_(journal, "replacements") {
  for (const auto& [directory, statement] : statements_)
    runtime_.spawn(watch_thread(directory, statement.thread));
}

void Replacements::observe_creation(const Node& entry, ThreadId thread) {
  const Node& directory = *entry.parent;
  const StagingName staging = StagingName::parse(entry.name);
  if (const auto statement = statements_.find(directory.inode); statement != statements_.end()) {
    const std::optional<PartName> name = PartName::parse(staging.part_name);
    const bool is_replaced =
        staging.origin == PartOrigin::covering &&
        ends_with_reserved_block(name.value(), statement->second.first_part, directory);
    // ClickHouse has already outdated the old parts, even if it fails to publish the covering one.
    if (is_replaced) mark_covered_parts_obsolete(tree_, directory, name.value());
    if (is_replaced || (thread != 0 && thread == statement->second.thread))
      end_statement(directory.inode);
  }
  if (staging.origin != PartOrigin::replacement) return;
  BlockCounter& counter = counters_[directory.inode];
  if (counter.last_block == 0) counter.last_block = get_max_block(directory);
  counter.stagings[thread] = {};
}

Task<> Replacements::prepare_publication(Inode directory, ThreadId thread) {
  const auto has_staged = [&] {
    return counters_.contains(directory) && counters_.at(directory).stagings.contains(thread);
  };
  if (!has_staged()) co_return;
  const CopyCommand command =
      co_await fetch_copy_command(run_query_, engine_.find_namespace_thread(thread));
  if (has_staged()) counters_.at(directory).stagings.at(thread).command = command;
}

void Replacements::observe_publication(Node& entry, const StagingName& staging, ThreadId thread) {
  const Inode directory = entry.parent->inode;
  const std::optional<PartName> part = PartName::parse(entry.name);
  const std::uint64_t block = get_max_block(entry.name);
  const bool is_replacement = part && staging.origin == PartOrigin::replacement;
  BlockCounter& counter = counters_[directory];
  if (!staging.is_derived() && block > counter.last_block) {
    const std::uint64_t next_block = std::exchange(counter.last_block, block) + 1;
    for (Staging& other : std::views::values(counter.stagings)) {
      if (block != next_block) other.gaps.push_back(next_block);
    }
  }
  if (!part) return;

  if (const auto open = statements_.find(directory); open != statements_.end()) {
    const Statement& statement = open->second;
    // Other statements take block numbers without the parts lock, so these need not be consecutive.
    // A new statement of that thread would have staged a part since.
    const bool is_next_part = is_replacement && thread == statement.thread &&
                              part->partition == statement.first_part.partition &&
                              !counter.stagings.contains(thread);
    // Whoever has made a part with a later number has had the parts lock since.
    if (!is_next_part && (is_replacement || block >= statement.first_part.max_block))
      end_statement(directory);
  }
  if (!is_replacement) return;
  if (const auto staged = counter.stagings.extract(thread))
    begin_statement(*entry.parent, *part, staged.mapped(), thread);
  const auto open = statements_.find(directory);
  if (open == statements_.end()) return;
  Statement& statement = open->second;
  entry.policy_state = ProvisionalState();
  statement.parts.push_back(entry.inode);
  statement.has_reply = false;
  if (statement.replaced_range && entry.commit_group == kNoCommitGroup) {
    mark_covered_parts_obsolete(tree_, *entry.parent, *statement.replaced_range);
    end_statement(directory);
  }
}

void Replacements::begin_statement(const Node& directory, const PartName& first_part,
                                   const Staging& staging, ThreadId thread) {
  const auto count_parts = [&](std::uint64_t block) {
    return count_parts_below(directory, first_part.partition,
                             std::min(block, first_part.min_block));
  };
  if (staging.gaps.empty() || staging.command == CopyCommand::attach_partition ||
      count_parts(first_part.min_block) == 0) {
    return;
  }
  Statement statement{thread, first_part};
  // Any gap can be the reserved number, which matters only if the partition has a part in between.
  if (staging.command == CopyCommand::replace_partition &&
      count_parts(staging.gaps.front()) == count_parts(staging.gaps.back()) &&
      staging.gaps.front() < first_part.min_block) {
    constexpr std::uint64_t kMax = std::numeric_limits<std::uint64_t>::max();
    statement.replaced_range = {first_part.partition, 0, staging.gaps.front(), kMax, kMax};
  }
  BLOBPOOL_ASSERT(statements_.try_emplace(directory.inode, std::move(statement)).second);
  runtime_.spawn(watch_thread(directory.inode, thread));
}

void Replacements::observe_reply(const Node& part) {
  const auto statement = statements_.find(part.parent->inode);
  BLOBPOOL_ASSERT(statement != statements_.end());
  if (!engine_.has_exited(statement->second.thread)) statement->second.has_reply = true;
}

void Replacements::observe_open(Node& node, ThreadId thread) {
  if (statements_.empty()) return;
  const Node& ref_root = node.get_ref_root();
  const bool is_read = ref_root.has_state<ProvisionalState>();
  const auto statement = statements_.find(is_read ? ref_root.parent->inode : node.inode);
  if (statement == statements_.end() || !engine_.has_thread(thread)) return;
  // Another thread learns of the part only under the parts lock.
  if (is_read ? thread != statement->second.thread
              : ++statement->second.listing_count == kListingCountAroundLock) {
    end_statement(statement->first);
  }
}

void Replacements::reset_table(const Node& directory) {
  if (statements_.contains(directory.inode)) end_interrupted_statement(directory.inode);
  counters_.erase(directory.inode);
}

bool Replacements::has_open_statement(ThreadId thread) const {
  return std::ranges::contains(std::views::values(statements_), thread, &Statement::thread);
}

void Replacements::end_statement(Inode directory) {
  for (const NodePointer& part : list_provisional_parts(tree_, statements_.at(directory).parts)) {
    part->policy_state = {};
    tree_.mark_dirty(*part);
  }
  statements_.erase(directory);
}

void Replacements::end_interrupted_statement(Inode directory) {
  if (const Statement& statement = statements_.at(directory); !statement.has_reply) {
    for (const NodePointer& part : list_provisional_parts(tree_, statement.parts))
      tree_.remove_node(*part);
  }
  end_statement(directory);
}

Task<> Replacements::end_finished_statement(Inode directory) {
  if (!statements_.contains(directory)) co_return;
  const Statement statement = statements_.at(directory);
  if (!statement.has_reply || statement.replaced_range) co_return;
  if (!co_await fetch_is_copy_finished(run_query_, engine_.find_namespace_thread(statement.thread)))
    co_return;
  // The answer could be that of the next ClickHouse.
  if (statements_.contains(directory) && statements_.at(directory).parts == statement.parts &&
      !engine_.has_exited(statement.thread)) {
    end_statement(directory);
  }
}

Task<> Replacements::watch_thread(Inode directory, ThreadId thread) {
  while (statements_.contains(directory) && statements_.at(directory).thread == thread) {
    // Nothing of a known REPLACE is committed before its last rename. A resumed mount can receive
    // that after the exit of `thread`, and still needs `replaced_range`.
    if (statements_.at(directory).replaced_range) co_return;
    if (engine_.has_exited(thread)) co_return end_interrupted_statement(directory);
    co_await runtime_.sleep_for(kThreadPollInterval);
    co_await end_finished_statement(directory);
  }
}

}  // namespace blobpool::clickhouse
