#include "refs/version1/conversion.h"

#include "base/concurrency.h"
#include "base/log.h"
#include "format/envelope.h"
#include "refs/head/fence.h"
#include "refs/log/checkpoint_writer.h"
#include "refs/log/log_reader.h"

namespace blobpool {
namespace {

// Each has all refs of its namespace in memory.
constexpr std::size_t kHeadConcurrency = 2;

/// Returns true if the head needs no further write.
Task<Result<bool>> advance_conversion(Pool& pool, NamespaceId id) {
  const RequestOptions options = pool.make_request_options();
  CO_ASSIGN_OR_RETURN(EffectiveHead current, co_await read_head(pool, id, options));
  Head& head = current.head;
  if (head.state == HeadState::retired) co_return true;
  if (current.format_version < kFormatVersion) {
    // A fence of version 1 follows the end of the lease, but keeps that of a released head.
    current.may_be_served = current.may_be_served && head.state == HeadState::mounted;
    CO_RETURN_IF_ERROR(
        co_await (head.state == HeadState::mounted
                      ? end_epoch(pool, current, options)
                      : fence_head(pool, current, head.state, head.generation, options)));
    co_return false;
  }
  if (head.checkpoint.shards.empty() || head.state == HeadState::mounted) co_return true;
  CO_ASSIGN_OR_RETURN(PreparedCheckpoint prepared,
                      co_await write_checkpoint(std::make_shared<NodeCache>(pool), head, {},
                                                /*may_borrow=*/false, RequestClass::metadata));
  head.checkpoint = std::move(prepared.checkpoint);
  CO_RETURN_IF_ERROR(co_await pool.get_store().put_object(
      make_head_request(pool, head, current.etag), pool.make_request_options()));
  co_return true;
}

Task<Status> convert_head(Pool& pool, NamespaceId id) {
  while (true) {
    const Result<bool> is_converted = co_await advance_conversion(pool, id);
    // No program can mount a damaged namespace, and it must not stop the other members.
    if (is_converted.value_or(false) || has_error(is_converted, ErrorCode::corrupt) ||
        has_error(is_converted, ErrorCode::not_found)) {
      co_return Status();
    }
    if (!has_error(is_converted, ErrorCode::precondition_failed)) CO_RETURN_IF_ERROR(is_converted);
  }
}

}  // namespace

Task<Status> convert_pool(Pool& pool) {
  if (pool.get_format_version() == kFormatVersion) co_return Status();
  // After this write, no older program can register a member.
  CO_ASSIGN_OR_RETURN(
      const PoolState state,
      co_await pool.update_state([](PoolState&) { return true; }, pool.make_request_options()));
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      pool.get_runtime(), state.registrations.size(), kHeadConcurrency, [&](std::size_t index) {
        return convert_head(pool, state.registrations[index].namespace_id);
      }));
  CO_RETURN_IF_ERROR(
      co_await create_object(pool.get_runtime(), pool.get_store(), std::string(kPoolCatalogKey),
                             encode_catalog({}, state.write_id), pool.make_request_options()));
  CO_RETURN_IF_ERROR(co_await pool.rewrite_config(pool.make_request_options()));
  log_event(LogLevel::info, "pool_migrated", "format_version={}", kFormatVersion);
  co_return Status();
}

Task<Status> read_ref_shards(Pool& pool, const Head& head, RequestOptions options,
                             RefVisitor visit) {
  for (const CheckpointShard& shard : head.checkpoint.shards) {
    CO_ASSIGN_OR_RETURN(const Bytes content,
                        co_await read_log_object(pool, head.namespace_id, shard.content, options));
    CO_ASSIGN_OR_RETURN(std::vector<NamedRef> refs, decode_ref_shard(content));
    CO_RETURN_IF_ERROR(co_await visit(std::move(refs)));
  }
  co_return Status();
}

}  // namespace blobpool
