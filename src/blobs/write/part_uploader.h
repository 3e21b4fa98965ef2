#pragma once

#include <memory>

#include "blobs/cache/disk_cache.h"
#include "blobs/cache/manifest_cache.h"
#include "blobs/deduplication/deduplicator.h"
#include "blobs/write/pack_combiner.h"

namespace blobpool {

/// The components that an upload uses. They must outlive it and the runtime's tasks.
struct UploadServices {
  BlobContext& context;
  Deduplicator& deduplicator;
  PackCombiner& combiner;
  ManifestCache& manifests;
  BlockCache& blocks;
  DiskCache& disk;
};

std::unique_ptr<PartUploader> make_part_uploader(UploadServices services,
                                                 std::shared_ptr<WritePin> pin,
                                                 std::string table = {});

}  // namespace blobpool
