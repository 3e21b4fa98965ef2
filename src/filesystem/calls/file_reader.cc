#include "filesystem/calls/file_reader.h"

namespace blobpool::filesystem {
namespace {

constexpr Duration kDamagedReadRetryInterval = 5s;

}  // namespace

Task<FileResult<ByteChain>> read_node(UploadContext& context, NodePointer node, ByteRange range) {
  if (node->is_directory()) co_return make_errno(EISDIR);
  Result<ByteChain> bytes =
      co_await context.contents.read_extents(node->content->get_extents(range));
  while (!bytes && node->retries_failed_reads) {
    co_await context.runtime.sleep_for(kDamagedReadRetryInterval);
    bytes = co_await context.contents.read_extents(node->content->get_extents(range));
  }
  co_return std::move(bytes).transform_error(get_read_errno);
}

}  // namespace blobpool::filesystem
