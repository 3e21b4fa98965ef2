#pragma once

#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/sql/classifier.h"

namespace blobpool::clickhouse {

/// Above ClickHouse's max_query_size by a factor of 64.
inline constexpr std::uint64_t kMaxStatementSize = 16 * kMiB;

/// Enforces the classifier's decisions. CREATE, ATTACH and ALTER each end by renaming a new `.sql`
/// file, and fail if that rename fails.
class DefinitionChecker {
 public:
  DefinitionChecker(const DiskLayout& layout, ContentStore& contents)
      : layout_(layout), contents_(contents) {}

  /// Gives `file` its UUID before it becomes the definition `name` of `directory`. Logs the reason
  /// and fails with EPERM if the definition is refused.
  Task<FileStatus> admit_definition(NodePointer file, NodePointer directory, std::string name);
  Task<> classify_stored_definition(NodePointer file);

 private:
  /// Returns why a new database or table is refused, or an empty string.
  [[nodiscard]] std::string find_creation_refusal(std::string_view name,
                                                  const Classification& definition) const;

  const DiskLayout& layout_;
  ContentStore& contents_;
};

}  // namespace blobpool::clickhouse
