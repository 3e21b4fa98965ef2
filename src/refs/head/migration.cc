#include "refs/head/migration.h"

#include "base/concurrency.h"
#include "base/log.h"
#include "format/envelope.h"
#include "refs/head/fence.h"

namespace blobpool {
namespace {

constexpr std::size_t kHeadConcurrency = 32;

Task<Status> try_migrate_head(Pool& pool, NamespaceId id, RequestOptions options) {
  CO_ASSIGN_OR_RETURN(EffectiveHead current, co_await read_head(pool, id, options));
  if (current.format_version == kFormatVersion || current.head.state == HeadState::retired) {
    co_return Status();
  }
  if (current.head.state == HeadState::mounted) {
    co_return co_await end_epoch(pool, std::move(current), options);
  }
  co_return co_await fence_head(pool, current, current.head.state, current.head.generation,
                                options);
}

Task<Status> migrate_head(Pool& pool, NamespaceId id, RequestOptions options) {
  while (true) {
    const Status status = co_await try_migrate_head(pool, id, options);
    // No program can mount a damaged namespace, and it must not stop the other members.
    if (has_error(status, ErrorCode::corrupt) || has_error(status, ErrorCode::not_found)) {
      co_return Status();
    }
    if (!has_error(status, ErrorCode::precondition_failed)) co_return status;
  }
}

}  // namespace

Task<Status> migrate_pool(Pool& pool, RequestOptions options) {
  if (pool.get_format_version() == kFormatVersion) co_return Status();
  // After this write, no older program can register a member.
  CO_ASSIGN_OR_RETURN(const PoolState state,
                      co_await pool.update_state([](PoolState&) { return true; }, options));
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      pool.get_runtime(), state.registrations.size(), kHeadConcurrency, [&](std::size_t index) {
        return migrate_head(pool, state.registrations[index].namespace_id, options);
      }));
  CO_RETURN_IF_ERROR(co_await pool.rewrite_config(options));
  log_event(LogLevel::info, "pool_migrated", "format_version={}", kFormatVersion);
  co_return Status();
}

}  // namespace blobpool
