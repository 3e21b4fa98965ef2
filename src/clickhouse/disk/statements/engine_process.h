#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// The ClickHouse process that runs the statements.
class EngineProcess {
 public:
  explicit EngineProcess(ProcessFinder find_process) : find_process_(find_process) {}

  void record_thread(ThreadId thread) { process_ = find_process_(thread); }
  /// False once the thread has exited.
  [[nodiscard]] bool has_thread(ThreadId thread) const { return find_process_(thread) == process_; }
  [[nodiscard]] bool is_running() const { return has_thread(process_); }

 private:
  ProcessFinder find_process_;
  ProcessId process_ = 0;
};

}  // namespace blobpool::clickhouse
