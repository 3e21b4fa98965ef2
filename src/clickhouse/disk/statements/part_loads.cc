#include "clickhouse/disk/statements/part_loads.h"

#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

/// A load opens kChecksumsFile before the marks, and this file after them.
constexpr std::string_view kCodecFile = "default_compression_codec.txt";

}  // namespace

void PartLoads::observe_failed_read(const Node& file, int error_number) {
  // ClickHouse repeats a read after EINTR.
  if (error_number == EINTR || !(file.name.contains(".mrk") || file.name.contains(".cmrk"))) return;
  read_errors_.erase_if([this](const auto& entry) { return !tree_.find_node(entry.first); });
  read_errors_[file.parent->inode] = error_number;
}

FileStatus PartLoads::check_open(const Node& file) {
  if (file.name != kChecksumsFile && file.name != kCodecFile) return {};
  const auto error = read_errors_.find(file.parent->inode);
  if (error == read_errors_.end()) return {};
  const int error_number = error->second;
  read_errors_.erase(error);
  return file.name == kCodecFile ? make_errno(error_number) : FileStatus();
}

}  // namespace blobpool::clickhouse
