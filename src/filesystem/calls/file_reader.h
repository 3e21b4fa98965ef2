#pragma once

#include "filesystem/tree/node.h"

namespace blobpool::filesystem {

Task<FileResult<ByteChain>> read_node(UploadContext& context, NodePointer node, ByteRange range,
                                      Caller caller);

}  // namespace blobpool::filesystem
