#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// The ClickHouse process that runs the statements.
class EngineProcess {
 public:
  explicit EngineProcess(ProcessFinder find_process) : find_process_(find_process) {}

  void record_thread(ThreadId thread) { process_ = find_process_(thread); }
  [[nodiscard]] bool has_thread(ThreadId thread) const { return find_process_(thread) == process_; }
  [[nodiscard]] bool has_exited(ThreadId thread) const {
    return find_process_(thread) == filesystem::kExitedProcess;
  }
  [[nodiscard]] bool is_running() const {
    return process_ != filesystem::kExitedProcess && !has_exited(process_);
  }

 private:
  ProcessFinder find_process_;
  ProcessId process_ = filesystem::kExitedProcess;
};

}  // namespace blobpool::clickhouse
