#pragma once

#include "blobpool/member.h"
#include "clickhouse/disk/disk_layout.h"

namespace blobpool::clickhouse {

/// Checks the definitions that involve another member's tables or names.
class WriterChecks {
 public:
  WriterChecks(const filesystem::PolicyContext& context, const DiskLayout& layout)
      : member_(context.member), contents_(context.contents), layout_(layout) {}

  /// Call it before `file`, which has its UUID, becomes the definition `name` of `directory`. It
  /// refuses a materialized view that would never run, and takes over the new name of a promoted
  /// table, so that the table's followers keep it.
  Task<FileStatus> admit_definition(NodePointer file, NodePointer directory, std::string name);

 private:
  Task<FileStatus> check_view_source(NodePointer file, std::string table);
  Task<FileStatus> claim_name(std::string table, std::string new_name);

  Member& member_;
  ContentStore& contents_;
  const DiskLayout& layout_;
};

}  // namespace blobpool::clickhouse
