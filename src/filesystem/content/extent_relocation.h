#pragma once

#include "filesystem/content/file_content.h"

namespace blobpool::filesystem {

/// Returns the concatenation of the stored prefix of `content` and its extents in the spool, or
/// nullopt if it has none on the disk. That is a copy of a file that has only been appended to.
/// `content` keeps its bytes, but they are not streamed again, and its next write uses another
/// file.
std::optional<FileContent> take_local_extents(FileContent& content);

/// Replaces each byte of `content` whose source `original` has too, at any offset, by that byte of
/// `copy`, which has the bytes of `original`. Returns false if there is none.
bool relocate_extents(FileContent& content, const FileContent& original, StoredFile copy);

}  // namespace blobpool::filesystem
