#pragma once

#include "clickhouse/disk/part_name.h"
#include "mount_simulation/recording.h"
#include "mount_support/file_system_fixture.h"

// Reads a MergeTree table's directory as ClickHouse would.

namespace blobpool::simulation {

using filesystem::CallId;
using filesystem::FileResult;
using filesystem::FileStatus;
using filesystem::FileSystem;
using filesystem::MountedMember;

struct LoadedPart {
  std::string path;
  Rows rows;
};

/// No part covers another.
class ActiveParts {
 public:
  [[nodiscard]] bool covers(const clickhouse::PartName& name) const;
  /// Replaces the parts that it covers.
  void add_part(const clickhouse::PartName& name, LoadedPart part);
  [[nodiscard]] const auto& get_parts() const { return parts_; }
  [[nodiscard]] Rows get_rows() const;

 private:
  std::map<clickhouse::PartName, LoadedPart> parts_;
};

/// An absent directory has no entries.
Task<FileResult<std::vector<std::string>>> list_names(MountedMember& mount, std::string directory);
Task<FileResult<std::string>> read_path(MountedMember& mount, std::string path);
Task<FileResult<Rows>> read_part_rows(MountedMember& mount, std::string part_path);
/// Loads the parts of `directory` that neither each other nor `loaded_parts` cover.
Task<FileResult<ActiveParts>> load_new_parts(MountedMember& mount, std::string directory,
                                             ActiveParts loaded_parts = {});
/// Returns a column on which the definition disagrees with the parts and the mutations that rename
/// or drop columns, or an empty string.
Task<FileResult<std::string>> find_inconsistent_column(MountedMember& mount, std::string directory,
                                                       std::string columns, ActiveParts parts);

}  // namespace blobpool::simulation
