#pragma once

#include <map>
#include <optional>

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// Files whose last change is harmful without a later change of the same statement. It is not
/// committed before that one, and is rolled back if the engine dies in between.
class HeldFiles {
 public:
  HeldFiles(Runtime& runtime, Tree& tree) : runtime_(runtime), tree_(tree) {}

  /// The change has appended to `previous_size` bytes, or has created the file if that is nullopt.
  void hold_file(Node& file, std::optional<std::uint64_t> previous_size);
  void release_file(Node& file);
  /// `directory` may be null.
  void release_entries(Node* directory);
  /// Covers the files in `directory` and in its subdirectories.
  void roll_back_files(const Node& directory);

 private:
  struct Hold {
    std::optional<std::uint64_t> previous_size;
    TimePoint start_time;
  };

  Runtime& runtime_;
  Tree& tree_;
  std::map<Inode, Hold> holds_;
};

}  // namespace blobpool::clickhouse
