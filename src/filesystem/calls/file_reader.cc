#include "filesystem/calls/file_reader.h"

namespace blobpool::filesystem {
namespace {

constexpr Duration kDamagedReadRetryInterval = 5s;

}  // namespace

Task<FileResult<ByteChain>> read_node(UploadContext& context, NodePointer node, ByteRange range,
                                      Caller caller) {
  if (node->is_directory()) co_return make_errno(EISDIR);
  caller.read_offset = range.offset;
  FileStatus wait_status;
  const auto wait_for_fetch = [&](Future<Result<ByteChain>> content,
                                  TimePoint start_time) -> Task<bool> {
    wait_status = co_await context.outages.wait_for_future(caller, start_time, content);
    co_return wait_status.has_value();
  };
  while (true) {
    Result<ByteChain> bytes = co_await context.contents.read_extents(
        node->content->get_extents(range), std::ref(wait_for_fetch));
    if (!bytes || !wait_status) node->get_ref_root().has_transient_read_error = !wait_status;
    CO_RETURN_IF_ERROR(wait_status);
    if (!bytes) context.outages.record_damage(caller, bytes.error());
    if (bytes || !node->retries_failed_reads)
      co_return std::move(bytes).transform_error(get_read_errno);
    CO_RETURN_IF_ERROR(co_await context.outages.wait_for_release(
        caller, get_read_errno(bytes.error()), kDamagedReadRetryInterval));
  }
}

}  // namespace blobpool::filesystem
