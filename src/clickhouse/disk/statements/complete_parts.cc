#include "clickhouse/disk/statements/complete_parts.h"

#include <array>

#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

/// Of every write to one of these files but the last.
constexpr std::uint64_t kWriteSize = 4 * kKiB;
constexpr auto kMetadataFiles = std::to_array<std::string_view>(
    {kChecksumsFile, "columns.txt", "default_compression_codec.txt", "metadata_version.txt"});
/// The result of a mutation lacks it if its source does.
constexpr std::string_view kSubstreamsFile = "columns_substreams.txt";

bool is_file_complete(const Node* file) {
  return file != nullptr && !file->is_directory() && file->content->get_size() % kWriteSize != 0;
}

}  // namespace

bool has_complete_checksums(const Node& staging) {
  return is_file_complete(staging.find_child(kChecksumsFile));
}

bool has_complete_metadata(const Node& staging) {
  const Node* substreams = staging.find_child(kSubstreamsFile);
  return (substreams == nullptr || is_file_complete(substreams)) &&
         std::ranges::all_of(kMetadataFiles, [&](std::string_view name) {
           return is_file_complete(staging.find_child(name));
         });
}

}  // namespace blobpool::clickhouse
