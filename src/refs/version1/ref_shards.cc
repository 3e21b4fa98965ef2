#include "refs/version1/ref_shards.h"

#include "refs/log/log_reader.h"

namespace blobpool {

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
