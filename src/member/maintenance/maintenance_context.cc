#include "member/maintenance/maintenance_context.h"

namespace blobpool {

Task<Status> MaintenanceContext::scan_refs(RefPredicate is_selected,
                                           std::function<Task<Status>(std::vector<NamedRef>)> visit,
                                           TablePredicate is_skipped) const {
  const LayeredRefs& refs = own_namespace.get_memory().get_state().refs;
  LayeredRefs scanned_refs(refs.get_cache());
  for (const auto& [name, table] : refs.get_tables()) {
    if (!is_skipped || !is_skipped(name)) scanned_refs.add_table(name, table);
  }
  const Status status = co_await scan_tables(std::move(scanned_refs), {RequestClass::background},
                                             [&](std::vector<NamedRef> page) -> Task<Status> {
                                               std::erase_if(page, [&](const NamedRef& named) {
                                                 return !is_selected(named.table, named.ref);
                                               });
                                               if (page.empty()) co_return Status();
                                               co_return co_await visit(std::move(page));
                                             });
  co_return status.transform_error(make_node_error_transient);
}

Task<Status> MaintenanceContext::replace_manifests(std::vector<NamedRef> refs,
                                                   const ManifestReplacements& replacements) const {
  CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace.get_live_commit_queue());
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
