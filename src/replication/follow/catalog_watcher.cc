#include "replication/follow/catalog_watcher.h"

#include <ranges>

#include "base/log.h"
#include "base/when_all.h"

namespace blobpool {
namespace {

Task<Status> refresh_state(Pool& pool) {
  CO_RETURN_IF_ERROR(co_await pool.read_state(pool.make_request_options()));
  co_return Status();
}

Task<Status> refresh_catalog(Pool& pool) {
  CO_RETURN_IF_ERROR(co_await pool.get_catalog_client().read_catalog(pool.make_request_options()));
  co_return Status();
}

}  // namespace

Task<Status> read_state_and_catalog(Pool& pool) {
  return when_all(pool.get_runtime(), refresh_state(pool), refresh_catalog(pool));
}

Task<Status> bind_namespace(Pool& pool, std::string name, const Lease& lease) {
  const auto bind = [&](Catalog& catalog) -> Result<bool> {
    if (!lease.is_valid()) return false;
    const NamespaceId id = lease.get_head().namespace_id;
    const auto [binding, is_new] = catalog.namespace_ids.try_emplace(name, id);
    if (std::exchange(binding->second, id) == id) return is_new;
    for (TableEntry& entry : catalog.tables | std::views::values) {
      if (!entry.writers.contains(name)) continue;
      entry.is_ambiguous = true;
      entry.epoch = catalog.move_revision = catalog.revision;
    }
    return true;
  };
  const auto catalog =
      co_await pool.get_catalog_client().update_catalog(bind, pool.make_request_options());
  if (!has_error(catalog, ErrorCode::corrupt)) co_return catalog.transform([](const auto&) {});
  log_event(LogLevel::error, "catalog_unreadable", "{}; run `blobpool repair`", catalog.error());
  co_return Status();
}

CatalogWatcher::CatalogWatcher(Pool& pool, Namespace& own_namespace)
    : pool_(pool), own_namespace_(own_namespace) {
  pool.get_runtime().spawn(run());
}

void CatalogWatcher::request_rewrite() {
  is_rewrite_requested_ = true;
  own_namespace_.get_memory().get_change_condition().notify_all();
}

Task<> CatalogWatcher::run() {
  const auto has_work = [this] {
    const std::uint64_t revision =
        std::max(pool_.get_cached_state()->move_revision,
                 pool_.get_catalog_client().get_cached_catalog()->move_revision);
    return own_namespace_.is_live() && (is_rewrite_requested_ || revision > synchronized_revision_);
  };
  while (true) {
    co_await own_namespace_.get_memory().get_change_condition().wait_until(has_work);
    const bool was_requested = is_rewrite_requested_;
    const Status status = co_await synchronize_revisions();
    if (status) continue;
    log_event(LogLevel::debug, "catalog_synchronization_failed", "{}", status.error());
    is_rewrite_requested_ = is_rewrite_requested_ || was_requested;
    co_await pool_.get_runtime().sleep_for(pool_.get_config().get_renewal_interval());
  }
}

Task<Status> CatalogWatcher::synchronize_revisions() {
  CatalogClient& client = pool_.get_catalog_client();
  const std::uint64_t announced_revision = pool_.get_cached_state()->move_revision;
  if (std::exchange(is_rewrite_requested_, false)) {
    CO_RETURN_IF_ERROR(co_await client.update_catalog([](Catalog&) -> Result<bool> { return true; },
                                                      pool_.make_request_options()));
  }
  if (announced_revision > client.get_cached_catalog()->move_revision)
    CO_RETURN_IF_ERROR(co_await refresh_catalog(pool_));
  const std::uint64_t revision = client.get_cached_catalog()->move_revision;
  const auto raise_revision = [revision](PoolState& state) -> Result<bool> {
    return std::exchange(state.move_revision, std::max(state.move_revision, revision)) < revision;
  };
  if (revision > pool_.get_cached_state()->move_revision)
    CO_RETURN_IF_ERROR(co_await pool_.update_state(raise_revision, pool_.make_request_options()));
  synchronized_revision_ = std::max(announced_revision, revision);
  co_return Status();
}

}  // namespace blobpool
