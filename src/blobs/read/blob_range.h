#pragma once

#include "format/keys.h"
#include "store/verified_read.h"

namespace blobpool {

/// Gets a range of a blob and returns `co_await decode(bytes)`, as get_verified() does. A blob that
/// ends before the range does is `corrupt`.
template <typename Decode>
auto get_blob_range(ObjectStore& store, BlobKey blob, ByteRange range, RequestOptions options,
                    Decode decode) -> std::invoke_result_t<Decode, Bytes> {
  const auto decode_reply = [&](const GetReply& reply) -> std::invoke_result_t<Decode, Bytes> {
    if (reply.body.size() == range.length) co_return co_await decode(reply.body);
    co_return make_error(ErrorCode::corrupt, "the blob of {} bytes ends before offset={}",
                         reply.object_size, range.get_end());
  };
  auto result = co_await get_verified(store, {make_blob_key(blob), range}, options, decode_reply);
  if (has_error(result, ErrorCode::invalid_range)) {
    co_return make_error(ErrorCode::corrupt, "key={}: the blob ends before offset={}",
                         make_blob_key(blob), range.offset);
  }
  co_return result;
}

}  // namespace blobpool
