#include "member/maintenance/maintenance_context.h"

namespace blobpool {
namespace {

// Under a millisecond on the member's thread.
constexpr std::size_t kNamesPerPage = 4096;

/// Returns the selected refs among the names from `next_name` on, and advances or resets it.
std::vector<NamedRef> read_page(const RefTable::Tables& tables, std::optional<RefName>& next_name,
                                const MaintenanceContext::RefPredicate& is_selected) {
  const RefName first_name = std::exchange(next_name, std::nullopt).value();
  std::vector<NamedRef> page;
  std::size_t name_count = 0;
  for (auto table = tables.lower_bound(first_name.first); table != tables.end(); ++table) {
    const RefTable::Parts& parts = table->second.parts;
    auto part =
        table->first == first_name.first ? parts.lower_bound(first_name.second) : parts.begin();
    for (; part != parts.end(); ++part) {
      if (++name_count > kNamesPerPage) {
        next_name.emplace(table->first, part->get_name());
        return page;
      }
      for (const Ref& ref : part->get_refs()) {
        if (!is_selected(table->first, ref)) continue;
        page.push_back({table->first, std::string(part->get_name()), ref});
      }
    }
  }
  return page;
}

}  // namespace

Task<Status> MaintenanceContext::scan_refs(
    RefPredicate is_selected, std::function<Task<Status>(std::vector<NamedRef>)> visit) const {
  for (std::optional<RefName> next_name(std::in_place); next_name;) {
    co_await get_runtime().sleep_for(0s);
    std::vector<NamedRef> page =
        read_page(own_namespace.get_memory().get_state().refs.get_tables(), next_name, is_selected);
    if (!page.empty()) CO_RETURN_IF_ERROR(co_await visit(std::move(page)));
  }
  co_return Status();
}

Task<Status> MaintenanceContext::replace_manifests(std::vector<NamedRef> refs,
                                                   const ManifestReplacements& replacements) const {
  CO_ASSIGN_OR_RETURN(const auto commit_queue, follower.get_live_commit_queue());
  std::vector<std::pair<NamedRef, ManifestReplacement>> changes;
  changes.reserve(refs.size());
  for (const NamedRef& named : refs)
    changes.emplace_back(named, replacements.at(named.ref.manifest));
  const auto build = [changes](TransactionBuilder& builder) -> Status {
    for (const auto& [named, replacement] : changes) {
      if (!replacement.manifest) {
        builder.drop_lost_ref(named);
      } else if (is_in_window(replacement.evidence, builder.get_generation())) {
        builder.relocate_ref({named, *replacement.manifest});
      } else {
        return make_error(ErrorCode::unproven, "evidence={} is too old", replacement.evidence);
      }
    }
    return {};
  };
  CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build, .is_in_burst = true}));
  co_return Status();
}

}  // namespace blobpool
