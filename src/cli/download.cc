#include "cli/download.h"

namespace blobpool::cli {

Task<Status> download_file(const api::Client& client, api::FileRequest request, ByteRange range,
                           std::function<void(std::string_view)> consume) {
  std::uint64_t offset = range.offset;
  api::RetrySchedule schedule = client.make_retry_schedule();
  while (offset < range.get_end()) {
    request.range = ByteRange{offset, range.get_end() - offset};
    CO_ASSIGN_OR_RETURN(const api::FileContent content, co_await client.read_file(request));
    const std::uint64_t first_offset = offset;
    Result<Bytes> bytes = co_await content.stream->read_next();
    for (; bytes && !bytes->empty(); bytes = co_await content.stream->read_next()) {
      consume(bytes->get_view());
      offset += bytes->size();
    }
    if (offset > first_offset) {
      schedule = client.make_retry_schedule();
      continue;
    }
    const auto failure =
        make_error(ErrorCode::storage_unavailable, "the download of path={:?} stopped at offset={}",
                   request.path, offset);
    if (!co_await schedule.wait_for_retry(failure.error())) co_return failure;
  }
  co_return Status();
}

}  // namespace blobpool::cli
