#pragma once

#include "blobpool/member.h"
#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/disk/statements/running_statement.h"

namespace blobpool::clickhouse {

/// Checks the definitions that involve another member's tables or names.
class WriterChecks {
 public:
  WriterChecks(const filesystem::PolicyContext& context, const DiskLayout& layout,
               QueryRunner run_query)
      : member_(context.member),
        refs_(context.refs),
        contents_(context.contents),
        layout_(layout),
        run_query_(std::move(run_query)) {}

  /// Call it before `file`, which has its UUID, becomes the definition `name` of `directory`. It
  /// refuses a materialized view that would never run, and takes over the new name of a promoted
  /// table, so that the table's followers keep it.
  Task<FileStatus> admit_definition(NodePointer file, NodePointer directory, std::string name);
  /// Fails with `conflict` if ClickHouse reports a materialized view that reads one of `tables`,
  /// but is not among them. The pool does not know the views of local databases.
  Task<Status> check_handover(std::vector<std::string> tables);

 private:
  Task<FileStatus> check_view_source(NodePointer file, std::string table);
  Task<FileStatus> claim_name(std::string table, std::string new_name);

  Member& member_;
  RefIndex& refs_;
  ContentStore& contents_;
  const DiskLayout& layout_;
  QueryRunner run_query_;
};

}  // namespace blobpool::clickhouse
