#pragma once

#include <map>
#include <span>

#include "filesystem/policy/default_policy.h"
#include "filesystem/policy/policy_registration.h"

namespace blobpool::filesystem {

/// Selects the policy of a node or a ref.
class PolicySet {
 public:
  PolicySet(const PolicyContext& context, std::span<const PolicyRegistration> registrations);

  /// Returns nullptr inside the read-only directories of views and snapshots.
  Policy* find_policy(const Node& node);
  /// Whether the node is under the directory of a registered policy.
  [[nodiscard]] bool is_disk_node(const Node& node) const;
  /// The same, or under that of the views.
  [[nodiscard]] bool is_engine_node(const Node& node) const;
  [[nodiscard]] bool caches_failed_reads(const Node& file) const;
  /// See PolicyTraits.
  [[nodiscard]] bool is_part_metadata_file(std::string_view name) const;
  void observe_open(Node& node, ThreadId thread);
  /// Reports it to the policy of `node`, if there is one.
  void report_event(const Node& node, const PolicyEvent& event) {
    if (Policy* policy = find_policy(node)) policy->observe_event(event);
  }
  /// Reports it to every registered policy.
  void broadcast_event(const PolicyEvent& event);
  [[nodiscard]] bool is_statement_ref(const RefName& name) const;
  bool revert_statements(const std::set<std::string>& lost_tables);
  /// Returns nullopt if the ref is not shown.
  std::optional<RefPath> find_ref_path(const VisibleChange& change);
  [[nodiscard]] std::vector<UnloadedTable> list_unloaded_tables() const;
  [[nodiscard]] ProcessId get_engine_process() const;
  Task<Status> check_handover(std::vector<std::string> tables);

  /// Whether an entry of the root with this name belongs to the file system itself.
  [[nodiscard]] bool is_reserved_name(std::string_view name) const;

 private:
  DefaultPolicy default_;
  /// By the name of their directory in the root.
  std::map<std::string, std::unique_ptr<Policy>, std::less<>> registered_;
};

}  // namespace blobpool::filesystem
