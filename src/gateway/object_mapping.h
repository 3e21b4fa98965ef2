#pragma once

#include <string>

#include "blobpool/member.h"
#include "format/object_part.h"
#include "s3/object_attributes.h"
#include "s3/server/backend.h"

// How keys map to parts. An object part is named by its key. Each file of any other part has the
// key PART/FILE.

namespace blobpool::gateway {

s3::ObjectInfo describe_file(const PartInfo& part, const FileInfo& file);

/// One version of the file behind a key.
struct StoredFile final : s3::Content {
  std::string table;
  PartInfo part;
  std::string path;
  s3::ObjectInfo info;
  /// Null for an object part that was found without `needs_reader`.
  std::shared_ptr<const PartReader> reader;
};

/// Returns null if nothing has the key. An object part hides a file with the same key. For a
/// conflicted part, see ReadOptions::origin.
Task<Result<std::shared_ptr<StoredFile>>> resolve_key(Member& member, s3::ObjectName name,
                                                      bool needs_reader, ReadOptions options = {});

/// Fails transiently if another part, or another version, now has the key of `file`.
Task<Status> check_same_part(Member& member, const StoredFile& file);

}  // namespace blobpool::gateway
