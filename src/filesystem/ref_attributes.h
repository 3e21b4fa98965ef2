#pragma once

#include <optional>
#include <string>

#include "blobpool/part.h"
#include "filesystem/types.h"

namespace blobpool::filesystem {

/// In base 64, this leaves 256 bytes of kMaxAttributesSize for the other fields.
inline constexpr std::size_t kMaxInlineContentSize = 2880;

/// What the file system keeps in a ref's attributes.
///
/// A directory with its subtree is an ordinary part. A file, a symlink, and a *marker* of a
/// directory whose entries are separate refs, is an object of the S3 gateway; a marker's name ends
/// with "/".
struct RefAttributes {
  Metadata metadata;
  bool is_marker = false;
  /// Belongs to the Policy. One line of text.
  std::string tag;
  /// A copy of a small file, which then opens without a request.
  std::optional<std::string> inline_content;

  friend bool operator==(const RefAttributes&, const RefAttributes&) = default;
};

/// `previous` is null, or the ref that the same content had before a rename or a change of its mode
/// or time. The result keeps what other interfaces have stored in its attributes.
std::string encode_attributes(const RefAttributes& attributes, const Hash& content_hash,
                              const PartInfo* previous);
/// A part that was written through another interface gets default values.
RefAttributes decode_attributes(const PartInfo& part);

}  // namespace blobpool::filesystem
