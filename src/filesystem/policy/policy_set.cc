#include "filesystem/policy/policy_set.h"

#include <ranges>

#include "filesystem/view_host.h"

namespace blobpool::filesystem {
namespace {

/// Returns the name of the root's entry that contains `node`, or an empty string if there is none.
std::string_view get_top_name(const Node& node) {
  const Node* top = &node;
  while (top->parent != nullptr && top->parent->parent != nullptr) top = top->parent;
  return top->parent == nullptr ? std::string_view() : top->name;
}

}  // namespace

PolicySet::PolicySet(const PolicyContext& context,
                     std::span<const PolicyRegistration> registrations)
    : default_(context.private_table) {
  for (const PolicyRegistration& registration : registrations) {
    registered_.emplace(registration.root_name, registration.create_policy(context));
  }
}

Policy* PolicySet::find_policy(const Node& node) {
  const std::string_view top_name = get_top_name(node);
  if (!is_reserved_name(top_name)) return &default_;
  const auto policy = registered_.find(top_name);
  return policy == registered_.end() ? nullptr : policy->second.get();
}

bool PolicySet::is_disk_node(const Node& node) const {
  return registered_.contains(get_top_name(node));
}

bool PolicySet::is_engine_node(const Node& node) const {
  return node.is_engine_file || get_top_name(node) == kViewDirectory || is_disk_node(node);
}

bool PolicySet::caches_failed_reads(const Node& file) const {
  return std::ranges::any_of(std::views::values(registered_),
                             [&](const auto& policy) {
                               return policy->get_file_rules(file).caches_failed_reads;
                             }) &&
         is_engine_node(file);
}

bool PolicySet::is_part_metadata_file(std::string_view name) const {
  return std::ranges::any_of(std::views::values(registered_), [&](const auto& policy) {
    const auto is_match = policy->get_traits().is_part_metadata_file;
    return is_match != nullptr && is_match(name);
  });
}

void PolicySet::observe_open(Node& node, ThreadId thread) {
  node.is_engine_file = is_engine_node(node);
  const std::string_view top_name = get_top_name(node);
  for (const auto& [root_name, policy] : registered_) {
    if ((top_name == root_name || top_name == kViewDirectory) &&
        policy->get_file_rules(node).ignores_failed_reads) {
      node.retries_failed_reads = true;
    }
  }
  if (Policy* policy = find_policy(node)) policy->observe_call(CompletedOpen{node}, thread);
}

void PolicySet::broadcast_event(const PolicyEvent& event) {
  for (const auto& policy : std::views::values(registered_)) policy->observe_event(event);
}

bool PolicySet::is_statement_ref(const RefName& name) const {
  return std::ranges::any_of(std::views::values(registered_),
                             [&](const auto& policy) { return policy->is_statement_ref(name); });
}

bool PolicySet::revert_statements(const std::set<std::string>& lost_tables) {
  bool has_reverted = false;
  for (const auto& policy : std::views::values(registered_))
    has_reverted = policy->revert_statements(lost_tables) || has_reverted;
  return has_reverted;
}

std::optional<RefPath> PolicySet::find_ref_path(const VisibleChange& change) {
  for (const auto& policy : std::views::values(registered_)) {
    if (policy->owns_ref(*change.part)) return policy->find_ref_path(change);
  }
  std::optional<RefPath> path = default_.find_ref_path(change);
  if (!path) return path;
  const std::string_view top_name = std::string_view(path->path).substr(0, path->path.find('/'));
  const bool is_own_disk = registered_.contains(top_name) && change.is_own &&
                           change.part->get_table().starts_with(kPrivateTablePrefix);
  return is_own_disk || !is_reserved_name(top_name) ? path : std::nullopt;
}

std::vector<UnloadedTable> PolicySet::list_unloaded_tables() const {
  std::vector<UnloadedTable> tables;
  for (const auto& [name, policy] : registered_)
    tables.append_range(policy->list_unloaded_tables());
  return tables;
}

ProcessId PolicySet::get_engine_process() const {
  for (const auto& policy : std::views::values(registered_)) {
    if (policy->get_engine_process() != kExitedProcess) return policy->get_engine_process();
  }
  return kExitedProcess;
}

Task<Status> PolicySet::check_handover(std::vector<std::string> tables) {
  for (const auto& [name, policy] : registered_)
    CO_RETURN_IF_ERROR(co_await policy->check_handover(tables));
  co_return Status();
}

bool PolicySet::is_reserved_name(std::string_view name) const {
  return registered_.contains(name) || name == kViewDirectory || name == kSnapshotDirectory;
}

}  // namespace blobpool::filesystem
