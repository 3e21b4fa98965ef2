#include "clickhouse/disk/statements/insert_order.h"

#include "base/log.h"
#include "clickhouse/disk/statements/part_steps.h"
#include "clickhouse/disk/statements/staging_name.h"
#include "clickhouse/disk/table_directory.h"
#include "filesystem/stall_host.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kPredecessorTimeout = 100ms;

filesystem::FileTime get_commit_time(const Node& part) {
  BLOBPOOL_ASSERT(part.ref != nullptr);
  return part.ref->get_attributes().metadata.modified_at;
}

}  // namespace

void InsertOrder::add_insert(const Node& insert) {
  tables_[insert.parent->inode].unpublished.insert(get_commit_time(insert));
}

void InsertOrder::observe_removal(const Node& insert) {
  tables_[insert.parent->inode].unpublished.erase(get_commit_time(insert));
  changed_.notify_all();
}

Task<> InsertOrder::wait_for_predecessors(NodePointer insert) {
  const Inode directory = insert->parent->inode;
  const filesystem::FileTime time = get_commit_time(*insert);
  add_insert(*insert);
  // The inserts of one commit resume in any order, so the others are added first.
  co_await runtime_.sleep_for(0s);
  const auto get_first = [&] {
    const auto table = tables_.find(directory);
    return table == tables_.end() || table->second.unpublished.empty()
               ? time
               : *table->second.unpublished.begin();
  };
  // In an outage, the insert proceeds to a call that can fail.
  const TimePoint deadline = runtime_.get_time() + filesystem::kOutageTimeout;
  for (auto first = get_first(); first < time; first = get_first()) {
    const auto wait_for_first = [&] {
      return changed_.wait_until([&] { return get_first() != first; },
                                 runtime_.get_time() + kPredecessorTimeout);
    };
    if (co_await wait_for_first()) continue;
    // A call that waits for a commit may hold the table's lock. Inserts that queued there would be
    // renamed in any order, and each would then hold the lock for a commit of its own.
    const auto is_committed = std::make_shared<bool>();
    runtime_.spawn([this, is_committed]() -> Task<> {
      std::ignore = co_await wait_for_commits_();
      *is_committed = true;
      changed_.notify_all();
    });
    if (!co_await changed_.wait_until([&] { return *is_committed; }, deadline)) co_return;
    if (co_await wait_for_first()) continue;
    tables_[directory].unpublished.erase(first);
    changed_.notify_all();
  }
}

Durability InsertOrder::observe_publication(const Node& insert) {
  Table& table = tables_[insert.parent->inode];
  const filesystem::FileTime time = get_commit_time(insert);
  observe_removal(insert);
  table.last_published = std::max(table.last_published, time);
  return to_durability(time < table.last_published);
}

std::string make_inserted_part_name(std::string_view staging_name, std::uint64_t block) {
  const PartName temporary = PartName::parse(StagingName::parse(staging_name).part_name).value();
  return fmt::format("{0}_{1}_{1}_{2}", temporary.partition, block, temporary.level);
}

void publish_committed_parts(Runtime& runtime, Tree& tree, std::vector<NodePointer> parts) {
  std::erase_if(parts, [&](const NodePointer& part) {
    using enum PartOrigin;
    if (!part->is_directory() || !part->is_linked()) return true;
    const StagingName staging = StagingName::parse(part->name);
    if (staging.origin != mutation && staging.origin != covering)
      return !std::ranges::contains(std::array{insert, merge, pending_addition, pending_cover},
                                    staging.origin);
    const bool is_complete = get_stored_step(*part).kind == PartKind::mutation;
    const Node* source =
        find_mutation_source(*part->parent, PartName::parse(staging.part_name).value());
    if (is_complete && source != nullptr && source->ref) return false;
    if (is_complete || staging.origin == mutation) tree.remove_node(*part);
    return true;
  });
  std::ranges::stable_sort(parts, {},
                           [](const NodePointer& part) { return get_commit_time(*part); });
  std::map<Inode, std::uint64_t> last_blocks;
  for (const NodePointer& part : parts) {
    Node& directory = *part->parent;
    const StagingName staging = StagingName::parse(part->name);
    std::string name = remove_pending_marker(staging.part_name);
    if (staging.origin == PartOrigin::insert || staging.origin == PartOrigin::pending_addition) {
      runtime.record_probe("mount_insert_recovered");
      const auto [block, is_new] = last_blocks.try_emplace(directory.inode);
      if (is_new) block->second = get_max_block(directory);
      name = make_inserted_part_name(part->name, ++block->second);
    }
    // A rejection of the part's rename has retained its previous node.
    if (Node* retained = directory.find_child(name);
        retained != nullptr && retained->is_followed && !retained->ref)
      tree.remove_node(*retained);
    // ClickHouse removes a part that keeps its staging name.
    if (directory.find_child(name) != nullptr) continue;
    log_event(LogLevel::info, "mount_insert_recovered", "table={} part={} new_part={}",
              part->ref->get_table(), part->name, name);
    Tree::link_node(directory, name, Tree::unlink_node(*part));
    tree.mark_dirty(*part);
    if (staging.origin == PartOrigin::pending_cover)
      mark_covered_parts_obsolete(tree, directory, PartName::parse(name).value());
  }
}

}  // namespace blobpool::clickhouse
