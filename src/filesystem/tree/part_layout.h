#pragma once

#include <vector>

#include "filesystem/tree/tree.h"
#include "format/part_metadata.h"

// How a ref root's subtree becomes the files of a part, and back.
//
// A manifest has only paths and sizes. If a subtree has symlinks, empty directories, or explicit
// modes or times, the part gets one more file, which describes those entries.

namespace blobpool::filesystem {

/// Returns the ref root's version, which it makes if the content has changed.
std::shared_ptr<PartVersion> get_current_version(UploadContext& context, Node& ref_root);

/// Returns the files of `ref_root`, as they are now and as they were flushed.
SuccessorFiles list_file_contents(Node& ref_root);

/// Creates the nodes of a committed part. `metadata_text` is its kMetadataFileName. A file
/// whose path no file system can have becomes an unlisted entry of `part`, with the path as its
/// name.
void add_part_entries(Tree& tree, Node& part, const std::vector<FileInfo>& files,
                      std::string_view metadata_text);

/// Creates the ref root of a committed ref.
Node& add_stored_node(Tree& tree, Node& parent, std::string_view name, const RefValue& value);

}  // namespace blobpool::filesystem
