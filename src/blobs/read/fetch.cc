#include "blobs/read/fetch.h"

#include "blobs/checksums.h"
#include "blobs/read/blob_range.h"

namespace blobpool {

Task<Result<Bytes>> fetch_encoded_manifest(ObjectStore& store, ManifestId id,
                                           RequestOptions options) {
  const auto verify_content = [&](Bytes encoded) -> Task<Result<Bytes>> {
    CO_RETURN_IF_ERROR(verify_manifest(id, encoded));
    co_return encoded;
  };
  co_return co_await get_blob_range(store, id.blob, {id.offset, id.length}, options,
                                    verify_content);
}

Task<Result<Bytes>> fetch_chunk(Runtime& runtime, ObjectStore& store, Chunk chunk,
                                RequestOptions options) {
  const auto verify_content = [&](Bytes content) -> Task<Result<Bytes>> {
    const Chunk actual = co_await runtime.offload([&] { return digest_chunk(content); });
    if (actual.hash == chunk.hash && actual.block_checksums == chunk.block_checksums) {
      co_return content;
    }
    co_return make_error(ErrorCode::corrupt, "the chunk at offset={} does not match its hash={}",
                         chunk.location.offset, chunk.hash.to_hex());
  };
  co_return co_await get_blob_range(store, chunk.location.blob, {chunk.location.offset, chunk.size},
                                    options, verify_content);
}

}  // namespace blobpool
